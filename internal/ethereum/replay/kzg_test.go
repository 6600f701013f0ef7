package replay

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/crypto/kzg4844"

	"github.com/larchain/tracewell/internal/lab/longtest"
)

func TestPointEvaluationAgreesWithGeths(t *testing.T) {
	longtest.Skip(t)
	blob, z := kzg4844.Blob{31: 7, 63: 9, 1023: 1}, kzg4844.Point{5: 1, 31: 3}
	commitment, err := kzg4844.BlobToCommitment(&blob)
	if err != nil {
		t.Fatal(err)
	}
	proof, y, err := kzg4844.ComputeProof(&blob, z)
	if err != nil {
		t.Fatal(err)
	}
	named := func(rest []byte) []byte {
		hash := kzg4844.CalcBlobHashV1(sha256.New(), (*kzg4844.Commitment)(rest[64:]))
		return append(hash[:], rest...)
	}
	valid := named(slices.Concat(z[:], y[:], commitment[:], proof[:]))
	inputs := [][]byte{valid, nil, valid[:191], append(slices.Clone(valid), 0)}
	for i := range valid {
		for _, flip := range []byte{1, 0x20, 0x40, 0x80} {
			if i%48 == 0 || i%32 == 0 || flip == 1 { // the high bits of a point are flags
				changed := slices.Clone(valid)
				changed[i] ^= flip
				inputs = append(inputs, changed, named(changed[32:]))
			}
		}
	}
	geths := vm.PrecompiledContractsCancun[pointEvaluationAddress]
	for _, input := range inputs {
		want, wantErr := geths.Run(input)
		// With no precompile behind it, a holder's would panic if it asked geth.
		if got, err := (pointEvaluation{nil, anyWording}).Run(input); !bytes.Equal(got, want) || (err == nil) != (wantErr == nil) {
			t.Errorf("%x gives %x, %v; geth gives %x, %v", input, got, err, want, wantErr)
		}
		if _, err := (pointEvaluation{geths, gethsWording}).Run(input); fmt.Sprint(err) != fmt.Sprint(wantErr) {
			t.Errorf("%x fails with %v, and in geth with %v", input, err, wantErr)
		}
	}
	if !provesEvaluation(valid) {
		t.Error("the true proof is refused")
	}
}
