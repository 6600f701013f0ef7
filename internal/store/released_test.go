package store

import (
	"os"
	"testing"

	"github.com/larchain/tracewell/internal/disk"
	"github.com/larchain/tracewell/internal/item"
)

// releasedItems returns what the folders in testdata hold. The first are in
// data files with indexes, and the others were only in the journal when the power failed.
func releasedItems() (indexed, journalled []item.Verified) {
	m := newMaker(2)
	return m.blocks(1, 5, 600, 2), m.blocks(5, 8, 600, 2)
}

// A folder in testdata was written by a release. It must never be changed.
func TestAReleasedFolderOpensWhole(t *testing.T) {
	dir := t.TempDir()
	must(t, os.CopyFS(dir, os.DirFS("testdata/v2")))
	folder, err := disk.Open(dir)
	must(t, err)
	defer folder.Close()
	s := open(t, folder, roomy)
	indexed, journalled := releasedItems()
	holdsExactly(t, s, append(indexed, journalled...))
	must(t, s.Close())
}
