package light_test

import (
	"testing"

	"github.com/larchain/tracewell/internal/client/light"
)

func TestAClientKilledBeforeAnyRequestRejoinsWithoutTheBootstrapPeers(t *testing.T) {
	n, dir := onLoopback(t), t.TempDir()
	n.Root.Bootstrap = n.Root.Bootstrap[:1]
	killed := open(t, n, dir)
	defer killed.Close()
	killed.Join(t.Context())
	n.Peers[0].Stop()
	must(t, useOnce(t, n, dir))
}

func TestAClientSavesNoPeersOfAnotherNetwork(t *testing.T) {
	other := *onLoopback(t).Root
	other.ShardBits++
	c, err := light.Unhurried(light.Open(&other, t.TempDir()))
	must(t, err)
	defer c.Close()
	if c.Join(t.Context()); c.Fetcher().Table().Len() > 0 {
		t.Errorf("it knows %d peers", c.Fetcher().Table().Len())
	}
}
