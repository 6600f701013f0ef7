// Package sim tests the repair planner by driving many of them in one goroutine.
//
// The planners and the rule by which holders answer pulls are the real ones.
// Pings, lines, disks and liars are models, and a seed fixes the whole run. So a
// failure can be run again, and a day of churn takes about a second:
//
//	go test ./internal/replica/repair/sim -run Days -v -args -seeds 1000
//	go test ./internal/replica/repair/sim -run Days -v -args -first 17 -seeds 1 -trace 3
package sim
