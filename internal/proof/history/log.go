package history

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
)

// A Log is the history that a peer or bridge keeps: the newest checkpoint, all
// epoch roots, the recent header hashes, and those of every epoch that it has
// seen open, which complete the short stubs of that time. Of an epoch whose end it
// has missed it keeps a [partialEpoch]. It starts empty, and holds only what it has
// verified. It is safe for concurrent use.
type Log struct {
	pin    Anchor
	files  Files
	holder Holder // may be nil
	state  atomic.Pointer[state]
	shelf  shelf
	fault  atomic.Pointer[error]
	// foreign is set for good once the log is found to be of another history than the pin.
	foreign atomic.Bool

	advancing sync.Mutex // held to replace state; never during input or output

	syncing  chan struct{} // a lock, held while changing files; it guards what follows
	saved    *state        // what the tip's file holds, or nil if that is not known
	stranded bool          // there may be such a file, and the log has not taken it up
	unread   bool          // a file has yet to be read
	scrubbed uint64        // the epoch that [Log.Scrub] has come to
}

// A state is one verified checkpoint with its view. It never changes.
type state struct {
	anchor Anchor
	view
	replaced chan struct{} // closed when there is a later state
}

// NewLog returns an empty log that lives in memory.
func NewLog(root *Root) *Log { return OpenLog(root, &memoryFiles{files: map[string][]byte{}}) }

// Anchor returns the newest checkpoint, which is the pin while the log is empty.
func (l *Log) Anchor() Anchor { return l.state.Load().anchor }

// Size returns the number of blocks that the log can prove. It is 0 while the
// log is empty, and then the size of its anchor.
func (l *Log) Size() uint64 { return l.state.Load().size() }

// Pinned reports whether the log has reached the root file's pin.
func (l *Log) Pinned() bool { return l.Size() >= l.pin.Size() }

// PinEpoch returns the epoch of the pin's last block.
func (l *Log) PinEpoch() uint64 { return (l.pin.Size() - 1) / EpochSize }

// Grown returns a channel that is closed once the log is larger than it is now.
func (l *Log) Grown() <-chan struct{} { return l.state.Load().replaced }

// Pull advances the log to the feed's checkpoint. A feed with nothing new
// changes nothing, and one that has not reached the pin gives [ErrBehind].
// Calls may overlap, so a slow feed holds up no other.
func (l *Log) Pull(ctx context.Context, feed Feed) error {
	c, err := l.target(ctx, feed)
	if err != nil {
		return err
	}
	if c.size < l.pin.Size() {
		return fmt.Errorf("%w: its checkpoint has %d blocks, and the root file pins %d", ErrBehind, c.size, l.pin.Size())
	}
	return l.advance(ctx, feed, c)
}

// Follow is [Log.Pull], but it also goes to a checkpoint below the pin. The peers
// that are left may all be older than the root file, and must still copy their items.
func (l *Log) Follow(ctx context.Context, feed Feed) error {
	c, err := l.target(ctx, feed)
	if err != nil {
		return err
	}
	return l.advance(ctx, feed, c)
}

// target returns the checkpoint that a feed may lead the log to.
func (l *Log) target(ctx context.Context, feed Feed) (*checkpoint, error) {
	if len(l.pin.policy.attesters) == 0 {
		return l.pin.cp, nil
	}
	signed, err := feed.Checkpoint(ctx)
	if err != nil {
		return nil, err
	}
	newest := l.pin
	if l.Pinned() {
		newest = l.Anchor()
	}
	o, err := newest.open(signed, formCheckpoint, 0)
	if err != nil {
		return nil, err
	}
	return o.checkpoint, nil
}

// advance moves the log to an accepted checkpoint, unless it is past that.
func (l *Log) advance(ctx context.Context, feed Feed, c *checkpoint) error {
	for {
		old := l.state.Load()
		if c.size <= old.size() {
			return c.agrees(old.lookup)
		}
		v, err := old.extend(ctx, feed, c)
		if errors.Is(err, ErrInvalid) && old.size() > 0 {
			// A forgery and a fork look alike on top of our own hashes.
			v, err = new(view).extend(ctx, feed, c)
		}
		if err == nil {
			err = l.pin.cp.agrees(v.lookup)
		}
		if err == nil {
			err = old.anchor.cp.agrees(v.lookup)
			// The log could not be compared with the pin until now.
			if err != nil && old.size() < l.pin.Size() && c.size >= l.pin.Size() {
				l.foreign.Store(true)
			}
		}
		if err != nil {
			return err
		} else if l.replace(old, c, v) {
			l.wantPinEpoch(old)
			return nil
		}
	}
}

