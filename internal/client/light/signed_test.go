package light_test

import (
	"testing"
	"time"
)

func TestSignedLooksPastAPeerThatHasJustStarted(t *testing.T) {
	onWAN(t, func(t *testing.T, w world) {
		must(t, w.Archive.Mine(3))
		must(t, w.Publish())
		named := w.Peers[0]
		named.Wiped.Store(true)
		named.Silent.Store(true)
		defer time.AfterFunc(500*time.Millisecond, func() { named.Silent.Store(false) }).Stop()
		newest, err := w.client.Signed(t.Context(), []string{named.Addr.String()})
		if want := w.Archive.Final() + 1; err != nil || newest.Size() != want {
			t.Errorf("the checkpoint has %d blocks, want %d: %v", newest.Size(), want, err)
		}
	})
}
