package store

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"io/fs"
	"iter"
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
	folderVersion = "6"
	tableVersion  = "2"
)

// folderVersions are those that open, newest first.
var folderVersions = []string{folderVersion, "5", "4", "3", tableVersion}

// A tableID is a kind and a shard. The pool of blobs has shards of its own.
type tableID uint32

// The kinds of the pool, and of the code that a shard keeps for itself. Those between are for items.
const (
	blobKind item.Kind = 0
	codeKind item.Kind = 15
)

const blobTables = 16

var (
	kindNames = [...]string{blobKind: "blobs", item.Bundle: "bundles", item.Locator: "locators", item.Page: "pages", item.Tile: "tiles", item.Epoch: "epochs", codeKind: "code"}
	itemKinds = [...]item.Kind{item.Bundle, item.Locator, item.Page, item.Tile, item.Epoch}
)

func tableOf(kind item.Kind, shard item.Shard) tableID { return tableID(kind)<<24 | tableID(shard) }
func blobTable(h item.BlobHash) tableID                { return tableOf(blobKind, item.Shard(h[8]%blobTables)) }

func (id tableID) kind() item.Kind   { return item.Kind(id >> 24) }
func (id tableID) shard() item.Shard { return item.Shard(id & (1<<24 - 1)) }

func (id tableID) isCode() bool    { return id.kind() == blobKind || id.kind() == codeKind }
func (id tableID) needsCode() bool { return id.kind() == item.Bundle || id.kind() == item.Tile }
func (id tableID) known() bool     { return id.kind() <= codeKind && kindNames[id.kind()] != "" }

// A fileID names a data file.
type fileID struct {
	table tableID
	gen   generation
}

func byFile(a, b fileID) int { return cmp.Or(cmp.Compare(a.table, b.table), cmp.Compare(a.gen, b.gen)) }

// A folder names a store's files. The format's version, the network and the
// salt are in every name, where no damaged byte can reach them.
type folder struct {
	fs       *patchedFS
	tag      string // the network and the salt
	salt     salt
	sharding item.Sharding
	// journalFile is a name, which is of an earlier version, or an interim one, until such a journal has been emptied.
	journalFile string
}

// filePattern captures a kind, a shard, a generation, the version, the tag, the salt and the suffix.
var filePattern = regexp.MustCompile(
	`^(?:journal|roll\.[0-9a-f]{8}|([a-z]+)-([0-9a-f]{6})(?:\.([0-9a-f]{6}))?)\.v(\d+)-([0-9a-f]{8}-([0-9a-f]{8}))(\.data|\.index|)(?:\.tmp)?$`)

func (f *folder) journalOf(version string) string {
	return "journal.v" + version + "-" + f.tag + ".data"
}

func hex24(n uint32) string { return hex.EncodeToString([]byte{byte(n >> 16), byte(n >> 8), byte(n)}) }

func (*folder) stem(id tableID) string { return kindNames[id.kind()] + "-" + hex24(uint32(id.shard())) }

func (f *folder) name(id fileID) string {
	gen := ""
	if id.gen != 0 {
		gen = "." + hex24(uint32(id.gen))
	}
	return f.stem(id.table) + gen + ".v" + tableVersion + "-" + f.tag + ".data"
}

func (f *folder) indexOf(id tableID) string {
	return f.stem(id) + ".v" + tableVersion + "-" + f.tag + ".index"
}

func (f *folder) isNamed(name, prefix string) bool {
	return strings.HasPrefix(name, prefix) && strings.HasSuffix(name, f.tag)
}

