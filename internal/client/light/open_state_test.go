//go:build open

package light_test

import (
	"testing"
	"time"
)

func TestStateIsReadWithinFiveSecondsOfOneHolderServing(t *testing.T) {
	testStateRule(t, 600, 5*time.Second)
}
