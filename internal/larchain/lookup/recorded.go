package lookup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"

	"github.com/larchain/tracewell/internal/base/budget"
	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/bundle"
	"github.com/larchain/tracewell/internal/larchain/chainindex"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/index"
	"github.com/larchain/tracewell/internal/proof/item"
)

// Recorded is what a [Proofs] collected. Its headers and rows are verified, and a search verifies the rest as it goes.
type Recorded struct {
	checkpoint history.Anchor
	headers    []history.Proven
	records    [][]byte
	proved     map[rowKey]*index.Row
	excerpts   map[uint64]blockRecord
	bundles    map[uint64]blockRecord
	codes      map[item.BlobHash]item.Blob
}

type blockRecord struct {
	header history.Proven
	data   []byte
}

// ReadProofs takes the rest of r, and shares its memory. Proofs that are not tied to the root file's pin are [*history.Unlinked],
// unless link is not nil and returns no error. Other errors are a verifier's, those of [history.Anchor.VerifyPortable], and the context's.
func ReadProofs(ctx context.Context, r *codec.Reader, root *history.Root, link func(*history.Unlinked) (history.Proven, error)) (*Recorded, error) {
	pin, trust := root.Anchor(), index.TrustOf(root)
	checkpoint, err := pin.Unsigned(r.Bytes())
	if err != nil {
		return nil, err
	}
	d := &Recorded{
		checkpoint: checkpoint, proved: map[rowKey]*index.Row{},
		excerpts: map[uint64]blockRecord{}, bundles: map[uint64]blockRecord{}, codes: map[item.BlobHash]item.Blob{},
	}
	for last := []byte{}; r.Len() > 0 && r.Err() == nil; {
		record := r.Bytes()
		if bytes.Compare(record, last) <= 0 {
			r.Fail("its records are not in order")
		} else if err := cmp.Or(ctx.Err(), d.add(codec.NewReader(record), trust)); err != nil {
			return nil, err
		}
		d.records, last = append(d.records, record), record
	}
	if err = malformed(r.Err()); err == nil {
		err = pin.VerifyAll(d.headers, link)
	}
	if err != nil {
		return nil, err
	}
	return d, nil
}

// Headers returns every header that the records rest on. All are of one checkpoint. The caller must not change them.
func (d *Recorded) Headers() []history.Proven { return d.headers }

func (d *Recorded) add(r *codec.Reader, trust index.Trust) error {
	kind := r.Byte()
	if kind == codeRecord {
		code := item.NewBlob(r.Rest())
		d.codes[code.Hash()] = code
		return nil
	}
	header, err := d.checkpoint.VerifyPath(r.Bytes())
	if err != nil {
		return err
	}
	switch d.headers = append(d.headers, header); kind {
	case rowsRecord:
		return d.addRows(r, trust, header)
	case excerptRecord:
		d.excerpts[header.Number()] = blockRecord{header, r.Rest()}
	case bundleRecord:
		d.bundles[header.Number()] = blockRecord{header, r.Rest()}
	case headerRecord:
	default:
		r.Fail("unknown kind of record")
	}
	return malformed(r.Finish())
}

func (d *Recorded) addRows(r *codec.Reader, trust index.Trust, header history.Proven) error {
	q, answer := chainindex.RowsQuestion(index.ReadColumn(r)), r.Rest()
	if q.Held(answer) != index.Column(q) {
		r.Fail("a record names a table that it lacks")
	}
	if r.Err() != nil {
		return malformed(r.Err())
	}
	rows, err := q.Read(trust, answer, header)
	for _, row := range rows {
		d.proved[rowKey{row.Table(), q.Term}] = row
	}
	return err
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
		for found, err := range list(ctx, d, s, d.checkpoint.Size(), 0) {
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
	if size := d.checkpoint.Size(); uint64(s.To) >= size || size > index.MaxBlocks {
		return malformed(fmt.Errorf("a chain of %d blocks does not fit its range", size))
	}
	if s.Proofs.begin(d.checkpoint); s.Proofs != nil {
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

func (d *Recorded) replay(ctx context.Context, block uint64, txs int) (Replayed, error) {
	record, ok := d.bundles[block]
	if !ok {
		return Replayed{}, malformed(fmt.Errorf("it lacks block %d", block))
	}
	r := codec.NewReader(record.data)
	check, err := bundle.Verifier{Task: budget.From(ctx), Halt: ctx.Err}.Open(item.BundleKey(block), record.header, d.readPart(r))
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