// findFolder takes its tag from the files in fsys. If there are none, the tag is empty.
func findFolder(fsys disk.FS) (folder, error) {
	f, journals := folder{fs: &patchedFS{FS: fsys}}, map[string]int64{}
	var refusal error
	err := fsys.Walk(func(name string, size int64) {
		switch m := filePattern.FindStringSubmatch(name); {
		case m == nil:
		case m[4] != tableVersion && (m[1] != "" || !slices.Contains(folderVersions, m[4])):
			refusal = fmt.Errorf("%s has format %s, and this program reads formats %s to %s", name, m[4], tableVersion, folderVersion)
		case f.tag != "" && f.tag != m[5]:
			refusal = fmt.Errorf("the folder mixes the files of two peers, %s and %s: move those of one to a folder of their own, where a second peer can serve or retire them", f.tag, m[5])
		default:
			if f.tag, f.salt = m[5], salt(parseHex(m[6])); m[1] == "" {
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
	if _, err := fsys.Size(f.interimJournal()); err == nil {
		f.journalFile = f.interimJournal()
	} else if !errors.Is(err, fs.ErrNotExist) {
		return folder{}, err
	}
	return f, nil
}

// CheckFolder returns the error with which [Open] would refuse a folder as another network's or another version's. It writes nothing.
func CheckFolder(fsys disk.FS, config Config) error {
	_, err := openFolder(fsys, config)
	return err
}

// openFolder checks that the files in fsys are of this network, or finds a tag for an empty folder.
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
		if f.tag = config.Tag; !strings.HasPrefix(f.tag, prefix) {
			f.tag = fmt.Sprintf("%s%x", prefix, b)
		}
		f.salt, f.journalFile = salt(parseHex(f.tag[len(prefix):])), f.journalOf(folderVersion)
	}
	if f.sharding = config.Sharding; !strings.HasPrefix(f.tag, prefix) {
		return folder{}, ErrOtherNetwork
	}
	return f, nil
}

// Tag returns the network and the salt, which are in the names of the store's files.
func (f *folder) Tag() string { return f.tag }

// parseHex reads digits that filePattern has matched.
func parseHex(digits string) uint32 {
	n, _ := strconv.ParseUint(digits, 16, 32)
	return uint32(n)
}

// A listing is the store's files in a folder.
type listing struct {
	// data is in order.
	data               []sizedFile
	manifests, salvage []string
	hasJournal         bool
	journalSize        int64
	// foreign names a file of another store, if there is one.
	foreign string
	// debris is what a crash left half made or half removed.
	debris []string
	// orphans are the tables that have an index and no data file.
	orphans []tableID
	// current says that a file was made by this version, after its manifest.
	current bool
	// digest is the sum of [digestOfFile].
	digest uint64
}

var fileSeed = maphash.MakeSeed()

// digestOfFile is zero but for data files, the journal and manifests.
func digestOfFile(name string, size int64) uint64 {
	if !strings.HasSuffix(name, ".data") && !strings.HasPrefix(name, manifestPrefix) {
		return 0
	}
	return scramble(maphash.String(fileSeed, name) + uint64(size))
}

type sizedFile struct {
	fileID
	size int64
}

func (f *folder) list() (l listing, err error) {
	var indexed []tableID
	journals := []string{f.journalOf(folderVersion), f.journalOf("5")} // they differ only in the kinds of item
	err = f.fs.Walk(func(name string, size int64) {
		l.digest += digestOfFile(name, size)
		switch l.current = l.current || slices.Contains(journals, name); {
		case name == f.journalFile:
			l.hasJournal, l.journalSize = true, size
		case f.isNamed(name, manifestPrefix):
			l.manifests = append(l.manifests, name)
		case f.isNamed(name, salvagePrefix):
			l.salvage = append(l.salvage, name)
		case name == "neighbours": // which peers kept in version 4
			l.debris = append(l.debris, name)
		}
		m := filePattern.FindStringSubmatch(name)
		if m != nil && m[5] != f.tag && m[7] == ".data" {
			l.foreign = max(l.foreign, name)
		}
		if m == nil || m[1] == "" || !slices.Contains(kindNames[:], m[1]) {
			return
		}
		id := fileID{tableOf(item.Kind(slices.Index(kindNames[:], m[1])), item.Shard(parseHex(m[2]))), generation(parseHex(m[3]))}
		switch {
		case strings.HasSuffix(name, disk.TempSuffix):
			l.debris = append(l.debris, name)
		case name == f.name(id):
			l.data, l.current = append(l.data, sizedFile{id, size}), l.current || id.gen&^standIn != 0
		case name == f.indexOf(id.table):
			indexed = append(indexed, id.table)
		}
	})
	slices.Sort(l.manifests)
	slices.SortFunc(l.data, func(a, b sizedFile) int { return byFile(a.fileID, b.fileID) })
	for _, id := range indexed {
		if len(l.filesOf(id)) == 0 {
			l.orphans = append(l.orphans, id)
		}
	}
	return l, err
}

// filesOf returns those of a table, in order of generation.
func (l listing) filesOf(id tableID) (files []segment) {
	i, _ := slices.BinarySearchFunc(l.data, id, func(f sizedFile, id tableID) int { return cmp.Compare(f.table, id) })
	for ; i < len(l.data) && l.data[i].table == id; i++ {
		files = append(files, segment{l.data[i].gen, l.data[i].size})
	}
	return files
}

// tables returns those that have a file, and some others, in order.
func (l listing) tables(others iter.Seq[tableID]) []tableID {
	ids := slices.Collect(others)
	for _, f := range l.data {
		ids = append(ids, f.table)
	}
	slices.Sort(ids)
	return slices.Compact(ids)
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
