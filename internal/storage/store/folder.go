package store

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/bits"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
)

// ErrOtherNetwork says that a folder holds the items of another chain.
var ErrOtherNetwork = errors.New("the folder holds the data of another network")

// A folder's version is in the name of its journal. Data files and indexes
// have in theirs the version in which their own format last changed.
const (
	folderVersion = "5"
	tableVersion  = "2"
)

// folderVersions are the versions that this program opens, newest first.
var folderVersions = []string{folderVersion, "4", "3", tableVersion}

// A generation tells the data files of one scope apart. It is random, so no
// name is used twice, and a file restored from a backup overwrites no other.
// Files of versions 2 to 4 have generation zero.
type generation uint32

// substituteBit is set in the generation of a substitute file, which takes the
// journal's writes to a data file that is missing.
const substituteBit generation = 1 << 23

// A fileID names a data file, and so a table.
type fileID struct {
	scope
	gen generation
}

func byFile(a, b fileID) int { return cmp.Or(cmp.Compare(a.scope, b.scope), cmp.Compare(a.gen, b.gen)) }

// A folder names, lists and reads a store's files. The format's version, the
// network and the salt are in every file's name, where damage to contents
// cannot reach them.
type folder struct {
	fs       disk.FS
	tag      string // the network and the salt
	salt     salt
	sharding item.Sharding
	// journalFile is the journal's name. A journal of an earlier version keeps
	// its name until it has been emptied.
	journalFile string
}

// filePattern captures a kind, one shard or two, a generation, the version, the tag, the salt and the suffix.
var filePattern = regexp.MustCompile(
	`^(?:journal|roll\.[0-9a-f]{8}|([a-z]+)-([0-9a-f]{6}(?:-[0-9a-f]{6})?)(?:\.([0-9a-f]{6}))?)\.v(\d+)-([0-9a-f]{8}-([0-9a-f]{8}))(\.data|\.index|)(?:\.tmp)?$`)

// journalOf returns the name of the journal in a folder of some version.
func (f *folder) journalOf(version string) string {
	return "journal.v" + version + "-" + f.tag + ".data"
}

func hex24(n uint32) string { return hex.EncodeToString([]byte{byte(n >> 16), byte(n >> 8), byte(n)}) }

// stem is the name of a table's files, without their suffixes.
func (f *folder) stem(id fileID) string {
	stem := kindNames[id.kind()] + "-" + hex24(uint32(id.shard()))
	if id.isShared() {
		stem += "-" + hex24(uint32(id.shards().last))
	}
	if id.gen != 0 {
		stem += "." + hex24(uint32(id.gen))
	}
	return stem + ".v" + tableVersion + "-" + f.tag
}

// name returns the name of a table's data file.
func (f *folder) name(id fileID) string { return f.stem(id) + ".data" }

// indexOf returns the name of a table's index file.
func (f *folder) indexOf(id fileID) string { return f.stem(id) + ".index" }

// isNamed reports whether a file's name has a prefix, and ends with this
// store's tag.
func (f *folder) isNamed(name, prefix string) bool {
	return strings.HasPrefix(name, prefix) && strings.HasSuffix(name, f.tag)
}

// findFolder reads a store's tag and its journal's name from the names of the
// files in fsys. It refuses an unknown format, or a mix of two stores' files.
// If there are no files, the tag is empty.
func findFolder(fsys disk.FS) (folder, error) {
	f, journals := folder{fs: fsys}, map[string]int64{}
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
	return f, nil
}

// CheckFolder returns the error with which [Open] would refuse a folder as another network's or another version's. It writes nothing.
func CheckFolder(fsys disk.FS, config Config) error {
	_, err := openFolder(fsys, config)
	return err
}

// openFolder checks that the files in fsys belong to the configured network.
// For an empty folder it reuses config.Tag, or makes a tag with a random salt.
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

// A listing is the store's files, as one walk of the folder found them.
type listing struct {
	// data has the size of each data file.
	data                     map[fileID]int64
	manifests, recoveryFiles []string
	hasJournal               bool
	journalSize              int64
	// foreign names a file of another store, if there is one.
	foreign string
	// leftovers are the files that a crash left half made or half removed,
	// which Open deletes.
	leftovers []string
	// current says that this version made one of the files, and so must have
	// saved a manifest first.
	current bool
}

// list walks the folder, and sorts the store's files by their role.
func (f *folder) list() (l listing, err error) {
	var indexed []fileID
	l.data = map[fileID]int64{}
	journal := f.journalOf(folderVersion)
	err = f.fs.Walk(func(name string, size int64) {
		switch l.current = l.current || name == journal; {
		case name == f.journalFile:
			l.hasJournal, l.journalSize = true, size
		case f.isNamed(name, manifestPrefix):
			l.manifests = append(l.manifests, name)
		case f.isNamed(name, recoveryPrefix):
			l.recoveryFiles = append(l.recoveryFiles, name)
		case name == "neighbours": // obsolete since version 4
			l.leftovers = append(l.leftovers, name)
		}
		m := filePattern.FindStringSubmatch(name)
		if m != nil && m[5] != f.tag && m[7] == ".data" {
			l.foreign = max(l.foreign, name)
		}
		if m == nil || m[1] == "" || !slices.Contains(kindNames[:], m[1]) {
			return
		}
		first, last := parseHex(m[2][:6]), parseHex(m[2][len(m[2])-6:])
		own := scopeOf(item.Kind(slices.Index(kindNames[:], m[1])), item.Shard(first))
		switch id := (fileID{own.at(item.Grain(bits.Len8(uint8(last - first)))), generation(parseHex(m[3]))}); {
		case !id.valid():
		case strings.HasSuffix(name, disk.TempSuffix):
			l.leftovers = append(l.leftovers, name)
		case name == f.name(id):
			l.data[id], l.current = size, l.current || id.gen&^substituteBit != 0
		case name == f.indexOf(id):
			indexed = append(indexed, id)
		}
	})
	slices.Sort(l.manifests)
	for _, id := range indexed {
		if _, hasData := l.data[id]; !hasData {
			l.leftovers = append(l.leftovers, f.indexOf(id))
		}
	}
	return l, err
}

// tables returns the IDs of the data files that were found, together with
// others, sorted and without repeats.
func (l listing) tables(others []fileID) []fileID {
	ids := slices.AppendSeq(slices.Clone(others), maps.Keys(l.data))
	slices.SortFunc(ids, byFile)
	return slices.Compact(ids)
}

var (
	// errCorrupt marks bytes that are not as they were written.
	errCorrupt = errors.New("corrupt")
	// errUnreadable marks bytes that the disk failed to read, as in a bad
	// sector. They count as corrupt, but may become readable again.
	errUnreadable = fmt.Errorf("%w: unreadable", errCorrupt)
)

// sectorSize is the unit in which a disk becomes unreadable.
const sectorSize = 4096

// readAt fills b from a file. It returns errCorrupt if the bytes are missing,
// and errUnreadable if two tries to read them fail. Any other error is a fault
// of the process or of the whole disk, and must not cause anything to be
// unlisted.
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

// syncAll fsyncs the named files in parallel, skipping any that do not exist.
func (f *folder) syncAll(names []string) error {
	var syncs errgroup.Group
	syncs.SetLimit(parallelCalls)
	for _, name := range names {
		syncs.Go(func() error { return disk.IgnoreMissing(f.fs.Sync(name)) })
	}
	return syncs.Wait()
}
