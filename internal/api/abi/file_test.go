package abi

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestAFolderIsReadThroughLinksAndPastMacOSFiles(t *testing.T) {
	folder, elsewhere := t.TempDir(), t.TempDir()
	if err := errors.Join(
		os.WriteFile(filepath.Join(elsewhere, "Token.abi"), []byte("function totalSupply()"), 0o600),
		os.WriteFile(filepath.Join(folder, "._Token.json"), []byte("\x00\x05\x16\x07\x00\x02\x00\x00Mac OS X\xff"), 0o600),
		os.Symlink(elsewhere, filepath.Join(folder, "token")),
		os.Symlink(folder, filepath.Join(elsewhere, "back")),
		os.Symlink("gone", filepath.Join(folder, "broken")),
	); err != nil {
		t.Fatal(err)
	}
	d := NewDictionary()
	if err := d.Load(folder); err != nil {
		t.Fatal(err)
	}
	if d.Call([]byte{0x18, 0x16, 0x0d, 0xdd}) == nil {
		t.Error("the linked folder's function is not known")
	}
}
