//go:build open

package bridge_test

import "testing"

func TestLostBlocksArePublishedAgainInTimeThoughOverHalfThePeersDie(t *testing.T) {
	publishesAgain(t, 24)
}
