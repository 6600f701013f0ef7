package holdings

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
)

const (
	// MaxSuspects bounds [Summary.Suspects].
	MaxSuspects = 8
	// MaxClaims bounds [SummaryRequest.Limit].
	MaxClaims = 1 << 16
	// maxFresh bounds the ranges of [Summary.Fresh].
	maxFresh = 128
)

// A SummaryRequest asks a peer what it holds.
type SummaryRequest struct {
	// Below leaves this block and later ones out of the tallies. Two holders
	// then agree even while a bridge is writing the newest blocks to them.
	Below uint64
	// Limit bounds the claims; zero means MaxClaims. A peer with more gives
	// those whose shards are nearest to Near.
	Limit int
	Near  item.Shard
	Grain item.Grain
	// Positions asks for [Claim.Positions].
	Positions bool
}

func (q SummaryRequest) limit() int { return cmp.Or(q.Limit, MaxClaims) }

// replySize bounds the reply.
func (q SummaryRequest) replySize() int {
	const header, claim = 128 + 20*maxFresh, 120
	return header + claim*q.limit() + 2*binary.MaxVarintLen32*q.maxRuns()
}

// maxRuns bounds the ranges in all the positions of a reply, and so the memory that it takes.
func (q SummaryRequest) maxRuns() int {
	if !q.Positions {
		return 0
	}
	return 1024 + q.limit()
}

// Select returns those of a peer's shards that the request asks about, in order.
func (q SummaryRequest) Select(shards []item.Shard) []item.Shard {
	if len(shards) > q.limit() {
		slices.SortFunc(shards, func(a, b item.Shard) int { return cmp.Compare(a^q.Near, b^q.Near) })
		shards = shards[:q.limit()]
	}
	slices.Sort(shards)
	return shards
}

// Append appends the request, with its type.
func (q SummaryRequest) Append(b []byte) []byte {
	b = binary.AppendUvarint(append(b, byte(TypeSummary)), q.Below)
	b = AppendBlocks(binary.AppendUvarint(binary.AppendUvarint(b, uint64(q.Limit)), uint64(q.Near)), nil)
	return appendFlaggedGrain(b, q.Grain, positionsFlag*flags(q.Positions))
}

// ParseSummaryRequest reads what [SummaryRequest.Append] wrote.
func ParseSummaryRequest(body []byte) (SummaryRequest, error) {
	r := wire.OpenRequest(body, TypeSummary)
	q := SummaryRequest{Below: r.Uvarint(), Limit: r.Int(MaxClaims), Near: readShard(r)}
	ReadBlocks(r, maxFresh) // unused
	grain, flags := readFlaggedGrain(r, q.Near)
	if q.Grain, q.Positions = grain, flags != 0; flags&^positionsFlag != 0 {
		r.Fail("unknown flag")
	}
	return q, r.Finish()
}

// A Claim is what a peer says that it has of one shard.
type Claim struct {
	Shard item.Shard
	// Surplus says that the peer does not answer for the shard: it will not
	// fetch what it lacks, and drops the rest when others have it.
	Surplus bool
	// Mirror says that it is surplus which the peer keeps current, for speed. It counts as no copy.
	Mirror   bool
	Contents Contents
	// Positions are those of Contents, if they were asked for and the peer is not filling.
	Positions Positions
}

// IsMirror reports whether the claim is of a mirror that has items.
func (c Claim) IsMirror() bool { return c.Mirror && c.Contents.Count() > 0 }

// A Summary is all that a peer claims.
type Summary struct {
	// LogSize is the number of blocks that the peer can prove.
	LogSize uint64
	// Fresh has the newest blocks, which bridges may still be placing.
	Fresh blockset.Set
	// Filling says that a [Backfill] is writing to it. That is for those who report what is missing.
	Filling bool
	// Newer says that it has items in these shards which the tallies leave out.
	Newer bool
	// Distrusts says that it does not count the asker's copies, so the asker should not pull from it.
	Distrusts bool
	// Spare is the size of the largest further shard that it would take.
	Spare int64
	// Suspects have lately failed its audits. That is a reason to audit them,
	// and no more.
	Suspects []transport.ID
	// Claims are in order of shard.
	Claims []Claim
}

// Claim returns the claim to a shard, if there is one.
func (s *Summary) Claim(shard item.Shard) (Claim, bool) {
	i, ok := sort.Find(len(s.Claims), func(i int) int { return cmp.Compare(shard, s.Claims[i].Shard) })
	if !ok {
		return Claim{}, false
	}
	return s.Claims[i], true
}

// Mirrors returns the claims of mirrors.
func (s *Summary) Mirrors() (mirrors []Claim) {
	for _, c := range s.Claims {
		if c.IsMirror() {
			mirrors = append(mirrors, c)
		}
	}
	return mirrors
}

