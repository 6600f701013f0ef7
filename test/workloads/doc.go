// Package workloads holds workloads for the lab, and the tests that run them.
// docs/lab.md says what each one shows.
package workloads
