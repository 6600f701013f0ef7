package light_test

import "testing"

func TestAClientKilledBeforeAnyRequestRejoinsWithoutTheBootstrapPeers(t *testing.T) {
	n, dir := onLoopback(t), t.TempDir()
	n.Root.Bootstrap = n.Root.Bootstrap[:1]
	killed := open(t, n, dir)
	defer killed.Close()
	killed.Join(t.Context())
	n.Peers[0].Stop()
	must(t, useOnce(t, n, dir))
}
