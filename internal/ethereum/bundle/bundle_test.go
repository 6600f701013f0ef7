package bundle_test

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/ethereum"
	"github.com/larchain/tracewell/internal/ethereum/bundle"
	. "github.com/larchain/tracewell/internal/ethereum/ethereumtest" //nolint:revive // its words are these tests'
	"github.com/larchain/tracewell/internal/ethereum/witness"
	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/proof/history/historytest"
	"github.com/larchain/tracewell/internal/proof/item"
)

var tour = sync.OnceValue(NewTour)

func verify(n *Node, number uint64, parts []item.Part) error {
	_, err := item.Verify(bundle.ForHolder(n.Rules), item.BundleKey(number), n.Proven(number), parts)
	return err
}

// open returns a check that has passed some of a block's parts.
func open(v bundle.Verifier, n *Node, number uint64, parts int) item.Check {
	it := n.Blocks[number].Bundle
	check := Must(v.Open(it.Key, n.Proven(number), it.Parts[0]))
	for _, part := range it.Parts[1:parts] {
		Must(0, check.Feed(part))
	}
	return check
}

func TestEveryForksBlocksVerifyAndLink(t *testing.T) {
	n, holder := tour(), bundle.ForHolder(tour().Rules)
	forks := map[ethereum.ForkHash]bool{}
	for i, b := range n.Blocks[1:] {
		number, head := uint64(i+1), b.Bundle.Parts[0].Data
		Must(0, verify(n, number, b.Bundle.Parts))
		attested := Must(bundle.Attest(t.Context(), n.Rules, n.Proven(number), Stream(b.Whole))).Head()
		if before := n.Blocks[i].Leaf; attested.Seal.Parent != before || holder.ParentHash(number, head) != before {
			t.Errorf("block %d does not follow the leaf before", number)
		}
		forks[b.Seal.Fork] = true

		locators := holder.Locators(open(holder, n, number, 1))
		if len(locators) != len(b.Bundle.Parts)-1 {
			t.Fatalf("block %d has %d locators and %d parts", number, len(locators), len(b.Bundle.Parts))
		}
		for j, l := range locators {
			at := Must(bundle.Located(Must(holder.Open(l.Key, n.Proven(number), l.Parts[0]))))
			after, needed := holder.PartsAfter(number, l.Parts[0].Data), holder.PartsFor(l.Key, number, head)
			if at != (chain.Position{Block: number, Index: j - 1}) || j > 0 && (after != j+1 || needed != j+1) || j == 0 && (after != item.MaxParts || needed != 0) {
				t.Errorf("locator %d of block %d gives %v, and %d or %d parts", j, number, at, after, needed)
			}
		}
	}
	if len(forks) != 9 {
		t.Errorf("the tour has %d sets of rules", len(forks))
	}
}

func flipped(p item.Part, at int, bits byte) item.Part {
	p.Data = bytes.Clone(p.Data)
	p.Data[at] ^= bits
	return p
}

func TestEveryChangedByteIsRefused(t *testing.T) {
	longtest.Skip(t)
	n := NewNode(Genesis(true))
	defer n.Close()
	n.Mine(func(Miner) {})
	n.Mine(func(Miner) {})
	n.Mine(func(m Miner) {
		m.Send(&Store, 100_000, Words(1, 0))
		m.Send(nil, 100_000, program.New().Push(0).Op(vm.BLOCKHASH).Bytes())
	})
	b, holder := n.Blocks[3].Bundle, bundle.ForHolder(n.Rules)
	for _, it := range append(holder.Locators(open(holder, n, 3, 1)), b) {
		refuse := func(i int, wrong item.Part) {
			parts := slices.Clone(it.Parts)
			parts[i] = wrong
			if _, err := item.Verify(holder, it.Key, n.Proven(3), parts); !errors.Is(err, item.ErrInvalid) || errors.Is(err, item.ErrUnsupported) {
				t.Fatalf("%v, part %d as %x, gives %v", it.Key, i, wrong.Data, err)
			}
		}
		for i, part := range it.Parts {
			for at := range part.Data {
				refuse(i, flipped(part, at, 1<<(at%8)))
			}
			refuse(i, item.Part{Data: part.Data[:len(part.Data)-1], Blobs: part.Blobs})
			refuse(i, item.Part{Data: append(slices.Clone(part.Data), 0xc0), Blobs: part.Blobs})
			refuse(i, item.Part{Data: part.Data, Blobs: append(slices.Clone(part.Blobs), item.NewBlob([]byte{1}))})
			for j, blob := range part.Blobs {
				blobs := slices.Clone(part.Blobs)
				blobs[j] = item.NewBlob(flipped(item.Part{Data: blob.Bytes()}, 0, 1).Data)
				refuse(i, item.Part{Data: part.Data, Blobs: blobs})
			}
		}
	}
}

