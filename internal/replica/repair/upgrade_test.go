package repair_test

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/repair/custody"
	"github.com/larchain/tracewell/internal/storage/disk"
)

// An earlier release has left no list of hosts, and an identity without a tag.
func TestAPeerThatIsUpgradedWhileCutOffDoesNotRetireOnItsOwnSite(t *testing.T) {
	simulate(t, peertest.Options{Seed: 73, Peers: 10, ShardBits: 2, Blocks: 8}, func(t *testing.T, n *peertest.Network) {
		site, leaver := n.Nodes[:3], n.Nodes[0]
		keys := keysOf(n, leaver)
		n.Kill(site...)
		for _, node := range site {
			identity := bytes.Repeat(codec.Seal(append([]byte("twid\x01"), make([]byte, 32)...)), 2)
			if err := errors.Join(node.Disk.Remove("hosts"), disk.Replace(node.Disk, "identity", identity)); err != nil {
				t.Fatal(err)
			}
		}
		n.Partition(site)
		n.Start(site...)
		mustWait(t, leaver, 20*time.Minute, custody.Silence)
		n.Partition(nil)
		mustRetire(t, n, leaver, 20*time.Minute, keys, item.Quorum)
	})
}
