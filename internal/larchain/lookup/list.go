package lookup

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/bundle"
	"github.com/larchain/tracewell/internal/larchain/chainindex"
	"github.com/larchain/tracewell/internal/larchain/vm"
	"github.com/larchain/tracewell/internal/proof/index"
)

// A Range is the blocks First to Last of a chain that has Size final blocks.
type Range struct{ First, Last, Size uint64 }

// A Candidate is a transaction in which a term occurs. Its subject may be another with the same term.
type Candidate struct {
	index.Place
	// WholeBlock is set if the index names no transaction, so that any or none of the block's may match.
	WholeBlock bool
}

// A lead is a candidate, or else a table that is yet to be asked, whose first block is the candidate's.
type lead struct {
	Candidate
	table *index.Table
}

func leadTo(t index.Table) lead { return lead{Candidate{Place: index.Place{Block: t.First()}}, &t} }

// Candidates returns, oldest first, every transaction from r.First through some block in which a term has any of
// the roles. That block is r.Last, unless there are over about limit of them. Completeness rests on the attesters.
func (c Client) Candidates(ctx context.Context, term index.Term, roles index.Roles, r Range, limit int) (found []Candidate, through uint64, err error) {
	if r.First > r.Last || r.Last >= r.Size || r.Size > index.MaxBlocks {
		return nil, 0, fmt.Errorf("blocks %d to %d are not a range of the %d final ones", r.First, r.Last, r.Size)
	}
	var leads []lead
	for _, t := range index.Cover(r.First, r.Last, r.Size) {
		leads = append(leads, leadTo(t))
	}
	for s := c.search(); slices.ContainsFunc(leads, func(l lead) bool { return l.table != nil }); {
		if leads, err = s.follow(ctx, leads, term, roles); err != nil {
			return nil, 0, err
		}
		leads = slices.DeleteFunc(leads, func(l lead) bool {
			return l.Block > r.Last || l.table == nil && l.Block < r.First || l.table != nil && l.table.Last() < r.First
		})
		// The list ends between two blocks, after the first.
		for i := max(limit, 1); i < len(leads); i++ {
			if leads[i].Block > leads[i-1].Block {
				leads, r.Last = leads[:i], leads[i].Block-1
			}
		}
	}
	for _, l := range leads {
		found = append(found, l.Candidate)
	}
	return found, r.Last, nil
}

// follow replaces each table among the leads by what its row names, in one round trip.
func (s *search) follow(ctx context.Context, leads []lead, term index.Term, roles index.Roles) (next []lead, err error) {
	var tables []index.Table
	for _, l := range leads {
		if l.table != nil {
			tables = append(tables, *l.table)
		}
	}
	columns, err := each(ctx, index.Columns(tables, term), func(ctx context.Context, c index.Column) (map[index.Table]*index.Row, error) {
		return s.rows(ctx, c, new([]Holder), everyRow)
	})
	if err != nil {
		return nil, err
	}
	rows := map[index.Table]*index.Row{}
	for _, column := range columns {
		maps.Copy(rows, column)
	}
	for _, l := range leads {
		if l.table == nil {
			next = append(next, l)
			continue
		}
		t, places, children := *l.table, []index.Place(nil), ^uint64(0)
		if row := rows[t]; row != nil {
			places, children = row.Find(roles)
		} else if err := s.lack(t); err != nil {
			return nil, err
		}
		for _, p := range places {
			next = append(next, lead{Candidate: Candidate{Place: p}})
		}
		for i := range t.Level.Children() {
			switch {
			case children>>i&1 == 0:
			case t.Level == 0:
				next = append(next, lead{Candidate: Candidate{l.Place, true}})
			default:
				next = append(next, leadTo(t.Child(i)))
			}
		}
	}
	return next, nil
}

// A Match is a transaction that names a subject, as its replay shows.
type Match struct {
	*vm.Execution
	Hash  larchain.Hash
	Roles index.Roles
}

// Confirm replays candidates, which must be in order, and returns the transactions in which a subject has any of the roles.
func (c Client) Confirm(ctx context.Context, subject chainindex.Subject, roles index.Roles, candidates []Candidate) ([]Match, error) {
	matches, err := each(ctx, lastOfEachBlock(candidates), func(ctx context.Context, last Candidate) (matches []Match, err error) {
		count := last.Tx + 1
		if last.WholeBlock {
			count = larchain.MaxTransactions
		}
		block, _, err := c.Network.Block(ctx, last.Block, count)
		if err != nil {
			return nil, unavailable(err)
		}
		for i, x := range block.Executions() {
			if has := subject.RolesIn(x); has&roles != 0 {
				matches = append(matches, Match{x, block.TxHashes()[i], has})
			}
		}
		return matches, nil
	})
	if err != nil {
		return nil, err
	}
	return slices.Concat(matches...), nil
}

func lastOfEachBlock(candidates []Candidate) (last []Candidate) {
	for i, c := range candidates {
		if i == len(candidates)-1 || candidates[i+1].Block != c.Block {
			last = append(last, c)
		}
	}
	return last
}

// Find returns the place of a transaction's or a block's hash, proved by that block's header.
// If it reports false with no error, the attesters have signed that none of the first size blocks has the hash.
func (c Client) Find(ctx context.Context, hash larchain.Hash, size uint64) (bundle.Location, bool, error) {
	for r := (Range{0, size - 1, size}); r.First < size; {
		candidates, through, err := c.Candidates(ctx, index.TermOf(hash), chainindex.Hash, r, maxParallel)
		if err != nil {
			return bundle.Location{}, false, err
		}
		heads, err := each(ctx, lastOfEachBlock(candidates), func(ctx context.Context, at Candidate) (bundle.Block, error) {
			head, _, err := c.Network.Block(ctx, at.Block, 0)
			return head, err
		})
		if err != nil {
			return bundle.Location{}, false, unavailable(err)
		}
		for _, head := range heads {
			if i, whole := slices.Index(head.TxHashes(), hash), head.Header().Hash() == hash; i >= 0 || whole {
				return bundle.Location{Block: head.Header().Number, Index: max(i, 0), WholeBlock: whole}, true, nil
			}
		}
		r.First = through + 1
	}
	return bundle.Location{}, false, nil
}
