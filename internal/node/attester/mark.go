package attester

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/storage/disk"
)

// MarkFile is the name of the [Mark] in an attester's folder.
const MarkFile = "signed.json"

// A Mark says how far a key may have signed. It is written before the signature is made.
//
// Each one is a new file that names its own birth, and its folder's. So a copy from a
// backup shows, even if it is written over the present file: that was born later.
type Mark struct {
	Key ed25519.PublicKey `json:"key"`
	// Size counts blocks, and Newest is the hash of the last one.
	Size   uint64        `json:"size"`
	Newest larchain.Hash `json:"newest"`
}

// A Provenance says where the file of a [Mark] came from.
type Provenance int

const (
	// Missing is for no file.
	Missing Provenance = iota
	// Copied is for a file that may be a copy, or is damaged. More may have been signed than it says.
	Copied
	// Original is for the last file that was written.
	Original
)

type markFile struct {
	Mark
	// Root is only in the mark of a node that signed for itself.
	Root  json.RawMessage `json:"root,omitempty"`
	Birth string          `json:"birth"`
	// Path is where it was written.
	Path string `json:"path,omitempty"`
	// Sum shows damage.
	Sum []byte `json:"sum"`
}

func (f markFile) marshal() []byte {
	f.Sum = nil
	sum := sha256.Sum256(jsonLine(f))
	f.Sum = sum[:]
	return jsonLine(f)
}

// ReadMark returns the zero mark for a file that is missing or damaged.
func ReadMark(path string) (Mark, Provenance, error) {
	f, from, err := readMarkFile(path)
	return f.Mark, from, err
}

func readMarkFile(path string) (markFile, Provenance, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return markFile{}, Missing, disk.IgnoreMissing(err)
	}
	var f markFile
	if sound := json.Unmarshal(text, &f) == nil && string(f.marshal()) == string(text); !sound {
		return markFile{}, Copied, nil
	}
	born, err := births(filepath.Dir(path), path)
	if born != f.Birth || strings.HasSuffix(born, disk.Untold) {
		return f, Copied, err
	}
	return f, Original, err
}

// Write returns once the mark is durable. After a crash the file is the old one or the new, and original.
func (m Mark) Write(path string) error {
	dir, temp := filepath.Dir(path), path+disk.TempSuffix
	if err := disk.IgnoreMissing(os.Remove(temp)); err != nil {
		return err
	}
	// The file is named only once it is synced, so that a backup does not list one that then goes.
	file, err := createUnnamed(dir)
	if err != nil {
		if file, err = os.OpenFile(temp, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644); err != nil {
			return err
		}
	}
	born, err := births(dir, file.Name())
	text := markFile{Mark: m, Birth: born, Path: strings.ToValidUTF8(path, "?")}.marshal()
	if err == nil {
		_, err = file.Write(text)
	}
	if err = errors.Join(err, file.Sync()); err == nil && file.Name() != temp {
		err = nameFile(file, temp)
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	return supersede(path, text, func() error { return renameDurably(temp, path) })
}

func renameDurably(from, to string) error {
	if err := os.Rename(from, to); err != nil {
		return err
	}
	return syncFolder(filepath.Dir(to))
}

func syncFolder(dir string) error {
	if runtime.GOOS == "windows" { // it cannot
		return nil
	}
	folder, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}

// Voucher returns the word with which an owner vouches for the copy that is now in a folder.
// The next copy has another, so a word that stays in a command line vouches for nothing.
func Voucher(dir string) (string, error) {
	var born string
	path := filepath.Join(dir, MarkFile)
	text, err := os.ReadFile(path) // a hard link that comes back has the same birth, but a later text
	if err == nil {
		born, err = births(dir, path)
	} else if errors.Is(err, fs.ErrNotExist) {
		born, err = unmarkedBirth(dir)
	}
	sum := sha256.Sum256(append(text, born...))
	return fmt.Sprintf("%x", sum[:4]), err
}

// unmarkedBirth tells copies apart that have no mark. A folder's time changes when
// its mark is taken out. A copy can bring that time back, but not its files' births.
func unmarkedBirth(dir string) (string, error) {
	info, err := os.Stat(dir)
	if err != nil {
		return "", err
	}
	all := []string{info.ModTime().UTC().String()}
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if entry.Type().IsRegular() {
			born, failed := disk.Birth(filepath.Join(dir, entry.Name()))
			all, err = append(all, born), errors.Join(err, failed)
		}
	}
	return strings.Join(all, "/"), err
}

func births(dir, file string) (string, error) {
	outer, err1 := disk.Birth(dir)
	inner, err2 := disk.Birth(file)
	return outer + "/" + inner, errors.Join(err1, err2)
}
