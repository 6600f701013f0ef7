package occupant

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

// folders has what each kind's folder holds in the releases.
var folders = map[Kind][]string{
	Peer: {
		"identity", "bundles-000002.v2-3e3302c8-0c609e71.data", "blobs-00000d.v2-3e3302c8-0c609e71.index",
		"journal.v2-3e3302c8-0c609e71.data", "journal.v3-3e3302c8-0c609e71.data", "measured",
	},
	Bridge:   {"progress.json", "receipts.12"},
	Node:     {"chain.jsonl", "attester-3.key"},
	Attester: {"attester.key", "history.json"},
	Client:   {"0123456789abcdef/routes", "fedcba9876543210/bans-A"},
	Devnet:   {"layout.json", "devnet.json", "peers/peer-000/identity", "logs/archive.log"},
}

// strays are files that a user or a system may put in any folder.
var strays = []string{"lost+found/#12", "root.json", "partners.txt", "peers/README", "logs/peer.log", "identity.bak"}

func folderWith(t *testing.T, names ...string) string {
	dir := t.TempDir()
	for _, name := range slices.Concat(names, strays) {
		file := filepath.Join(dir, name)
		if err := errors.Join(os.MkdirAll(filepath.Dir(file), 0o700), os.WriteFile(file, nil, 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	return dir
}

func wantOpenTo(t *testing.T, names []string, kinds ...Kind) {
	t.Helper()
	dir := folderWith(t, names...)
	for k := range folders {
		if err := Check(dir, k); slices.Contains(kinds, k) && err != nil || !slices.Contains(kinds, k) && !errors.Is(err, ErrTaken) {
			t.Errorf("%s in a folder with %v: %v", k, names, err)
		}
	}
}

func TestAnyOneFileTellsWhoseAFolderIs(t *testing.T) {
	for owner, names := range folders {
		wantOpenTo(t, names, owner)
		for _, name := range names {
			wantOpenTo(t, []string{name}, owner)
		}
	}
	for _, name := range []string{"history.tip", "history.roots", "history.7", "addresses"} {
		wantOpenTo(t, []string{name}, Peer, Bridge)
	}
}

func TestAFolderThatNoProgramHasWrittenIsFree(t *testing.T) {
	wantOpenTo(t, nil, Peer, Bridge, Node, Attester, Client, Devnet)
	if err := Check(filepath.Join(t.TempDir(), "new"), Peer); err != nil {
		t.Error(err)
	}
}

func TestASharedFolderStaysOpenToBothButNotToABridgeBesideAPeer(t *testing.T) {
	wantOpenTo(t, slices.Concat(folders[Peer], folders[Client]), Peer, Client)
	wantOpenTo(t, slices.Concat(folders[Node], folders[Bridge], []string{"history.tip"}), Node, Bridge)
	wantOpenTo(t, slices.Concat(folders[Peer], folders[Bridge]), Peer)
}