// wantPinEpoch lists the pin's epoch as missing, if the log has just skipped its end. Those hashes link
// the pin to every later one, and holders and evidence from the pin's time need them once it is renewed.
func (l *Log) wantPinEpoch(old *state) {
	if s, index := l.state.Load(), l.PinEpoch(); old.roots.leaves <= index && index < s.roots.leaves && l.pin.Size()%EpochSize != 0 {
		if _, kept := l.epoch(s, index); !kept {
			l.shelf.miss(index)
		}
	}
}

// replace installs a new state, unless another call has replaced old.
// What the old one has, and a short stub may need, goes on the shelf first.
func (l *Log) replace(old *state, c *checkpoint, v view) bool {
	l.advancing.Lock()
	defer l.advancing.Unlock()
	if l.state.Load() != old {
		return false
	}
	if v.roots.leaves > old.roots.leaves {
		l.shelf.add(v.roots.leaves-1, v.closed)
		// A full store may have taken an item of this one since it was passed over.
		if v.hasEpoch(old.roots.leaves-1, old.closed) {
			l.shelf.add(old.roots.leaves-1, old.closed)
		}
	}
	if _, ok := v.recent(old.roots.leaves); !ok && len(old.open.headers) > 0 {
		l.shelf.addPartialEpoch(&partialEpoch{tip: tip{old.anchor.cp, old.open.headers}})
	}
	l.state.Store(&state{Anchor{l.pin.policy, c}, v, make(chan struct{})})
	close(old.replaced)
	return true
}

// Missing returns closed epochs whose header hashes the log lacks, or has only a partial epoch of,
// and which short stubs need: it was away when they closed, or its copy is damaged. See [Log.Fill].
func (l *Log) Missing() []uint64 {
	closed := l.state.Load().roots.leaves
	return slices.DeleteFunc(l.shelf.missing(), func(index uint64) bool { return index >= closed })
}

// Fill makes the log keep the header hashes of an epoch that it covers.
func (l *Log) Fill(ctx context.Context, feed Feed, index uint64) error {
	s := l.state.Load()
	if index*EpochSize >= s.size() {
		return fmt.Errorf("%w: epoch %d has not begun", ErrBehind, index)
	}
	if index == s.roots.leaves {
		return nil // it is kept when it closes
	}
	if _, ok := l.epoch(s, index); ok {
		l.shelf.forget(index)
		return nil
	}
	e, err := s.readEpoch(ctx, feed, index)
	if err == nil {
		l.shelf.add(index, e)
	}
	return err
}

func (s *state) readEpoch(ctx context.Context, feed Feed, index uint64) (epoch, error) {
	headers, err := read(ctx, feed.HeaderHashes, index*EpochSize, (index+1)*EpochSize)
	if err != nil {
		return epoch{}, err
	}
	e := epoch{}.grow(headers)
	if !s.hasEpoch(index, e) {
		return epoch{}, fmt.Errorf("%w: the headers of epoch %d miss its root", ErrInvalid, index)
	}
	return e, nil
}

// An Epoch proves the headers of one epoch, as far as a log had them.
type Epoch struct {
	leaves  epoch
	chainID uint64
}

// ReadEpoch returns the epoch of a block that the log covers. Unlike [Log.Fill], it keeps nothing.
func (l *Log) ReadEpoch(ctx context.Context, feed Feed, block uint64) (_ Epoch, err error) {
	s := l.state.Load()
	if block >= s.size() {
		return Epoch{}, fmt.Errorf("%w: block %d is past the checkpoint", ErrBehind, block)
	}
	e, ok := s.recent(block / EpochSize)
	if !ok {
		e, err = s.readEpoch(ctx, feed, block/EpochSize)
	}
	return Epoch{e, l.pin.policy.chainID}, err
}

// Hashes returns those of its headers, which the caller must not change.
func (e Epoch) Hashes() [][32]byte { return e.leaves.headers }

// Header returns that of a block which is among them.
func (e Epoch) Header(block uint64) Proven {
	p := Proven{number: block, hash: e.leaves.headers[block%EpochSize], chainID: e.chainID}
	if e.leaves.closed() {
		p.path = e.leaves.path(block)
	}
	return p
}

// Checkpoint implements [Feed].
func (l *Log) Checkpoint(context.Context) ([]byte, error) { return l.ProveNewest(0) }

// EpochRoots implements [Feed].
func (l *Log) EpochRoots(_ context.Context, first uint64, count int) ([][32]byte, error) {
	return l.state.Load().epochRoots(first, count)
}

// HeaderHashes implements [Feed], for the epochs that the log keeps. The caller
// must not change the result.
func (l *Log) HeaderHashes(_ context.Context, first uint64, count int) ([][32]byte, error) {
	e, _ := l.epoch(l.state.Load(), first/EpochSize)
	return cut(e.headers, first%EpochSize, count)
}
