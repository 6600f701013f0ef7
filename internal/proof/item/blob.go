package item

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/klauspost/compress/zstd"
)

// A BlobHash is the SHA-256 of a blob's bytes.
type BlobHash [32]byte

// A Blob is a byte string that is known by its hash. Only this
// package makes one, so the hash always fits the bytes.
type Blob struct {
	hash BlobHash
	raw  []byte
	// packed, if not nil, is the frame that raw came from.
	packed []byte
	note   *atomic.Value
}

// NewBlob hashes raw, which the caller must not change afterwards.
func NewBlob(raw []byte) Blob {
	return Blob{hash: sha256.Sum256(raw), raw: raw, note: new(atomic.Value)}
}

// Note returns what a [Verifier] has worked out from the blob's bytes, and calls work if that is nothing
// yet. Copies of a blob share their note, so it lasts as long as a cache keeps the blob.
func (b Blob) Note(work func() any) any {
	if b.note.Load() == nil {
		b.note.CompareAndSwap(nil, work())
	}
	return b.note.Load()
}

// Hash returns the SHA-256 of the blob.
func (b Blob) Hash() BlobHash { return b.hash }

// Bytes returns the blob, which the caller must not change.
func (b Blob) Bytes() []byte { return b.raw }

// A PackedBlob is a blob as one Zstandard frame.
type PackedBlob struct {
	Hash   BlobHash
	Packed []byte
}

// The codecs are pooled, not shared: a shared one hands out its state through
// a channel, and an idle peer should give their memory back.
var (
	encoders = sync.Pool{New: func() any {
		return must(zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(MaxBlobSize),
			zstd.WithEncoderCRC(false), zstd.WithLowerEncoderMem(true), zstd.WithZeroFrames(true)))
	}}
	decoders = sync.Pool{New: func() any {
		return &decoder{Decoder: must(zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(MaxBlobSize)))}
	}}
)

// A decoder unpacks into bytes of its own. It needs a few to spare, for which the longest code would take a ninth more memory.
type decoder struct {
	*zstd.Decoder
	scratch []byte
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// Pack returns the blob compressed.
func (b Blob) Pack() PackedBlob {
	if b.packed != nil {
		return PackedBlob{b.hash, b.packed}
	}
	enc := encoders.Get().(*zstd.Encoder)
	defer encoders.Put(enc)
	return PackedBlob{b.hash, enc.EncodeAll(b.raw, nil)}
}

// Unpack decompresses a blob of at most [MaxBlobSize] bytes.
func Unpack(packed []byte) (Blob, error) {
	dec := decoders.Get().(*decoder)
	defer decoders.Put(dec)
	raw, err := dec.DecodeAll(packed, dec.scratch[:0])
	if err != nil {
		return Blob{}, fmt.Errorf("%w: unpacking a blob: %w", ErrInvalid, err)
	}
	dec.scratch = raw
	return NewBlob(bytes.Clone(raw)), nil
}

// UnpackToKeep is [Unpack] for a blob that is about to be stored or passed on. [Blob.Pack] then returns
// packed itself, which the caller must not change, unless that would waste room or carry other bytes along.
func UnpackToKeep(packed []byte) (Blob, error) {
	blob, err := Unpack(packed)
	if err == nil && 3*len(packed) <= 2*len(blob.raw) && isOneFrame(packed) {
		blob.packed = packed
	}
	return blob, err
}

// Bare returns the blob without the frame that it came in, for a cache.
func (b Blob) Bare() Blob {
	b.packed = nil
	return b
}

// isOneFrame reports whether data that decodes is one frame of one block, and nothing after it.
func isOneFrame(packed []byte) bool {
	const blockHeader = 3
	var h zstd.Header
	return h.Decode(packed) == nil && !h.Skippable && !h.HasCheckSum && h.FirstBlock.OK && h.FirstBlock.Last &&
		h.HeaderSize+blockHeader+h.FirstBlock.CompressedSize == len(packed)
}
