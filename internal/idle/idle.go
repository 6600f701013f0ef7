// Package idle tells how much processor time the machine leaves unused.
package idle
