package replay

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"math/big"
	"sync"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/kzg"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/params"
)

// pointEvaluation is EIP-4844's precompile. geth's first loads the whole trusted setup, for seconds, and a proof needs one point of it.
type pointEvaluation struct {
	vm.PrecompiledContract // geth's
	wording                errorWording
}

// errorWording says whether anybody will read the text of a failure.
type errorWording bool

const (
	anyWording errorWording = false
	// gethsWording asks geth why a proof is false, and so may load the setup. A holder never does, whatever a transaction calls.
	gethsWording errorWording = true
)

var pointEvaluationAddress = common.Address{19: 0x0a}

// secretInG2 is the second point of the ceremony's monomial setup in G2, compressed.
const secretInG2 = "b5bfd7dd8cdeb128843bc287230af38926187075cbfbefa81009a2ce615ac53d2914e5870cb452d2afaaab24f3499f72" +
	"185cbfee53492714734429b7b38608e23926c911cceceac9a36851477ba4c60b087041de621000edc98edada20c1def2"

var verifyingKey = sync.OnceValue(func() (key kzg.VerifyingKey) {
	_, _, key.G1, key.G2[0] = bls.Generators()
	if _, err := key.G2[1].SetBytes(common.FromHex(secretInG2)); err != nil {
		panic(err) // it is part of the program
	}
	key.Lines[0], key.Lines[1] = bls.PrecomputeLines(key.G2[0]), bls.PrecomputeLines(key.G2[1])
	return key
})

func (p pointEvaluation) Run(input []byte) ([]byte, error) {
	switch {
	case provesEvaluation(input):
		output := make([]byte, 64)
		big.NewInt(params.BlobTxFieldElementsPerBlob).FillBytes(output[:32])
		fr.Modulus().FillBytes(output[32:])
		return output, nil
	case p.wording == gethsWording:
		return p.PrecompiledContract.Run(input)
	}
	return nil, errors.New("the KZG proof is false")
}

func provesEvaluation(input []byte) bool {
	if len(input) != 192 {
		return false
	}
	versionedHash, z, y, commitmentBytes, proofBytes := input[:32], input[32:64], input[64:96], input[96:144], input[144:]
	sum := sha256.Sum256(commitmentBytes)
	if sum[0] = 1; !bytes.Equal(sum[:], versionedHash) {
		return false
	}
	var (
		commitment kzg.Digest
		proof      kzg.OpeningProof
		point      fr.Element
	)
	_, commitmentErr := commitment.SetBytes(commitmentBytes) // which checks the subgroup
	_, proofErr := proof.H.SetBytes(proofBytes)
	return errors.Join(commitmentErr, proofErr, point.SetBytesCanonical(z), proof.ClaimedValue.SetBytesCanonical(y)) == nil &&
		kzg.Verify(&commitment, &proof, point, verifyingKey()) == nil
}
