package history

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
)

// A Log is the history that a peer or bridge keeps: the newest checkpoint, all
// epoch roots, the recent header hashes, and those of every epoch that it has
// seen open, which complete the short stubs of that time. It starts empty, and
// holds only what it has verified. It is safe for concurrent use.
type Log struct {
	pin   Anchor
	files Files
	state atomic.Pointer[state]
	shelf shelf

	advancing sync.Mutex    // held to replace state; never during input or output
	syncing   chan struct{} // a lock, held while writing files
	saved     uint64        // the size that files hold; guarded by syncing
}

// A state is one verified checkpoint with its view. It never changes.
type state struct {
	anchor Anchor
	view
	replaced chan struct{} // closed when there is a later state
}

// NewLog returns an empty log that lives in memory.
func NewLog(root *Root) *Log { return OpenLog(root, &memoryFiles{}) }

// Anchor returns the newest checkpoint, which is the pin while the log is empty.
func (l *Log) Anchor() Anchor { return l.state.Load().anchor }

// Size returns the number of blocks that the log can prove. It is 0 until the
// log has first caught up with its pin, and then the size of its anchor.
func (l *Log) Size() uint64 { return l.state.Load().size() }

// Grown returns a channel that is closed once the log is larger than it is now.
func (l *Log) Grown() <-chan struct{} { return l.state.Load().replaced }

// Pull advances the log to the feed's checkpoint. A feed with nothing new
// changes nothing, and one that has not reached the pin gives [ErrBehind].
// Calls may overlap, so a slow feed holds up no other.
func (l *Log) Pull(ctx context.Context, feed Feed) error {
	c, err := l.target(ctx, feed)
	for err == nil {
		old := l.state.Load()
		if c.size <= old.size() {
			return c.agrees(old.lookup)
		}
		var v view
		if v, err = old.extend(ctx, feed, c); errors.Is(err, ErrInvalid) && old.size() > 0 {
			// A forgery and a fork look alike on top of our own hashes.
			v, err = new(view).extend(ctx, feed, c)
		}
		if err == nil {
			err = old.anchor.cp.agrees(v.lookup)
		}
		if err == nil && l.replace(old, c, v) {
			return nil
		}
	}
	return err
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
	o, err := l.Anchor().open(signed, formCheckpoint, 0)
	if err != nil {
		return nil, err
	}
	if o.size < l.pin.Size() {
		return nil, fmt.Errorf("%w: its checkpoint has %d blocks, and the root file pins %d", ErrBehind, o.size, l.pin.Size())
	}
	return o.checkpoint, nil
}

// replace installs a new state, unless another call has replaced old.
func (l *Log) replace(old *state, c *checkpoint, v view) bool {
	l.advancing.Lock()
	defer l.advancing.Unlock()
	if l.state.Load() != old {
		return false
	}
	// Short stubs may exist for the epoch that was open.
	if index := old.roots.leaves; index < v.roots.leaves && len(old.open.headers) > 0 {
		if e, ok := v.recent(index); ok {
			l.shelf.add(index, e)
		} else {
			l.shelf.miss(index)
		}
	}
	l.state.Store(&state{Anchor{l.pin.policy, c}, v, make(chan struct{})})
	close(old.replaced)
	return true
}

// Missing returns closed epochs whose header hashes the log needs for short
// stubs: it was away when they closed, or its copy is damaged. See [Log.Fill].
func (l *Log) Missing() []uint64 { return l.shelf.missing() }

// Fill makes the log keep the header hashes of an epoch that it covers.
func (l *Log) Fill(ctx context.Context, feed Feed, index uint64) error {
	s := l.state.Load()
	if index*EpochSize >= s.size() {
		return fmt.Errorf("%w: epoch %d has not begun", ErrBehind, index)
	}
	if index == s.roots.leaves {
		return nil // it is kept when it closes
	}
	e, ok := l.epoch(s, index)
	if !ok {
		headers, err := read(ctx, feed.HeaderHashes, index*EpochSize, (index+1)*EpochSize)
		if err != nil {
			return err
		}
		if e = (epoch{}).grow(headers); e.root() != s.epochRoot(index) {
			return fmt.Errorf("%w: the headers of epoch %d miss its root", ErrInvalid, index)
		}
	} else if index+1 < s.roots.leaves {
		return nil
	}
	l.shelf.add(index, e)
	return nil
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
