package lookup

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/bundle"
	"github.com/larchain/tracewell/internal/larchain/chainindex"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/index"
	"github.com/larchain/tracewell/internal/proof/item"
)

// Proofs collects the answers that one search rests on, as records. [ReadProofs] can then repeat the search with no
// network. It is safe for concurrent use, and a nil *Proofs keeps nothing. docs/protocol/evidence.md has the format.
type Proofs struct {
	// Room is called before more bytes are kept. Its error ends the search.
	Room func(bytes int) error

	mu      sync.Mutex
	size    uint64
	records [][]byte
	codes   map[item.BlobHash]bool
}

// The first byte of a record.
const (
	rowsRecord = 1 + iota
	excerptRecord
	bundleRecord
	codeRecord
)

func (p *Proofs) begin(size uint64) {
	if p != nil {
		p.size, p.records, p.codes = size, nil, map[item.BlobHash]bool{}
	}
}

func (p *Proofs) add(record []byte) error {
	if err := p.Room(len(record) + binary.MaxVarintLen32); err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.records = append(p.records, record)
	return nil
}

func (p *Proofs) addRows(c index.Column, answer []byte) error {
	if p == nil {
		return nil
	}
	return p.add(append(c.Append([]byte{rowsRecord}), answer...))
}

func (p *Proofs) addExcerpt(q chainindex.ExcerptQuestion, reply Reply) error {
	if p == nil {
		return nil
	}
	return p.add(append(q.Txs.Append(codec.AppendBytes([]byte{excerptRecord}, reply.Header.Portable())), reply.Data...))
}

func (p *Proofs) addBundle(header history.Proven, parts []item.Part) error {
	if p == nil {
		return nil
	}
	record := codec.AppendBytes([]byte{bundleRecord}, header.Portable())
	for _, part := range parts {
		record = binary.AppendUvarint(codec.AppendBytes(record, part.Data), uint64(len(part.Blobs)))
		for _, blob := range part.Blobs {
			hash := blob.Hash()
			if record = append(record, hash[:]...); p.isNewCode(hash) {
				if err := p.add(append([]byte{codeRecord}, blob.Bytes()...)); err != nil {
					return err
				}
			}
		}
	}
	return p.add(record)
}

func (p *Proofs) isNewCode(hash item.BlobHash) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	known := p.codes[hash]
	p.codes[hash] = true
	return !known
}

// Append appends the proofs of a search that has ended.
func (p *Proofs) Append(b []byte) []byte {
	slices.SortFunc(p.records, bytes.Compare)
	p.records = slices.CompactFunc(p.records, bytes.Equal)
	b = binary.AppendUvarint(b, p.size)
	for _, record := range p.records {
		b = codec.AppendBytes(b, record)
	}
	return b
}

// Recorded is what a [Proofs] collected. Its headers and rows are verified, and a search verifies the rest as it goes.
type Recorded struct {
	size     uint64
	records  [][]byte
	proved   map[rowKey]*index.Row
	excerpts map[uint64]blockRecord
	bundles  map[uint64]blockRecord
	codes    map[item.BlobHash]item.Blob
}

type blockRecord struct {
	header history.Proven
	data   []byte
}

// ReadProofs takes the rest of r, and shares its memory. It calls prove with each history proof.
func ReadProofs(r *codec.Reader, trust index.Trust, prove func(portable []byte) (history.Proven, error)) (*Recorded, error) {
	d := &Recorded{
		size: r.Uvarint(), proved: map[rowKey]*index.Row{},
		excerpts: map[uint64]blockRecord{}, bundles: map[uint64]blockRecord{}, codes: map[item.BlobHash]item.Blob{},
	}
	for last := []byte{}; r.Len() > 0 && r.Err() == nil; {
		record := r.Bytes()
		if bytes.Compare(record, last) <= 0 {
			r.Fail("its records are not in order")
		} else if err := d.add(codec.NewReader(record), trust, prove); err != nil {
			return nil, err
		}
		d.records, last = append(d.records, record), record
	}
	return d, malformed(r.Err())
}

