//go:build open

package peer_test

import "testing"

// Only 5 of 24 hosts have room for the shard, and the loss of so few looks like churn.
func TestTheLossOfFewerThanEightHoldersIsNoticed(t *testing.T) { loseHoldersPastFullPeers(t, 19, 17) }
