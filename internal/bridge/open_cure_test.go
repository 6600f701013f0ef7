//go:build open

package bridge_test

import (
	"errors"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/bridge"
	"github.com/larchain/tracewell/internal/replica/census"
	"github.com/larchain/tracewell/internal/storage/disk"
)

func TestAnIndexThatIsWhollyLostFailsTheCheck(t *testing.T) {
	simulate(t, layout{peers: 8, blocks: 5, index: true}, func(t *testing.T, n *network) {
		n.runAll([]bridge.Config{{To: 5, Index: n.archive}}, 0)
		n.harmAll(func(d disk.FS, name string) error {
			return errors.Join(removal("pages-")(d, name), removal("tiles-")(d, name))
		})
		time.Sleep(20 * time.Second)
		if len(n.problems(census.Limits{})) == 0 {
			t.Error("the check passes")
		}
	})
}
