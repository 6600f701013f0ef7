//go:build open

package store

import "testing"

func TestZerosThatFillNoWholeSectorAreAwaited(t *testing.T) { zerosAreAwaited(t, 512) }
