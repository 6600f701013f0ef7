// Package logsync keeps every peer's and bridge's copy of history current.
//
// A node whose log has grown tells a few others its size, and those that are
// behind pull from it and tell a few more. Sizes are not trusted: a log takes
// nothing that the attesters have not signed. docs/protocol/history.md
// specifies the requests.
package logsync

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
)

// The requests. Each is its type and two varints, of which the second is a
// count of hashes, or zero where there is none. TypeLink has a third.
const (
	// TypeNewest asks for the newest checkpoint, proved to an anchor of a size.
	TypeNewest wire.Type = 0x20
	// TypeTip asks for the newest checkpoint, and the header hashes from a size on if they are few.
	TypeTip wire.Type = 0x21
	// TypeEpochRoots asks for a run of epoch roots.
	TypeEpochRoots wire.Type = 0x22
	// TypeHeaderHashes asks for a run of header hashes.
	TypeHeaderHashes wire.Type = 0x23
	// TypeAnnounce says what size the caller's log has.
	TypeAnnounce wire.Type = 0x24
	// TypePartialEpoch asks for a checkpoint that ends inside an epoch, with more of that epoch's hashes than the count.
	TypePartialEpoch wire.Type = 0x25
	// TypeRecoveredHashes asks for the header hashes of an epoch that the peer's items show.
	TypeRecoveredHashes wire.Type = 0x26
	// TypeLink asks for the path from the node of a height over a block, up to a pin of a size.
	TypeLink wire.Type = 0x27
)

// Types lists the requests that a [Syncer] serves.
var Types = []wire.Type{TypeNewest, TypeTip, TypeEpochRoots, TypeHeaderHashes, TypeAnnounce, TypePartialEpoch, TypeRecoveredHashes, TypeLink}

// The first byte of a reply.
const (
	statusOK     = 0
	statusBehind = 1
)

const (
	// tipHashes is the most header hashes that come with a checkpoint.
	tipHashes = 16
	// maxHashes bounds one reply to 128 KB.
	maxHashes = 4096
	// maxCheckpoint is more than any checkpoint or proof of one takes.
	maxCheckpoint = 4096
	// usualCheckpoint is enough for most.
	usualCheckpoint = 1200
	// A pull stops asking for missing epochs once the node has lacked maxUnfilled, since nobody may have them.
	maxUnfilled = 4

	// A call may take [timeout], and long enough for its hashes at 16 KB/s.
	timeout        = 3 * time.Second
	timeoutPerHash = 2 * time.Millisecond
)

type request struct {
	kind   wire.Type
	number uint64
	count  int
	pin    uint64 // of TypeLink
}

func (q request) encode() []byte {
	b := binary.AppendUvarint(binary.AppendUvarint([]byte{byte(q.kind)}, q.number), uint64(q.count))
	if q.kind == TypeLink {
		b = binary.AppendUvarint(b, q.pin)
	}
	return b
}

// hashes returns the most that the reply has in a list.
func (q request) hashes() int {
	switch q.kind {
	case TypePartialEpoch, TypeRecoveredHashes:
		return history.EpochSize
	case TypeLink:
		return 0
	}
	return q.count
}

func decodeRequest(body []byte) (request, error) {
	r := codec.NewReader(body)
	q := request{kind: wire.Type(r.Byte()), number: uint64(r.Int(math.MaxInt)), count: r.Int(maxHashes)}
	if q.kind == TypeLink {
		q.pin = r.Uvarint()
	}
	return q, r.Finish()
}

// call returns a reader of what follows the status in a peer's reply.
func (q request) call(ctx context.Context, c routing.Caller, to transport.Contact, expect, limit int) (*codec.Reader, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout+time.Duration(q.hashes())*timeoutPerHash)
	defer cancel()
	reply, err := c.Do(ctx, to, transport.Ask{Body: q.encode(), Expect: expect, Limit: limit})
	if err != nil {
		return nil, err
	}
	r := codec.NewReader(reply.Body)
	switch status := r.Byte(); {
	case r.Err() == nil && status == statusOK:
		return r, nil
	case r.Len() == 0 && status == statusBehind:
		return nil, history.ErrBehind
	}
	return nil, fmt.Errorf("%w: a reply with no known status", history.ErrInvalid)
}

// Newest asks one peer for its newest checkpoint, and returns the anchor moved
// there. After an error it returns a: [history.ErrBehind] if the peer knows
// less, or one of those of [history.Anchor.Advance] or of the call.
func Newest(ctx context.Context, c routing.Caller, to transport.Contact, a history.Anchor) (history.Anchor, error) {
	r, err := request{kind: TypeNewest, number: a.Size()}.call(ctx, c, to, 2*usualCheckpoint, maxCheckpoint)
	if err != nil {
		return a, err
	}
	return a.Advance(r.Rest())
}

