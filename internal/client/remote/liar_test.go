package remote_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"strings"
	"testing"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/client/remote"
	"github.com/larchain/tracewell/internal/larchain"
)

const magic = "tracewell evidence\n"

func sealed(body []byte) []byte { return binary.BigEndian.AppendUint32(body, crc32.ChecksumIEEE(body)) }

// withQuestion returns the evidence of state with other text for its question.
func withQuestion(file []byte, question string) []byte {
	r := codec.NewReader(file[len(magic)+1 : len(file)-crc32.Size])
	r.Bytes()
	return sealed(append(codec.AppendBytes([]byte(magic+"\x02"), []byte(question)), r.Take(r.Len())...))
}

func (f *fake) evidence(t *testing.T, format string, args ...any) []byte {
	file, err := f.Call(t.Context(), "tracewell_getEvidence", fmt.Sprintf(format, args...))
	must(t, err)
	return file
}

func TestALiarDecidesOnlyWhetherAProofArrives(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.grow(3)
		const words = "execution reverted"
		honest, who := w.gateway(w.Root), w.Archive.Funded()[0]
		account := honest.evidence(t, `{"block":"0x3","address":"%v"}`, who)
		type lie struct {
			*fake
			dropped []int
		}
		lies := map[string]lie{
			"another account":        {always(honest.evidence(t, `{"block":"0x3","address":"%v"}`, larchain.Address{1}), nil), []int{0}},
			"another block":          {always(honest.evidence(t, "4"), nil), []int{0}},
			"a block past the pin":   {always(honest.evidence(t, "%d", w.Archive.Final()), nil), []int{0}},
			"words in the question":  {always(withQuestion(account, `{"block":"`+words+`"}`), nil), []int{0}},
			"a padded question":      {always(withQuestion(account, fmt.Sprintf(`{"call":{},"call":null,"block":"0x3","address":"%v"}`, who)), nil), []int{0}},
			"a format of the future": {always(sealed([]byte(magic+"\x09")), nil), nil},
		}
		for _, reason := range []query.Reason{query.TooLarge, query.TooRecent, query.Unsupported, words} {
			lies[string(reason)] = lie{always(nil, &remote.Refused{Reason: reason}), nil}
		}
		for name, liar := range lies {
			t.Log(name)
			for _, call := range []string{traceOf(3), fmt.Sprintf(`eth_getBalance "%v","0x3"`, who), `eth_call {},"0x3"`} {
				newProvider(t, w.Root, liar, silent()).want(call, "-32002 unavailable", liar.dropped...)
				newProvider(t, w.Root.PinOnly(), liar, silent()).want(call, "-32002 unavailable", liar.dropped...)
				newProvider(t, w.Root, liar, honest).want(call, w.truth(call), liar.dropped...)
				method, params, _ := strings.Cut(call, " ")
				if failure := newProvider(t, w.Root, liar).Call(t.Context(), io.Discard, method, []byte("["+params+"]")); failure == nil || strings.Contains(failure.Message, words) {
					t.Errorf("%s alone: %s gives %v", name, call, failure)
				}
			}
			newProvider(t, w.Root, liar, silent()).want(traceOf(1000), "-32002 unavailable", liar.dropped...)
		}
	})
}

func TestEvidenceOfStateHasOneSpelling(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		honest, from, to := w.gateway(w.Root), w.Archive.Funded()[0], w.Archive.Funded()[1]
		account := fmt.Sprintf(`{"block":"0x3","address":"%v"}`, from)
		call := func(to larchain.Address, more string) string {
			return fmt.Sprintf(`{"block":"0x3","call":{"from":"%v","to":"%v","input":"0x"}%s}`, from, to, more)
		}
		one, both := honest.evidence(t, "%s", account), honest.evidence(t, "%s", call(to, ""))
		for _, c := range []struct {
			proofs   []byte
			question string
			valid    bool
		}{
			{one, account, true},
			{one, call(from, ""), true},
			{one, strings.Replace(account, "block", "Block", 1), false},
			{one, strings.Replace(account, "0x3", "0x03", 1), false},
			{one, `{"block":"0x1",` + account[1:], false},
			{both, account, false},
			{both, call(from, ""), false},
			{both, call(from, `,"estimate":true`), false},
			{one, call(from, `,"estimate":true`), true},
		} {
			if _, err := remote.New(remote.Config{Root: w.Root}).Use(t.Context(), withQuestion(c.proofs, c.question)); (err == nil) != c.valid {
				t.Errorf("%s, with a key too many: %v, gives %v", c.question, bytes.Equal(c.proofs, both), err)
			}
		}
	})
}
