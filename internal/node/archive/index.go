package archive

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"os"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/ledger"
	"github.com/larchain/tracewell/internal/proof/history"
)

const (
	indexMagic   = "larchain index\n"
	indexVersion = 1
	maxIndexFile = 64 << 20 // for MaxBlocks
)

// An Index is what a seed alone does not give quickly of a long chain. Any
// block's state follows from the seed in seconds, but its hash depends on every
// block before it. An index takes under 200 bytes for each 512 blocks.
type Index struct {
	config ledger.Config
	root   *history.Root
	// epochs and lastHeaders have the root and the last header of each closed epoch.
	epochs      [][32]byte
	lastHeaders []larchain.Header
	// tail has the hashes that a [history.Log] begins with: those of the last closed epoch and the open one.
	tail [][32]byte
	// keys are the attesters', and are never saved.
	keys []ed25519.PrivateKey
}

// BuildIndex executes a ledger's first blocks, on every core. It tells progress how many are done.
// An index never grows, so it is signed once, with random keys that are not kept.
func BuildIndex(ctx context.Context, c ledger.Config, blocks uint64, progress func(done uint64)) (*Index, error) {
	s, err := newSweep(c, blocks)
	if err != nil {
		return nil, err
	}
	x := &Index{config: s.ledger.Config(), keys: s.keys}
	_, err = s.run(ctx, blocks, progress, func(blocks []*ledger.Block) error {
		for _, b := range blocks {
			if (b.Header.Number+1)%history.EpochSize == 0 {
				x.lastHeaders = append(x.lastHeaders, b.Header)
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	x.root = s.attested.Root(1)
	if x.epochs, err = s.attested.EpochRoots(ctx, 0, len(x.lastHeaders)); err != nil {
		return nil, err
	}
	x.tail, err = s.attested.HeaderHashes(ctx, x.tailStart(), int(blocks+1-x.tailStart()))
	return x, err
}

// Adopt takes the attesters and signatures of a root file in place of the index's
// own. It gives [history.ErrConflict] unless that file pins exactly the index's chain.
func (x *Index) Adopt(root *history.Root) error {
	if pin := root.Anchor(); root.ChainID != x.root.ChainID || pin.Size() != x.root.Anchor().Size() || pin.Hash() != x.root.Anchor().Hash() {
		return fmt.Errorf("%w: blocks up to %d are pinned, and this chain has others", history.ErrConflict, pin.Size()-1)
	}
	x.root, x.keys = root, nil
	return nil
}

func (x *Index) tailStart() uint64 { return uint64(max(len(x.epochs)-1, 0)) * history.EpochSize }

// Config returns the chain's ledger.
func (x *Index) Config() ledger.Config { return x.config }

// Blocks returns the chain's newest block. All of its blocks are final.
func (x *Index) Blocks() uint64 { return x.root.Anchor().Size() - 1 }

// Root returns a root file that pins the whole chain.
func (x *Index) Root(shardBits uint8, hosts history.HostRule, bootstrap []string) *history.Root {
	return withNetwork(*x.root, shardBits, hosts, bootstrap)
}

// Marshal returns the index as a file.
func (x *Index) Marshal() []byte {
	b := append([]byte(indexMagic), indexVersion)
	for _, field := range []uint64{x.config.Seed, math.Float64bits(x.config.BlockScale), math.Float64bits(x.config.StateScale)} {
		b = binary.BigEndian.AppendUint64(b, field)
	}
	b = codec.AppendBytes(b, x.root.Marshal())
	for i, header := range x.lastHeaders {
		b = header.Append(append(b, x.epochs[i][:]...))
	}
	b = history.AppendHashes(b, x.tail)
	sum := sha256.Sum256(b)
	return append(b, sum[:]...)
}

// LoadIndex reads an index from a file.
func LoadIndex(path string) (*Index, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	b, err := io.ReadAll(io.LimitReader(f, maxIndexFile))
	if err != nil {
		return nil, err
	}
	x, err := parseIndex(b)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return x, nil
}

func parseIndex(b []byte) (*Index, error) {
	body, isIndex := bytes.CutPrefix(b, []byte(indexMagic))
	switch end := len(b) - sha256.Size; {
	case !isIndex:
		return nil, errors.New(`it is not an index; "tracewell larchain index" makes one`)
	case len(body) <= sha256.Size || sha256.Sum256(b[:end]) != [32]byte(b[end:]):
		return nil, errors.New("the index is damaged or cut short")
	case body[0] != indexVersion:
		return nil, fmt.Errorf("the index has version %d, and this program reads version %d", body[0], indexVersion)
	}
	return decodeIndex(codec.NewReader(body[1 : len(body)-sha256.Size]))
}

func decodeIndex(r *codec.Reader) (x *Index, err error) {
	x = &Index{config: ledger.Config{
		Seed: r.Uint64(), BlockScale: math.Float64frombits(r.Uint64()), StateScale: math.Float64frombits(r.Uint64()),
	}}
	if x.root, err = history.ParseRoot(r.Bytes()); err != nil {
		return nil, err
	}
	size := x.root.Anchor().Size()
	for end := uint64(history.EpochSize); end <= size && r.Err() == nil; end += history.EpochSize {
		x.epochs, x.lastHeaders = append(x.epochs, r.Hash()), append(x.lastHeaders, larchain.ReadHeader(r))
		if x.lastHeaders[len(x.lastHeaders)-1].Number != end-1 {
			r.Fail("a header is out of place")
		}
	}
	if x.tail = history.ReadHashes(r); uint64(len(x.tail)) != size-x.tailStart() {
		r.Fail("the newest hashes are not all there")
	}
	return x, r.Finish()
}
