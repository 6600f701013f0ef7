package history_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"testing"

	"github.com/larchain/tracewell/internal/proof/history"
)

func FuzzVotes(f *testing.F) {
	attester := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)).Public().(ed25519.PublicKey)
	f.Add(must(json.Marshal(history.Vote{Attester: attester, Size: 2, Signature: make([]byte, ed25519.SignatureSize)})))
	f.Add(must(json.Marshal(history.Vote{Attester: attester[:5], Size: 2})))
	f.Fuzz(func(t *testing.T, text []byte) {
		var vote history.Vote
		if json.Unmarshal(text, &vote) != nil {
			return
		}
		tally := history.NewTally(1, []ed25519.PublicKey{attester})
		tally.Append(header(0), header(1))
		over, cancel := context.WithCancel(t.Context())
		cancel()
		_, _ = tally.Cast(over, vote) // A vote on another size is no error.
		if checkpoint, err := tally.Checkpoint(over); err == nil {
			t.Fatalf("a vote that nobody signed made the checkpoint %x", checkpoint)
		}
	})
}

func FuzzRootFileInAnyEncoding(f *testing.F) {
	wide := []byte{0xff, 0xfe}
	for _, c := range []byte(rootText()) {
		wide = append(wide, c, 0)
	}
	f.Add(wide)
	f.Add([]byte("\ufeff" + rootText()))
	f.Fuzz(func(t *testing.T, file []byte) {
		if r, err := history.DecodeRoot(file); err == nil {
			if again, err := history.DecodeRoot(r.Marshal()); err != nil || !bytes.Equal(again.Marshal(), r.Marshal()) {
				t.Fatalf("the file does not read back: %v", err)
			}
		}
	})
}