func (d *Recorded) add(r *codec.Reader, trust index.Trust, prove func([]byte) (history.Proven, error)) error {
	switch kind := r.Byte(); kind {
	case rowsRecord:
		c := index.ReadColumn(r)
		if r.Err() != nil {
			break
		}
		rows, _, err := c.VerifyRows(trust, r.Rest())
		for _, row := range rows {
			d.proved[rowKey{row.Table(), c.Term}] = row
		}
		return err
	case excerptRecord, bundleRecord:
		header, err := prove(r.Bytes())
		if kind == excerptRecord {
			d.excerpts[header.Number()] = blockRecord{header, r.Rest()}
		} else {
			d.bundles[header.Number()] = blockRecord{header, r.Rest()}
		}
		return err
	case codeRecord:
		code := item.NewBlob(r.Rest())
		d.codes[code.Hash()] = code
	default:
		r.Fail("unknown kind of record")
	}
	return malformed(r.Err())
}

func malformed(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", item.ErrInvalid, err)
}

// Search is [Client.Search]. What the records lack is an [item.ErrInvalid].
func (d *Recorded) Search(ctx context.Context, s Search) iter.Seq2[Found, error] {
	return func(yield func(Found, error) bool) {
		if err := d.prepare(s); err != nil {
			yield(Found{}, err)
			return
		}
		for found, err := range list(ctx, d, s, d.size) {
			if errors.Is(err, ErrUnavailable) && ctx.Err() == nil {
				err = malformed(errors.New("it lacks rows of the index"))
			}
			if !yield(found, err) {
				return
			}
		}
	}
}

// prepare checks a search's range, and passes the records on to its proofs.
func (d *Recorded) prepare(s Search) error {
	if uint64(s.To) >= d.size || d.size > index.MaxBlocks {
		return malformed(fmt.Errorf("a chain of %d blocks does not fit its range", d.size))
	}
	if s.Proofs.begin(d.size); s.Proofs != nil {
		for _, record := range d.records {
			if err := s.Proofs.add(record); err != nil {
				return err
			}
		}
	}
	return nil
}

func (d *Recorded) rows(_ context.Context, c index.Column) (map[index.Table]*index.Row, error) {
	rows := map[index.Table]*index.Row{}
	for t := range c.Tables() {
		if row := d.proved[rowKey{t, c.Term}]; row != nil {
			rows[t] = row
		}
	}
	return rows, nil
}

func (d *Recorded) excerpt(_ context.Context, q chainindex.ExcerptQuestion) (larchain.Header, []bundle.Included, error) {
	record, ok := d.excerpts[q.Block]
	r := codec.NewReader(record.data)
	if !ok || bundle.ReadTxSet(r) != q.Txs {
		return larchain.Header{}, nil, bundle.ErrHeavy
	}
	return q.Read(item.Part{Data: r.Rest()}, record.header)
}

func (d *Recorded) replay(_ context.Context, block uint64, txs int) (Replayed, error) {
	record, ok := d.bundles[block]
	if !ok {
		return Replayed{}, malformed(fmt.Errorf("it lacks block %d", block))
	}
	r := codec.NewReader(record.data)
	check, err := bundle.Verifier{}.Open(item.BundleKey(block), record.header, d.readPart(r))
	for i := 0; err == nil && i < min(txs, check.Parts()-1); i++ {
		err = check.Feed(d.readPart(r))
	}
	if err != nil {
		return Replayed{}, err
	}
	b, _ := bundle.Replayed(check)
	return replayed(b), nil
}

// readPart leaves it to the verifier to find that a part is cut short, or lacks code.
func (d *Recorded) readPart(r *codec.Reader) item.Part {
	part := item.Part{Data: r.Bytes()}
	for range r.Count(len(item.BlobHash{})) {
		if code, ok := d.codes[r.Hash()]; ok {
			part.Blobs = append(part.Blobs, code)
		}
	}
	return part
}
