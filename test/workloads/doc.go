// Package workloads holds workloads for the lab, and the tests that run them.
// docs/lab.md says how to run them.
package workloads
