package folder

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
)

// A Forger turns an ordinary peer into a liar. It changes a bit of each item in the peer's folder and corrects
// the checksums, so the peer serves the result in good faith.
type Forger struct {
	dir    string
	random *rand.Rand
	forged map[[headSize]byte]bool
}

// NewForger gives a forger for a peer's folder.
func NewForger(dir string, random *rand.Rand) *Forger {
	return &Forger{dir: dir, random: random, forged: map[[headSize]byte]bool{}}
}

// Forge changes the items of a kind that are still true, and lists the blocks of all of that kind.
func (f *Forger) Forge(kind string) ([]uint64, error) {
	var blocks []uint64
	paths, _ := filepath.Glob(filepath.Join(f.dir, kind+"-*.data"))
	for _, path := range paths {
		more, err := f.forgeFile(path)
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return nil, fmt.Errorf("forge %s: %w", path, err)
		}
		blocks = append(blocks, more...)
	}
	return blocks, nil
}

func (f *Forger) forgeFile(path string) (blocks []uint64, err error) {
	salt, err := saltOf(path)
	if err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	be := binary.BigEndian
	for at := int64(0); ; {
		var head [headSize]byte
		n, _ := file.ReadAt(head[:], at)
		size, block, ok := salt.head(head[:n])
		if !ok {
			return blocks, nil // The file ends here, or is damaged.
		}
		start := at
		at += int64(size)
		if !f.forged[head] {
			frame := make([]byte, size)
			if n, _ := file.ReadAt(frame, start); n < len(frame) || be.Uint32(head[bodySumAt:]) != salt.sum(frame[headSize:]) {
				continue
			}
			parts, reseal, err := salt.partsOf(frame[headSize:])
			if err != nil {
				return nil, err
			}
			if len(parts) == 0 { // the locator of a block's own hash
				continue
			}
			part := parts[f.random.IntN(len(parts))]
			part[f.random.IntN(len(part))] ^= 1 << f.random.IntN(8)
			reseal()
			be.PutUint32(frame[bodySumAt:], salt.sum(frame[headSize:]))
			if _, err := file.WriteAt(frame, start); err != nil {
				return nil, err
			}
			f.forged[[headSize]byte(frame)] = true
		}
		blocks = append(blocks, block)
	}
}

// partsOf finds the data of each part that has any in an item's body. If that
// changes, reseal corrects the checksums inside the body.
func (s salt) partsOf(body []byte) (parts [][]byte, reseal func(), err error) {
	const listSumAt, listAt = 6, 10
	all, whole := body, true
	take := func(size uint64) []byte {
		whole = whole && size <= uint64(len(body))
		taken := body[:min(size, uint64(len(body)))]
		body = body[len(taken):]
		return taken
	}
	count := func() uint64 {
		value, n := binary.Uvarint(body)
		take(uint64(max(n, 1)))
		return value
	}
	split := bytes.HasPrefix(body, []byte{0x80, 0})
	if split {
		take(listAt)
	}
	take(32 * count()) // the blobs' hashes
	take(count())      // the stub
	var (
		sizes []uint64
		sums  [][]byte
	)
	for left := count(); left > 0 && whole; left-- {
		if count(); split { // its blobs
			sizes = append(sizes, count())
			sums = append(sums, take(4))
		} else {
			parts = append(parts, take(count()))
		}
	}
	listEnd := len(all) - len(body)
	for _, size := range sizes {
		parts = append(parts, take(size))
	}
	if !whole || len(body) > 0 {
		return nil, nil, errors.New("an item's body is not as documented")
	}
	reseal = func() {
		end := listEnd
		for i, sum := range sums {
			end += int(sizes[i])
			binary.BigEndian.PutUint32(sum, s.sum(all[listEnd:end]))
		}
		if split {
			binary.BigEndian.PutUint32(all[listSumAt:], s.sum(all[listAt:listEnd]))
		}
	}
	return slices.DeleteFunc(parts, func(data []byte) bool { return len(data) == 0 }), reseal, nil
}
