package bundle

import (
	"errors"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/proof/history"
)

// A head is a bundle's first part: all that the later parts are checked against.
type head struct {
	chainID       uint64 // is not in the bytes: the root file gives it
	unsignedID    bool   // is [history.Proven.UnsignedID], for a reader
	header        larchain.Header
	parent        larchain.Header // zero for block 0
	txHashes      []larchain.Hash
	receiptHashes []larchain.Hash
}

// AppendHeader appends a header after its summary, whose form is the same under all rules.
func AppendHeader(b []byte, h larchain.Header) []byte {
	return h.Append(append(appendSummary(b, h.Summary()), h.TxRoot[:]...))
}

// ReadHeader takes what [AppendHeader] wrote, which must be the proved header. Its error
// is an [item.ErrInvalid], or an [item.ErrUnsupported] for a true header of other rules.
func ReadHeader(r *codec.Reader, proven history.Proven) (larchain.Header, error) {
	summary := readSummary(r, proven.Number())
	summary.TxRoot = r.Hash()
	if err := r.Err(); err != nil {
		return larchain.Header{}, blame(err)
	}
	if err := checkSummary(summary, proven); err != nil {
		return larchain.Header{}, blame(err)
	}
	h := larchain.ReadHeader(r)
	if r.Err() != nil || h.Summary() != summary {
		return larchain.Header{}, blame(errors.New("the header does not fit its summary"))
	}
	return h, nil
}

// StoredHeader is [ReadHeader] for bytes that were verified before they were stored.
func StoredHeader(r *codec.Reader) larchain.Header {
	readSummary(r, 0)
	r.Hash()
	return larchain.ReadHeader(r)
}

func (h *head) encode() []byte {
	b := AppendHeader(make([]byte, 0, 512+64*len(h.txHashes)), h.header)
	if h.header.Number > 0 {
		b = h.parent.Append(b)
	}
	return appendHashes(appendHashes(b, h.txHashes), h.receiptHashes)
}

// readHead returns a head of which every byte is proved.
func readHead(data []byte, proven history.Proven) (*head, error) {
	r := codec.NewReader(data)
	header, err := ReadHeader(r, proven)
	if err != nil {
		return nil, err
	}
	return readHeadAfter(r, proven.ChainID(), header)
}

// readHeadAfter reads the rest of a head, and checks it against the header.
func readHeadAfter(r *codec.Reader, chainID uint64, header larchain.Header) (*head, error) {
	h := &head{chainID: chainID, header: header}
	if header.Number > 0 {
		h.parent = larchain.ReadHeader(r)
	}
	h.txHashes, h.receiptHashes = readHashes(nil, r, header.TxCount), readHashes(nil, r, header.TxCount)
	if err := r.Finish(); err != nil {
		return nil, err
	}
	return h, h.check()
}

// check checks the rest of the head against its header.
func (h *head) check() error {
	switch {
	case h.header.Number > 0 && h.parent.Hash() != h.header.ParentHash:
		return errors.New("the parent header is not the block's")
	case larchain.ListRoot(h.txHashes) != h.header.TxRoot:
		return errors.New("the transactions are not the header's")
	case larchain.ListRoot(h.receiptHashes) != h.header.ReceiptRoot:
		return errors.New("the receipts are not the header's")
	}
	return nil
}
