package attester

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/larchain/tracewell/internal/node/archive"
)

// withKeys turns a node's folder into a copy of one that signed for itself, and had a second mark at a path.
func (n *network) withKeys(dir, outer string) string {
	journal := filepath.Join(dir, "chain.jsonl")
	check(os.WriteFile(journal, bytes.Replace(must(os.ReadFile(journal)), []byte(`"version":3`), []byte(`"version":2`), 1), 0o600))
	for i, d := range n.disks {
		check(os.WriteFile(filepath.Join(dir, fmt.Sprintf("attester-%d.key", i+1)), archive.MarshalKey(must(load(d)).key), 0o600))
	}
	mark := markFile{Mark: Mark{Key: n.keys[0]}, Root: fmt.Appendf(nil, `{"attesters":null,"mark":%q}`, outer)}
	check(os.WriteFile(filepath.Join(dir, MarkFile), mark.marshal(), 0o600))
	return dir
}

func TestMovedKeysSignNoSecondHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, outer, to := newNetwork(t), filepath.Join(t.TempDir(), "root.json.signed"), t.TempDir()
		old := n.backup()
		check(n.send())
		n.grow(archive.Depth)
		check(Mark{n.keys[0], n.checked(0), must(load(n.disks[0])).Newest}.Write(outer))
		for want, vouched := range map[string]error{errUnvouched.Error(): errUnvouched, "use a newer backup": nil} {
			_, err := MoveKeys(t.Context(), n.withKeys(n.copyOf(old), outer), to, func() error { return vouched })
			if err == nil || !strings.Contains(err.Error(), want) {
				t.Fatalf("a move from an old backup gives %v, want %q", err, want)
			}
		}
		must(MoveKeys(t.Context(), n.withKeys(n.backup(), outer), to, func() error { return nil }))
		c := small(200, n.keys)
		c.BlockScale = 0.01
		fork := node(t, c)
		for i := range 4 {
			check(home(Folder(to, i)).run(t, fork))
		}
		if _, err := fork.Checkpoint(t.Context()); err == nil {
			t.Error("the chain without the user's transaction is signed too")
		}
	})
}

func TestAMoveThatIsCutShortLeavesNoCopy(t *testing.T) {
	for _, unwritten := range [][]string{{keyFile}, {keyFile, MarkFile}} {
		synctest.Test(t, func(t *testing.T) {
			n, to := newNetwork(t), t.TempDir()
			move := func() {
				must(MoveKeys(t.Context(), n.withKeys(n.backup(), filepath.Join(to, "none")), to, func() error { return nil }))
			}
			move()
			for _, name := range unwritten {
				check(os.Remove(filepath.Join(Folder(to, 0), name)))
			}
			move()
			if err := home(Folder(to, 0)).run(t, node(t, small(1, n.keys))); err != nil {
				t.Errorf("without %v: %v", unwritten, err)
			}
		})
	}
}
