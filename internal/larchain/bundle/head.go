package bundle

import (
	"errors"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/proof/history"
)

// A head is a bundle's first part: all that the later parts are checked against.
type head struct {
	header        larchain.Header
	parent        larchain.Header // zero for block 0
	txHashes      []larchain.Hash
	receiptHashes []larchain.Hash
}

func (h *head) encode() []byte {
	b := appendSummary(make([]byte, 0, 512+64*len(h.txHashes)), h.header.Summary())
	b = h.header.Append(append(b, h.header.TxRoot[:]...))
	if h.header.Number > 0 {
		b = h.parent.Append(b)
	}
	return appendHashes(appendHashes(b, h.txHashes), h.receiptHashes)
}

// readHead returns a head of which every byte is proved.
func readHead(data []byte, proven history.Proven) (*head, error) {
	r := codec.NewReader(data)
	summary := readSummary(r, proven.Number())
	summary.TxRoot = r.Hash()
	if err := r.Err(); err != nil {
		return nil, err
	}
	if err := checkSummary(summary, proven); err != nil {
		return nil, err
	}

	h := &head{header: larchain.ReadHeader(r)}
	if summary.Number > 0 {
		h.parent = larchain.ReadHeader(r)
	}
	h.txHashes, h.receiptHashes = readHashes(nil, r, summary.TxCount), readHashes(nil, r, summary.TxCount)
	if err := r.Finish(); err != nil {
		return nil, err
	}
	if h.header.Summary() != summary {
		return nil, errors.New("the header does not fit its summary")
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
