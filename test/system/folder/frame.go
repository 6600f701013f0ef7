// Package folder reads and changes the files of peers and bridges, as docs/storage.md and docs/bridge.md describe them.
package folder

import (
	"encoding/binary"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

// Where the fields of a frame's head lie.
const sizeAt, blockAt, nameAt, bodySumAt, headSize = 4, 8, 14, 46, 50

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A salt starts every checksum of a peer's folder.
type salt uint32

// saltOf reads the salt in a data file's name.
func saltOf(path string) (salt, error) {
	s, err := strconv.ParseUint(strings.TrimSuffix(path[strings.LastIndex(path, "-")+1:], ".data"), 16, 32)
	return salt(s), err
}

func (s salt) sum(b []byte) uint32 { return crc32.Update(uint32(s), castagnoli, b) }

// head reads the head of the frame with which b starts, if it starts with one.
func (s salt) head(b []byte) (size int, block uint64, ok bool) {
	be := binary.BigEndian
	if len(b) < headSize || be.Uint32(b) != s.sum(b[sizeAt:bodySumAt]) {
		return 0, 0, false
	}
	return max(int(be.Uint32(b[sizeAt:])), headSize), be.Uint64(b[blockAt:]) >> 16, true
}

// InReusedLap reports whether a peer's journal is being overwritten: it has a frame of an earlier lap after one of a later.
func InReusedLap(dir string) bool {
	paths, _ := filepath.Glob(filepath.Join(dir, "journal.*.data"))
	if len(paths) == 0 {
		return false
	}
	salt, err := saltOf(paths[0])
	if err != nil {
		return false
	}
	rest, _ := os.ReadFile(paths[0])
	for latest := uint64(0); len(rest) > 0; {
		size, lap, ok := salt.head(rest)
		if ok && lap < latest {
			return true
		}
		latest, rest = max(latest, lap), rest[min(max(size, 1), len(rest)):]
	}
	return false
}

// ItemBytes adds up a peer's files of bundles, locators and code.
func ItemBytes(dir string) (total int64) {
	paths, _ := filepath.Glob(filepath.Join(dir, "*.data"))
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil && !strings.HasPrefix(info.Name(), "journal.") {
			total += info.Size()
		}
	}
	return total
}

// An Item is a bundle or a locator on a peer's disk.
type Item struct {
	Shard string // its kind and shard, as the names of their files begin
	Block uint64
	Name  [bodySumAt - nameAt]byte
}

// Items lists the frames of the shards that match a pattern, such as "bundles-*".
func Items(dir, shards string) []Item {
	var items []Item
	paths, _ := filepath.Glob(filepath.Join(dir, shards+".*.data"))
	for _, path := range paths {
		items = appendItems(items, path)
	}
	return items
}

// ItemsWhere is [Items] for the shards that pass a test, in one listing of the folder.
func ItemsWhere(dir string, wanted func(shard string) bool) (items []Item) {
	files, _ := os.ReadDir(dir)
	for _, file := range files {
		if shard, _, _ := strings.Cut(file.Name(), "."); wanted(shard) && strings.HasSuffix(file.Name(), ".data") {
			items = appendItems(items, filepath.Join(dir, file.Name()))
		}
	}
	return items
}

// appendItems skips the bodies of long frames, since a drill reads hundreds of folders again and again.
func appendItems(items []Item, path string) []Item {
	salt, _ := saltOf(path)
	shard, _, _ := strings.Cut(filepath.Base(path), ".")
	file, err := os.Open(path)
	if err != nil {
		return items
	}
	defer file.Close()
	end, _ := file.Seek(0, io.SeekEnd)
	var buffer [16 << 10]byte
	var rest []byte
	for at := int64(0); ; {
		if len(rest) < headSize {
			n, _ := file.ReadAt(buffer[:], at)
			rest = buffer[:n]
		}
		size, block, ok := salt.head(rest)
		if at += int64(size); !ok || at > end {
			return items
		}
		items, rest = append(items, Item{shard, block, [bodySumAt - nameAt]byte(rest[nameAt:])}), rest[min(size, len(rest)):]
	}
}