// Audited returns the claims by which a peer's copies are judged. Mirrors could
// hide a loss of the rest, so they are left out unless they are all that it has.
func (s *Summary) Audited() []Claim {
	claims := slices.DeleteFunc(slices.Clone(s.Claims), Claim.IsMirror)
	if !slices.ContainsFunc(claims, func(c Claim) bool { return c.Contents.Count() > 0 }) {
		return slices.Clone(s.Claims)
	}
	return claims
}

// Same reports whether another summary, which may be nil, says the same of its peer's holdings.
func (s *Summary) Same(t *Summary) bool {
	return t != nil && s.Newer == t.Newer && s.Filling == t.Filling && s.Distrusts == t.Distrusts && s.Spare == t.Spare &&
		slices.Equal(s.Suspects, t.Suspects) && slices.EqualFunc(s.Claims, t.Claims, func(c, d Claim) bool { return c.Same(&d) })
}

// Same reports whether two claims say the same. It leaves out what the positions are, which the digests stand for.
func (c *Claim) Same(d *Claim) bool {
	return c.Shard == d.Shard && c.Surplus == d.Surplus && c.Mirror == d.Mirror && c.Contents == d.Contents && (c.Positions.runs() > 0) == (d.Positions.runs() > 0)
}

func (c Claim) flags(filling bool) byte {
	return flags(c.Surplus, filling, c.Mirror, false, c.Positions.runs() > 0, c.Contents.kindsSent() == EpochKind, c.Contents.kindsSent() > EpochKind)
}

// AddPositions completes the answer to a request, as far as a reply has room.
func (s *Summary) AddPositions(q SummaryRequest, of func(Claim) Positions) {
	room := q.maxRuns()
	for i, c := range s.Claims {
		if room == 0 || s.Filling {
			continue
		}
		if at := of(c); at.runs() <= room {
			s.Claims[i].Positions, room = at, room-at.runs()
		}
	}
}

// check refuses an answer that claims more than the chain has, or than its request allows.
func (s *Summary) check(q SummaryRequest, sharding item.Sharding) error {
	room := q.maxRuns()
	for _, c := range s.Claims {
		room -= c.Positions.runs()
		for k, kind := range Kinds {
			expected, listed := Expected(kind, sharding, c.Shard, q.Below)
			if room < 0 || listed && uint64(c.Contents[k].Count) > expected.Len() || !(blockset.Set{expected}).Covers(c.Positions[k]) {
				return fmt.Errorf("%w: a claim to items that do not exist", codec.ErrMalformed)
			}
		}
	}
	return nil
}

// Append appends the summary, as a reply.
func (s *Summary) Append(b []byte) []byte {
	b = append(binary.AppendUvarint(binary.AppendUvarint(b, s.LogSize), uint64(s.Spare)), flags(s.Newer, s.Distrusts))
	b = binary.AppendUvarint(b, uint64(len(s.Suspects)))
	for _, id := range s.Suspects {
		b = binary.BigEndian.AppendUint64(b, uint64(id))
	}
	b = binary.AppendUvarint(AppendBlocks(b, s.Fresh), uint64(len(s.Claims)))
	var next item.Shard
	for _, c := range s.Claims {
		b = append(binary.AppendUvarint(b, uint64(c.Shard-next)), c.flags(s.Filling))
		b = c.Contents.append(b)
		if c.Positions.runs() > 0 {
			b = c.Positions.append(b, c.Contents)
		}
		next = c.Shard + 1
	}
	return b
}

// ParseSummary reads what [Summary.Append] wrote, in a network with this sharding.
func ParseSummary(body []byte, sharding item.Sharding) (*Summary, error) {
	const minClaim = 4
	r := codec.NewReader(body)
	s := &Summary{LogSize: r.Uvarint(), Spare: readBytes(r)}
	readFlags(r, &s.Newer, &s.Distrusts)
	for range r.Int(MaxSuspects) {
		s.Suspects = append(s.Suspects, transport.ID(r.Uint64()))
	}
	s.Fresh = ReadBlocks(r, maxFresh)
	s.Claims = make([]Claim, r.Count(minClaim))
	var next item.Shard
	for i := range s.Claims {
		c := &s.Claims[i]
		if c.Shard = next + readShard(r); uint32(c.Shard) >= sharding.Count() {
			r.Fail("no such shard")
		}
		var filling, unused, positions, index, epochs bool
		if readFlags(r, &c.Surplus, &filling, &c.Mirror, &unused, &positions, &index, &epochs); c.Mirror && !c.Surplus {
			r.Fail("a mirror that is not surplus")
		}
		if unused {
			r.Fail("unknown flag")
		}
		c.Contents, s.Filling = readContents(r, index, epochs), s.Filling || filling
		if positions {
			c.Positions = readPositions(r, c.Contents)
		}
		next = c.Shard + 1
	}
	if err := r.Finish(); err != nil {
		return nil, err
	}
	return s, nil
}
