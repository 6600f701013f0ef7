package chainindex

import (
	"encoding/binary"
	"fmt"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/bundle"
	"github.com/larchain/tracewell/internal/proof/index"
	"github.com/larchain/tracewell/internal/proof/item"
)

// maxGuesses has room for a swap through two markets.
const maxGuesses = 40

// A GuessQuestion asks for the values of the keys that a block's last transaction to touch a term also touched.
// A call that reads the one key is likely to read the others. Nothing proves the answer, so it can only steer a dry run.
type GuessQuestion struct {
	Block uint64
	Term  index.Term
}

// Key implements [Question].
func (q GuessQuestion) Key() item.Key { return item.BundleKey(q.Block) }

// Append implements [Question].
func (q GuessQuestion) Append(b []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.AppendUvarint(append(b, askGuesses), q.Block), uint64(q.Term))
}

func (q GuessQuestion) answer(s Source) (data []byte) {
	if outcome, ok := s.(*bundle.Outcome); ok {
		touched := outcome.TouchedWith(func(path larchain.Hash) bool { return index.TermOf(path) == q.Term })
		for _, t := range touched[:min(len(touched), maxGuesses)] {
			data = codec.AppendBytes(binary.BigEndian.AppendUint64(data, uint64(index.TermOf(t.Key.Path()))), t.Value)
		}
	}
	return data
}

// Read decodes an answer.
func (q GuessQuestion) Read(answer item.Part) (map[index.Term][]byte, error) {
	r, guesses := codec.NewReader(answer.Data), map[index.Term][]byte{}
	for count := 0; r.Len() > 0 && r.Err() == nil && count < maxGuesses; count++ {
		term := index.Term(r.Uint64())
		guesses[term] = r.Take(r.Int(larchain.MaxValueSize))
	}
	if len(answer.Blobs) > 0 {
		r.Fail("guesses have no blobs")
	}
	if err := r.Finish(); err != nil {
		return nil, invalid(fmt.Errorf("guesses from block %d: %w", q.Block, err))
	}
	return guesses, nil
}
