package follower

import (
	"bufio"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"strings"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"
)

// maxExportedBlock is far more than any chain's gas pays for. A file of another kind may claim any length.
const maxExportedBlock = 1 << 30

// An exportedBlock is geth's format, which has more than a block's own encoding.
type exportedBlock struct {
	Header       *types.Header
	Transactions types.Transactions
	Uncles       []*types.Header
	Withdrawals  types.Withdrawals `rlp:"optional"`
	// AccessList comes from Amsterdam on. Executing the block makes it again.
	AccessList rlp.RawValue `rlp:"optional"`
}

// exported yields the blocks from some number on, of a file from "geth export". As there, a name that ends in .gz means gzip.
func exported(ctx context.Context, path string, first uint64) iter.Seq2[*types.Block, error] {
	return func(yield func(*types.Block, error) bool) {
		file, err := os.Open(path)
		if err != nil {
			yield(nil, err)
			return
		}
		defer file.Close()
		var from io.Reader = bufio.NewReader(file)
		if strings.HasSuffix(path, ".gz") {
			from, err = gzip.NewReader(from)
		}
		if err == nil {
			err = readExported(ctx, from, func(b *types.Block) bool { return b.NumberU64() < first || yield(b, nil) })
		}
		if err != nil {
			yield(nil, err)
		}
	}
}

func readExported(ctx context.Context, from io.Reader, yield func(*types.Block) bool) error {
	stream := rlp.NewStream(from, 0)
	for read := 0; ctx.Err() == nil; read++ {
		var b exportedBlock
		_, size, err := stream.Kind()
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err == nil && size > maxExportedBlock:
			err = rlp.ErrValueTooLarge
		case err == nil:
			err = stream.Decode(&b)
		}
		if err != nil {
			return fmt.Errorf(`after %d blocks, it is cut short, or not from "geth export": %w`, read, err)
		} else if !yield(types.NewBlockWithHeader(b.Header).WithBody(types.Body{Transactions: b.Transactions, Uncles: b.Uncles, Withdrawals: b.Withdrawals})) {
			return nil
		}
	}
	return ctx.Err()
}
