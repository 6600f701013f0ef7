package lookup_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/larchain/tracewell/internal/lab/indexsim"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/bundle"
	"github.com/larchain/tracewell/internal/larchain/chainindex"
	"github.com/larchain/tracewell/internal/larchain/lookup"
	"github.com/larchain/tracewell/internal/larchain/vm"
	"github.com/larchain/tracewell/internal/proof/index"
	"github.com/larchain/tracewell/internal/proof/item"
)

const anyRole = chainindex.Touched | chainindex.Emitter | chainindex.Topic

// scan lists a subject's transactions from every block in a range.
func (a *archive) scan(subject chainindex.Subject, roles index.Roles, r lookup.Range) (places []index.Place) {
	for _, x := range slices.Concat(a.executions[r.First : r.Last+1]...) {
		var has index.Roles
		if slices.ContainsFunc(x.Accounts, func(a vm.AccountAccess) bool { return chainindex.SubjectOf(a.Address) == subject }) {
			has |= chainindex.Touched
		}
		for _, log := range x.Receipt.Logs {
			if chainindex.SubjectOf(log.Address) == subject {
				has |= chainindex.Emitter
			}
			if slices.Contains(log.Topics, larchain.Hash(subject)) {
				has |= chainindex.Topic
			}
		}
		if has&roles != 0 {
			places = append(places, index.Place{Block: x.Number, Tx: x.Index, Roles: has})
		}
	}
	return places
}

// compareHistory lists a subject's transactions through the index, so many at a time.
func (a *archive) compareHistory(c lookup.Client, subject chainindex.Subject, roles index.Roles, r lookup.Range, limit int) error {
	var got []index.Place
	for left := r; left.First <= r.Last; {
		candidates, through, err := c.Candidates(context.Background(), subject.Term(), roles, left, limit)
		if err != nil {
			return err
		}
		matches, err := c.Confirm(context.Background(), subject, roles, candidates)
		if err != nil {
			return err
		}
		for _, m := range matches {
			got = append(got, index.Place{Block: m.Number, Tx: m.Index, Roles: m.Roles})
		}
		left.First = through + 1
	}
	if want := a.scan(subject, roles, r); !slices.Equal(got, want) {
		return fmt.Errorf("%x as %b in %+v: %d transactions, not %d: %w", subject, roles, r, len(got), len(want), errWrong)
	}
	return nil
}

func (a *archive) whole() lookup.Range { return lookup.Range{Last: a.Size() - 1, Size: a.Size()} }

func TestHistoriesEqualAScanOfEveryBlock(t *testing.T) {
	for name, a := range chains() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			subjects := []chainindex.Subject{chainindex.SubjectOf(twins[0]), chainindex.SubjectOf(twins[1]), chainindex.SubjectOf(untouched), {}}
			random, all := rand.New(rand.NewPCG(7, 0)), slices.Concat(a.executions...)
			for len(subjects) < 60 {
				x := pick(random, all)
				if subjects = append(subjects, chainindex.SubjectOf(pick(random, x.Accounts).Address)); len(x.Receipt.Logs) > 0 {
					subjects = append(subjects, chainindex.Subject(pick(random, pick(random, x.Receipt.Logs).Topics)))
				}
			}
			for i, subject := range subjects {
				r, roles := a.whole(), anyRole
				if i >= 8 {
					r.First, roles = random.Uint64N(r.Size), index.Roles(1+random.IntN(int(anyRole)))
					r.Last = min(r.First+random.Uint64N(1<<random.IntN(12)), r.Last)
					r.Size = r.Last + 1 + random.Uint64N(r.Size-r.Last)
				}
				n := &indexsim.Network{Chain: a.Chain, Lie: indexsim.Liars(uint64(i), 0.2)}
				if err := a.compareHistory(n.Client(), subject, roles, r, []int{1000, 30}[i%2]); err != nil {
					t.Fatal(err)
				}
				if _, _, wronged := n.Verdicts(); wronged > 0 {
					t.Fatal("an honest holder was blamed")
				}
			}
		})
	}
}

