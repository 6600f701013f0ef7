//go:build open

package peer_test

import (
	"testing"
	"testing/synctest"
)

// See journal/two-histories.md.
func TestAHolderServesUnderANewerPinThoughNobodyHasTheLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, _ := behindThePin(t)
		wantFirstBlocks(t, n, n.Root)
	})
}