// geth reads zeros for what it cannot find. The tour drops the words that it reads with BLOCKHASH, BALANCE and
// SLOAD, so without those the receipt and the state root would be right, and only the trace wrong.
func TestAPartThatLacksAReadOrHasASpareOneIsRefused(t *testing.T) {
	longtest.Skip(t)
	n, spare := tour(), Must(rlp.EncodeToBytes([][]byte{make([]byte, 40)}))
	for _, number := range []uint64{1, Osaka, Amsterdam} {
		for _, v := range []bundle.Verifier{bundle.ForHolder(n.Rules), {Rules: n.Rules}} {
			check := open(v, n, number, 1)
			for i, part := range n.Blocks[number].Bundle.Parts[1:] {
				refuse := func(what string, change func(witness.Set)) {
					set := Must(witness.Decode(part))
					change(set)
					if err := check.Feed(set.Encode()); !errors.Is(err, item.ErrInvalid) {
						t.Fatalf("block %d, part %d, %s, gives %v", number, i+1, what, err)
					}
				}
				set := Must(witness.Decode(part))
				for _, hash := range slices.Concat(slices.Collect(maps.Keys(set.Nodes)), slices.Collect(maps.Keys(set.Code))) {
					refuse("without "+hash.String(), func(s witness.Set) { delete(s.Nodes, hash); delete(s.Code, hash) })
				}
				refuse("with a spare node", func(s witness.Set) { s.Nodes[crypto.Keccak256Hash(spare)] = spare })
				refuse("with spare code", func(s witness.Set) { s.Code[common.Hash{}] = spare })
				Must(0, check.Feed(part)) // another sender's
			}
			if err := check.Feed(item.Part{Data: []byte{0}}); !errors.Is(err, item.ErrInvalid) {
				t.Errorf("a part after the last gives %v", err)
			}
		}
	}
}

func TestARootFileThatLacksAForkBlamesNoHonestPeer(t *testing.T) {
	n := tour()
	config := *n.Rules.Config
	config.AmsterdamTime = nil
	old := bundle.ForHolder(Must(ethereum.NewRules(&config, n.Rules.Genesis())))
	Must(item.Verify(old, item.BundleKey(Osaka), n.Proven(Osaka), n.Blocks[Osaka].Bundle.Parts))

	b := n.Blocks[Amsterdam].Bundle
	if _, err := old.Open(b.Key, n.Proven(Amsterdam), b.Parts[0]); !errors.Is(err, item.ErrUnsupported) || errors.Is(err, item.ErrInvalid) {
		t.Errorf("a block of the new fork gives %v", err)
	}
	for _, l := range old.Locators(open(bundle.ForHolder(n.Rules), n, Amsterdam, 1)) {
		Must(old.Open(l.Key, n.Proven(Amsterdam), l.Parts[0]))
	}
	if _, err := old.Open(item.BundleKey(Osaka), n.Proven(Osaka), flipped(n.Blocks[Osaka].Bundle.Parts[0], 0, 1)); !errors.Is(err, item.ErrInvalid) {
		t.Errorf("a liar that names another fork gets %v", err)
	}
	otherChain := historytest.Unsigned(n.Rules.ChainID()+1, Osaka, n.Blocks[Osaka].Leaf)
	if got := item.ReadableBelow(old); got != Amsterdam {
		t.Errorf("it takes the blocks below %d for readable", got)
	}
	if _, err := old.Open(item.BundleKey(Osaka), otherChain, n.Blocks[Osaka].Bundle.Parts[0]); !errors.Is(err, item.ErrUnsupported) {
		t.Errorf("rules of another chain ID than is signed give %v", err)
	}
}

func TestAHaltEndsAReplayAndBlamesNobody(t *testing.T) {
	longtest.Skip(t)
	n := NewNode(Genesis(true))
	defer n.Close()
	n.Mine(func(m Miner) { m.Send(nil, 5_000_000, program.New().Op(vm.JUMPDEST).Jump(0).Bytes()) })
	for _, haltAt := range []int{3, 50} { // in the run that finds the reads, and in the block's
		asked := 0
		check := open(bundle.Verifier{Rules: n.Rules, Options: chain.Options{Halt: func() error {
			if asked++; asked >= haltAt && asked < 1000 {
				return context.Canceled
			}
			return nil
		}}}, n, 1, 1)
		part := n.Blocks[1].Bundle.Parts[1]
		if err := check.Feed(part); !errors.Is(err, context.Canceled) || errors.Is(err, item.ErrInvalid) || asked > haltAt+3 {
			t.Errorf("halted at %d, it was asked %d times, and gives %v", haltAt, asked, err)
		}
		asked = 1000
		Must(0, check.Feed(part))
	}
}

func FuzzABundleHasOneEncoding(f *testing.F) {
	n, holder := tour(), bundle.ForHolder(tour().Rules)
	items := slices.Concat(holder.Locators(open(holder, n, Prague, 1))[:3], []item.Item{n.Blocks[Prague].Bundle})
	for i, it := range items {
		for j, part := range it.Parts {
			f.Add(uint8(i), uint8(j), part.Data)
		}
	}
	f.Fuzz(func(t *testing.T, i, j uint8, data []byte) {
		it := items[int(i)%len(items)]
		parts, at := slices.Clone(it.Parts), int(j)%len(it.Parts)
		parts[at].Data = data
		_, err := item.Verify(holder, it.Key, n.Proven(Prague), parts)
		if same := bytes.Equal(data, it.Parts[at].Data); same && err != nil || !same && !errors.Is(err, item.ErrInvalid) {
			t.Errorf("%v, part %d, gives %v", it.Key, at, err)
		}
		// Holders read these from their disks, unchecked.
		holder.PartsFor(items[1].Key, Prague, data)
		holder.PartsAfter(Prague, data)
		holder.ParentHash(Prague, data)
	})
}
