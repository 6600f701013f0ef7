package store

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
)

// ErrOtherNetwork says that a folder holds the items of another chain.
var ErrOtherNetwork = errors.New("the folder holds the data of another network")

// A folder's version is in the name of its journal. Data files and indexes
// have in theirs the version in which their own format last changed.
const (
	folderVersion = "4"
	tableVersion  = "2"
)

// folderVersions are those that open, newest first.
var folderVersions = []string{folderVersion, "3", tableVersion}

// A tableID is a kind and a shard. Blobs have a kind and shards of their own.
type tableID uint32

const blobKind item.Kind = 0

// blobTables keeps a file of blobs small, since rewriting one needs room for two.
const blobTables = 16

var kindNames = []string{blobKind: "blobs", item.Bundle: "bundles", item.Locator: "locators"}

func tableOf(kind item.Kind, shard item.Shard) tableID { return tableID(kind)<<24 | tableID(shard) }
func blobTable(h item.BlobHash) tableID                { return tableOf(blobKind, item.Shard(h[8]%blobTables)) }

func (id tableID) kind() item.Kind   { return item.Kind(id >> 24) }
func (id tableID) shard() item.Shard { return item.Shard(id & (1<<24 - 1)) }

// A folder names a store's files. The format's version, the network and the
// salt are in every name, where no damaged byte can reach them.
type folder struct {
	fs   disk.FS
	tag  string // the network and the salt
	salt salt
	// journalFile is a name, which is of an earlier version until such a journal has been emptied.
	journalFile string
}

var filePattern = regexp.MustCompile(
	`^(?:journal|(blobs|bundles|locators)-([0-9a-f]{6}))\.v(\d+)-([0-9a-f]{8}-([0-9a-f]{8}))\.(?:data|index)(?:\.tmp)?$`)

func (f *folder) journalOf(version string) string {
	return "journal.v" + version + "-" + f.tag + ".data"
}

func (f *folder) file(id tableID, suffix string) string {
	shard := id.shard()
	digits := hex.AppendEncode(make([]byte, 0, 6), []byte{byte(shard >> 16), byte(shard >> 8), byte(shard)})
	return kindNames[id.kind()] + "-" + string(digits) + ".v" + tableVersion + "-" + f.tag + "." + suffix
}

// findFolder takes its tag from the files in fsys. If there are none, the tag is empty.
func findFolder(fsys disk.FS) (folder, error) {
	f, journals := folder{fs: fsys}, map[string]int64{}
	var refusal error
	err := fsys.Walk(func(name string, size int64) {
		switch m := filePattern.FindStringSubmatch(name); {
		case m == nil:
		case m[3] != tableVersion && (m[1] != "" || !slices.Contains(folderVersions, m[3])):
			refusal = fmt.Errorf("%s has format %s, and this program reads formats %s to %s", name, m[3], tableVersion, folderVersion)
		case f.tag != "" && f.tag != m[4]:
			refusal = fmt.Errorf("the folder mixes the files of two peers, %s and %s", f.tag, m[4])
		default:
			if f.tag, f.salt = m[4], salt(parseHex(m[5])); m[1] == "" {
				journals[name] = size
			}
		}
	})
	if err = cmp.Or(err, refusal); err != nil {
		return folder{}, err
	}
	f.journalFile = f.journalOf(folderVersion)
	for _, version := range folderVersions {
		if _, ok := journals[f.journalOf(version)]; ok && journals[f.journalFile] == 0 {
			f.journalFile = f.journalOf(version)
		}
	}
	return f, nil
}

// CheckFolder returns the error with which [Open] would refuse a folder as another network's or another version's. It writes nothing.
func CheckFolder(fsys disk.FS, config Config) error {
	_, err := openFolder(fsys, config)
	return err
}

// openFolder checks that the files in fsys are of this network, or draws a new tag.
func openFolder(fsys disk.FS, config Config) (folder, error) {
	f, err := findFolder(fsys)
	if err != nil {
		return folder{}, err
	}
	network := sha256.Sum256(append([]byte{byte(config.Sharding)}, config.Network...))
	prefix := fmt.Sprintf("%x-", network[:4])
	if f.tag == "" {
		var b [4]byte
		rand.Read(b[:])
		f.tag, f.salt = fmt.Sprintf("%s%x", prefix, b), salt(binary.BigEndian.Uint32(b[:]))
		f.journalFile = f.journalOf(folderVersion)
	}
	if !strings.HasPrefix(f.tag, prefix) {
		return folder{}, ErrOtherNetwork
	}
	return f, nil
}

// parseHex reads digits that filePattern has matched.
func parseHex(digits string) uint32 {
	n, _ := strconv.ParseUint(digits, 16, 32)
	return uint32(n)
}

// tableNamed returns the table that a file is of, if any.
func tableNamed(name string) (tableID, bool) {
	m := filePattern.FindStringSubmatch(name)
	if m == nil || m[1] == "" {
		return 0, false
	}
	return tableOf(item.Kind(slices.Index(kindNames, m[1])), item.Shard(parseHex(m[2]))), true
}

// findTables returns the tables that have data, in order, and the files that a
// crash left half made or half removed.
func (f *folder) findTables() (ids []tableID, litter []string, err error) {
	var indexed []tableID
	err = f.fs.Walk(func(name string, _ int64) {
		switch id, ok := tableNamed(name); {
		case !ok:
		case strings.HasSuffix(name, disk.TempSuffix):
			litter = append(litter, name)
		case name == f.file(id, "data"):
			ids = append(ids, id)
		case name == f.file(id, "index"):
			indexed = append(indexed, id)
		}
	})
	slices.Sort(ids)
	for _, id := range indexed {
		if _, hasData := slices.BinarySearch(ids, id); !hasData {
			litter = append(litter, f.file(id, "index"))
		}
	}
	return ids, litter, err
}

var (
	// errCorrupt marks bytes that are not as they were written.
	errCorrupt = errors.New("corrupt")
	// errUnreadable marks bytes that the disk would not give, as in a bad
	// sector. They count as corrupt, but may be readable again some day.
	errUnreadable = fmt.Errorf("%w: unreadable", errCorrupt)
)

// sectorSize is the unit in which a disk becomes unreadable.
const sectorSize = 4096

// readAt fills b from a file. Bytes that are missing or unreadable count as
// corrupt. Any other error is the process's or the whole disk's, so nothing is
// forgotten on its account.
func (f *folder) readAt(name string, b []byte, off int64) error {
	err := f.fs.ReadAt(name, b, off)
	switch {
	case err == nil:
		return nil
	case errors.Is(err, io.ErrUnexpectedEOF), errors.Is(err, fs.ErrNotExist):
		return errCorrupt
	case errors.Is(err, syscall.EMFILE), errors.Is(err, syscall.ENFILE), errors.Is(err, syscall.ENOMEM):
		return err
	case f.fs.ReadAt(name, b, off) == nil:
		return nil
	}
	if _, statErr := f.sizeOf(name); statErr != nil {
		return err
	}
	return errUnreadable
}

// unreadable reports whether the sector that holds an offset is bad.
func (f *folder) unreadable(name string, off int64) bool {
	return errors.Is(f.readAt(name, make([]byte, 1), off-off%sectorSize), errUnreadable)
}

// read is readAt into new memory.
func (f *folder) read(name string, off int64, size int) ([]byte, error) {
	b := make([]byte, size)
	return b, f.readAt(name, b, off)
}
