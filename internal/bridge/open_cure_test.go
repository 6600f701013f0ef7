//go:build open

package bridge_test

import (
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/proof/index"
)

func TestALostTileComesBackWithoutABridge(t *testing.T) {
	simulate(t, layout{peers: 8, blocks: 5, index: true}, func(t *testing.T, n *network) {
		n.runAll([]setup{{To: 5, Index: n.archive}}, 0)
		key, loss := n.fileOf("tiles", index.Tile(7).Key())
		n.harmAll(loss)
		time.Sleep(10 * time.Minute)
		if err := n.read(key); err != nil {
			t.Error(err)
		}
	})
}