// Link asks one peer for the link that a proof lacks, and returns the header that the two prove. Its
// error is [history.ErrBehind] if the peer has none, or one of [history.Unlinked.VerifyLink] or of the call.
func Link(ctx context.Context, c routing.Caller, to transport.Contact, short *history.Unlinked) (history.Proven, error) {
	gap := short.Gap()
	r, err := request{TypeLink, gap.Block, gap.Height, gap.Pin}.call(ctx, c, to, usualCheckpoint, maxCheckpoint)
	if err != nil {
		return history.Proven{}, err
	}
	return short.VerifyLink(r.Rest())
}

// HasCheckpoint returns nil if a peer claims a checkpoint of any size, and [history.ErrBehind] if it has none.
func HasCheckpoint(ctx context.Context, c routing.Caller, to transport.Contact) error {
	_, err := request{kind: TypeNewest}.call(ctx, c, to, 2*usualCheckpoint, maxCheckpoint)
	return err
}

// Announce tells a peer that the caller has a log of some size to pull from.
func Announce(ctx context.Context, c routing.Caller, to transport.Contact, size uint64) error {
	_, err := request{kind: TypeAnnounce, number: size}.call(ctx, c, to, 0, 1)
	return err
}

// Pull advances a log to what another node has. It also asks that node for the
// epochs that the log has missed the end of, since it may be the only one that
// has them; if it does not, the log goes on listing them as missing.
func Pull(ctx context.Context, c routing.Caller, from transport.Contact, log *history.Log) error {
	if err := log.Follow(ctx, &remote{caller: c, peer: from, have: log.Size()}); err != nil {
		return err
	}
	fillMissing(ctx, c, from, log)
	return nil
}

func fillMissing(ctx context.Context, c routing.Caller, from transport.Contact, log *history.Log) {
	missing, lacked := log.Missing(), 0
	for _, i := range rand.Perm(len(missing)) {
		err := Fill(ctx, c, from, log, missing[i])
		if errors.Is(err, history.ErrBehind) {
			lacked++
		} else if err != nil {
			return
		}
		if lacked == maxUnfilled {
			return
		}
	}
}

// Fill has a log take the header hashes of an epoch from another node, or else
// a longer partial epoch of it than its own. [history.ErrBehind] means that the node has neither.
func Fill(ctx context.Context, c routing.Caller, from transport.Contact, log *history.Log, epoch uint64) error {
	err := log.Fill(ctx, &remote{caller: c, peer: from}, epoch)
	if !errors.Is(err, history.ErrBehind) {
		return err
	}
	r, unsent := request{kind: TypePartialEpoch, number: epoch, count: log.PartialEpochLength(epoch)}.call(ctx, c, from, 0, maxCheckpoint+32*history.EpochSize)
	if unsent != nil {
		return err // a node that does not know the request has not lied
	}
	return log.Adopt(epoch, r.Rest())
}

// A remote is another node's log as a feed, for one pull.
type remote struct {
	caller routing.Caller
	peer   transport.Contact
	have   uint64     // the size of the log that pulls
	tip    [][32]byte // the header hashes from there on that came with the checkpoint
}

func (f *remote) Checkpoint(ctx context.Context) ([]byte, error) {
	r, err := request{kind: TypeTip, number: f.have}.call(ctx, f.caller, f.peer, usualCheckpoint, maxCheckpoint)
	if err != nil {
		return nil, err
	}
	checkpoint := r.Bytes()
	f.tip = history.ReadHashes(r)
	return checkpoint, finish(r)
}

func (f *remote) EpochRoots(ctx context.Context, first uint64, count int) ([][32]byte, error) {
	return f.hashes(ctx, TypeEpochRoots, first, count)
}

func (f *remote) HeaderHashes(ctx context.Context, first uint64, count int) ([][32]byte, error) {
	if first >= f.have && first+uint64(count) <= f.have+uint64(len(f.tip)) {
		return f.tip[first-f.have:][:count], nil
	}
	return f.hashes(ctx, TypeHeaderHashes, first, count)
}

func (f *remote) hashes(ctx context.Context, kind wire.Type, first uint64, count int) ([][32]byte, error) {
	var all [][32]byte
	for len(all) < count {
		q := request{kind: kind, number: first + uint64(len(all)), count: min(count-len(all), maxHashes)}
		r, err := q.call(ctx, f.caller, f.peer, 0, 1+32*q.count)
		if err != nil {
			return nil, err
		}
		for range q.count {
			all = append(all, r.Hash())
		}
		if err := finish(r); err != nil {
			return nil, err
		}
	}
	return all, nil
}

func finish(r *codec.Reader) error {
	if err := r.Finish(); err != nil {
		return fmt.Errorf("%w: %w", history.ErrInvalid, err)
	}
	return nil
}