func TestHashesAreFoundOrProvedAbsent(t *testing.T) {
	a, random := ledgerChain(), rand.New(rand.NewPCG(8, 0))
	all := slices.Concat(a.executions...)
	for i := range 40 {
		x := pick(random, all)
		hash, want := x.Tx.Hash(), bundle.Location{Block: x.Number, Index: x.Index}
		if i%4 == 0 {
			want = bundle.Location{Block: uint64(i) * 55, WholeBlock: true}
			hash = a.heads[want.Block].Header.Hash()
		}
		c := (&indexsim.Network{Chain: a.Chain, Lie: indexsim.Liars(uint64(i), 0.2)}).Client()
		if got, found, err := c.Find(t.Context(), hash, a.Size()); got != want || !found || err != nil {
			t.Fatalf("Find = %v, %v, %v, want %v", got, found, err, want)
		}
		if _, found, err := c.Find(t.Context(), hash, want.Block); want.Block > 0 && (found || err != nil) {
			t.Fatalf("before its block: %v, %v", found, err)
		}
		for _, changed := range []int{0, 31} { // the second has the same term
			hash[changed] ^= 1
			if _, found, err := c.Find(t.Context(), hash, a.Size()); found || err != nil {
				t.Fatalf("an absent hash: %v, %v", found, err)
			}
			hash[changed] ^= 1
		}
	}
}

func TestEveryChangedByteOfARowIsBlamed(t *testing.T) {
	a := ledgerChain()
	x := a.executions[2100][0]
	synctest.Test(t, func(t *testing.T) {
		tried := 0
		eachChangedByte(t, a, func(n *indexsim.Network) {
			// 2,113 blocks have one table of each of three levels.
			if at, found, err := n.Client().Find(t.Context(), x.Tx.Hash(), 2113); !found || err != nil || at.Block != x.Number {
				t.Fatalf("Find = %v, %v, %v", at, found, err)
			}
		}, func(q chainindex.Question, _, _ []byte, caught bool) {
			if tried++; !caught {
				t.Errorf("a changed answer to %+v was not blamed", q)
			}
		})
		if tried < 1500 {
			t.Errorf("only %d bytes were tried", tried)
		}
	})
}

func TestWhatCannotBeHadIsNeverLeftOut(t *testing.T) {
	a := ledgerChain()
	x := a.executions[2100][0]
	subject := chainindex.SubjectOf(x.Tx.From)
	above := lostPages(func(id index.PageID) bool { return id.First() <= x.Number && x.Number <= id.Last() })
	for name, c := range map[string]struct {
		lost func(item.Key) bool
		want error
	}{
		"every table over the block": {above, nil},
		"those and its bundle":       {func(key item.Key) bool { return above(key) || key == item.BundleKey(x.Number) }, lookup.ErrUnavailable},
		"its bundle":                 {func(key item.Key) bool { return key == item.BundleKey(x.Number) }, lookup.ErrUnavailable},
		"every page":                 {lostPages(func(index.PageID) bool { return true }), lookup.ErrUnavailable},
	} {
		client := (&indexsim.Network{Chain: a.Chain, Lost: c.lost}).Client()
		if err := a.compareHistory(client, subject, anyRole, a.whole(), 1000); !errors.Is(err, c.want) {
			t.Errorf("a history without %s: %v", name, err)
		}
		if _, found, err := client.Find(t.Context(), x.Tx.Hash(), a.Size()); !errors.Is(err, c.want) || found != (c.want == nil) {
			t.Errorf("a hash without %s: %v, %v", name, found, err)
		}
	}
}

// The same attesters have signed two chains, which part after block 0. The first holder of each question gives the other chain's answers.
func TestRowsOfAnotherSignedChainHideNothingAndAccuseNobody(t *testing.T) {
	own, other := newWorld(), newWorld()
	tx := own.set(larchain.Hash{1}, larchain.Hash{2}, untouched)
	own.mine(tx)
	for other.mine(); own.Size() < 70; other.mine() {
		own.mine()
	}
	n := &indexsim.Network{Chain: own.Chain, Lie: func(q chainindex.Question, attempt int, honest item.Part) item.Part {
		if attempt > 0 || q.Key().Kind != item.Page {
			return honest
		}
		return must((&indexsim.Network{Chain: other.Chain}).Holder().Answer(q))
	}}
	if _, found, err := n.Client().Find(t.Context(), tx.Hash(), own.Size()); !found {
		t.Errorf("a transaction of the chain was not found: %v", err)
	}
	own.read(t, n, 69, larchain.SlotKey(store, larchain.Hash{1}))
}
