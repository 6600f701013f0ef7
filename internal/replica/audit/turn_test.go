package audit_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/audit"
	"github.com/larchain/tracewell/internal/storage/store"
)

func TestAnAuditWaitsForTheAuditorsOwnLargeItem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 3 << 20
		n := peertest.New(t, peertest.Options{Seed: 1, Peers: item.Copies, ShardBits: 1, Blocks: 1, BundleSize: size})
		n.Kill(n.Nodes[1:]...)
		e, other := transport.New(n.Socket(), transport.Config{}), fetch.Turn{Of: fetch.NewLarge()}
		defer e.Close()
		f := fetch.New(fetch.Config{Root: n.Root, Endpoint: e, Verifier: n.Chain, Large: other.Of})
		defer f.Close()
		read := func() error {
			return audit.Asker{}.Read(t.Context(), f, n.Nodes[0].Contact, store.Entry{Key: item.BundleKey(1), Size: size})
		}
		other.Try()
		began := time.Now()
		if err := read(); !audit.IsExcuse(err) || time.Since(began) > 70*time.Second {
			t.Errorf("with a turn that never comes, after %v: %v", time.Since(began), err)
		}
		time.AfterFunc(30*time.Second, other.End)
		if err := read(); err != nil {
			t.Errorf("with one that comes: %v", err)
		}
	})
}
