package drills

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"github.com/larchain/tracewell/test/system/drive"
	"github.com/larchain/tracewell/test/system/folder"
	"github.com/larchain/tracewell/test/system/plan"
	"github.com/larchain/tracewell/test/system/record"
)

// statusScript finds shard 26 scarce, then fails, and then finds nothing scarce.
const statusScript = `echo >> looks
case $(wc -l < looks) in
1) echo '{"stored":{},"scarce_shards":[26]}' ;;
2) exit 1 ;;
*) echo '{"stored":{},"scarce_shards":[]}' ;;
esac`

func TestAFifthCopyThatMayBeAMirrorIsLeftToStatus(t *testing.T) {
	const noMirrors = `{"mirror_shards":0}`
	for fifth, wantLooks := range map[string]int{noMirrors: 0, `{"mirror_shards":1}`: 3, `{}`: 3} {
		t.Run(fifth, func(t *testing.T) {
			t.Chdir(t.TempDir())
			log, err := record.Create(".", 0)
			if err := errors.Join(err, os.WriteFile("status", []byte(statusScript), 0o644)); err != nil {
				t.Fatal(err)
			}
			n := &network{Setup: drive.Setup{Program: drive.Program{Path: "/bin/sh"}, Log: log}}
			for _, says := range []string{noMirrors, noMirrors, noMirrors, noMirrors, fifth} {
				monitor := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, says) }))
				defer monitor.Close()
				n.peers = append(n.peers, &peer{behaviour: plan.Honest, http: monitor.Listener.Addr().String()})
			}
			n.watch(t.Context(), time.Now(), map[folder.Item][]*peer{{Shard: "bundles-00001a"}: n.peers}, nil)

			events, err := record.Read(record.Path(".", 0))
			if err := errors.Join(err, log.Close()); err != nil {
				t.Fatal(err)
			}
			looks, _ := os.ReadFile("looks")
			if len(looks) != wantLooks || len(events) != min(wantLooks, 1) {
				t.Fatalf("%d looks and %d events, want %d and %d", len(looks), len(events), wantLooks, min(wantLooks, 1))
			}
			for _, e := range events {
				if e.Rescue.Before != 4 || e.Rescue.After != 5 || e.To.Sub(e.From) < 2*time.Second {
					t.Errorf("got %+v after %v", e.Rescue, e.To.Sub(e.From))
				}
			}
		})
	}
}
