package history

import (
	"context"
	"encoding/base64"
	"fmt"
	"math/bits"
	"slices"
)

// A Frontier is all that one attester keeps of history: its size and its peaks.
// It can only be extended, so whatever it signs has all that it signed before as
// a prefix. The zero value is empty. A Frontier never changes.
type Frontier struct{ cp checkpoint }

// Size returns the number of headers.
func (f Frontier) Size() uint64 { return f.cp.size }

// Equal reports whether two frontiers are of the same headers.
func (f Frontier) Equal(other Frontier) bool {
	return f.cp.size == other.cp.size && slices.Equal(f.cp.peaks, other.cp.peaks)
}

// LastHeader returns the hash of the last header, which there must be, as a feed proves it. A feed of another history gives [ErrInvalid].
func (f Frontier) LastHeader(ctx context.Context, feed Feed) ([32]byte, error) {
	v, err := new(view).extend(ctx, feed, &f.cp)
	if err != nil {
		return [32]byte{}, err
	}
	last := f.cp.size - 1
	e, _ := v.recent(last / EpochSize)
	return e.headers[last%EpochSize], nil
}

// Extend returns the frontier with one more header, and that header as it stands there.
// Nobody has signed for it yet: the caller must check its block before it keeps the result.
func (f Frontier) Extend(chainID uint64, header [32]byte) (Frontier, Proven) {
	kept := len(f.cp.peaks) - bits.TrailingZeros64(^f.cp.size)
	path := slices.Clone(f.cp.peaks[kept:])
	slices.Reverse(path)
	peaks := append(slices.Clone(f.cp.peaks[:kept]), climb(f.cp.size, header, path))
	return Frontier{checkpoint{size: f.cp.size + 1, peaks: peaks}}, Proven{number: f.cp.size, hash: header, path: path, chainID: chainID}
}

func (f Frontier) extendAll(headers [][32]byte) Frontier {
	for _, header := range headers {
		f, _ = f.Extend(0, header)
	}
	return f
}

// Commits reports whether these are the hashes of all the anchor's headers, from block 0 on.
func (a Anchor) Commits(headers [][32]byte) bool {
	return Frontier{}.extendAll(headers).Equal(a.Frontier())
}

// Frontier returns the history that the anchor commits to.
func (a Anchor) Frontier() Frontier { return Frontier{checkpoint{size: a.cp.size, peaks: a.cp.peaks}} }

// MarshalText writes a checkpoint with no signatures, in base64, or nothing for an empty frontier.
func (f Frontier) MarshalText() ([]byte, error) {
	if f.cp.size == 0 {
		return nil, nil
	}
	return base64.StdEncoding.AppendEncode(nil, f.cp.marshal()), nil
}

// UnmarshalText reads what MarshalText wrote.
func (f *Frontier) UnmarshalText(text []byte) error {
	b, err := base64.StdEncoding.AppendDecode(nil, text)
	if *f = (Frontier{}); err != nil || len(text) == 0 {
		return err
	}
	o, err := decode(b, formCheckpoint, 0)
	if err != nil {
		return fmt.Errorf("reading a frontier: %w", err)
	}
	f.cp = checkpoint{size: o.size, peaks: o.peaks}
	return nil
}
