package history

import (
	"errors"
	"fmt"
	"slices"
)

// mendedAtOnce is the number of epochs whose files one call of [Log.Scrub] reads.
const mendedAtOnce = 16

// A Holder is the store beside a log.
type Holder interface {
	// HasRoom reports whether it can take more items.
	HasRoom() bool
	// MayHold reports whether it has an item of the blocks from first up to end, or cannot tell.
	MayHold(first, end uint64) bool
}

// Beside tells the log of the store that shares its room. While that is full, the log
// saves only the epochs of items that it holds. Call it before any other method.
func (l *Log) Beside(h Holder) { l.holder = h }

func (l *Log) hasRoom() bool { return l.holder == nil || l.holder.HasRoom() }

func (l *Log) worthSaving(index uint64) bool {
	return l.hasRoom() || l.holder.MayHold(index*EpochSize, (index+1)*EpochSize)
}

// Sync returns once all that the log has accepted would survive a power loss.
// A receipt for an item is worth nothing without it.
func (l *Log) Sync() error {
	need := l.Size()
	l.syncing <- struct{}{}
	defer func() { <-l.syncing }()
	err := l.save(need)
	if err != nil {
		err = fmt.Errorf("saving history: %w", err)
	}
	l.fault.Store(&err)
	return err
}

// Fault returns the error of the last [Log.Sync], or [ErrForeign]. A log with that proves and saves nothing.
func (l *Log) Fault() error {
	if l.foreign.Load() {
		return ErrForeign
	}
	if err := l.fault.Load(); err != nil {
		return *err
	}
	return nil
}

// save writes the tip last, since the old one has hashes that only the other files keep from then on.
func (l *Log) save(need uint64) error {
	if l.foreign.Load() {
		return ErrForeign
	}
	s := l.state.Load()
	if err := l.saveEpochs(); err != nil {
		return err
	}
	if err := l.savePartialEpochs(s); err != nil {
		return err
	}
	if l.foreign.Load() {
		return ErrForeign
	} else if need == 0 || l.saved != nil && need <= l.saved.size() {
		return nil
	}
	if l.stranded {
		if err := l.setAside(); err != nil {
			return err
		}
	}
	if old := l.saved; s.roots.leaves > 0 && (old == nil || old.roots.leaves < s.roots.leaves) {
		roots, _ := s.epochRoots(0, int(s.roots.leaves))
		if err := writeFile(l.files, rootsFile, AppendHashes(nil, roots)); err != nil {
			return err
		}
	}
	if err := writeFile(l.files, tipFile, tip{s.anchor.cp, slices.Concat(s.closed.headers, s.open.headers)}.marshal()); err != nil {
		return err
	}
	l.saved = s
	return nil
}

func (l *Log) saveEpochs() error {
	for index, headers := range l.shelf.pending() {
		if saved, _ := readHashes(l.files, epochFile(index)); !slices.Equal(saved, headers) && l.worthSaving(index) {
			if err := writeFile(l.files, epochFile(index), AppendHashes(nil, headers)); err != nil {
				return err
			}
		}
		l.shelf.saved(index)
	}
	return nil
}

func (l *Log) savePartialEpochs(s *state) error {
	for _, r := range l.shelf.allPartialEpochs() {
		if r.file != 0 {
			continue
		}
		if l.superseded(s, r) || !r.adopted && !l.worthSaving(r.index()) {
			if l.shelf.swap(r, nil); l.PartialEpochLength(r.index()) == 0 {
				l.shelf.forget(r.index())
			}
			continue
		}
		names, err := l.files.List()
		if err != nil {
			return err
		}
		number := freeNumber(names)
		if err := writeFile(l.files, former(tipFile, number), r.marshal()); err != nil {
			return err
		}
		l.shelf.swap(r, &partialEpoch{tip: tip{cp: r.cp}, file: number})
	}
	return nil
}

// superseded reports whether another file has all of a partial epoch's hashes, and proves them. If its whole epoch
// has others, the items that were stored with it are of another history.
func (l *Log) superseded(s *state, r *partialEpoch) bool {
	if r.cp.agrees(s.lookup) != nil {
		return false
	}
	headers, _ := readHashes(l.files, epochFile(r.index()))
	if e := (epoch{}).grow(headers); s.hasEpoch(r.index(), e) {
		if !e.leadsTo(r.cp) {
			l.foreign.Store(true)
		}
		return !l.foreign.Load()
	}
	longest, e := l.partialEpoch(s, r.index())
	return longest != nil && longest != r && longest.file != 0 && e.leadsTo(r.cp)
}

// setAside gives the files that the log could not take up the names of former ones.
func (l *Log) setAside() error {
	names, err := l.files.List()
	if err != nil {
		return err
	}
	for _, name := range []string{rootsFile, tipFile} {
		if err := ignoreMissing(l.files.Rename(name, former(name, freeNumber(names)))); err != nil {
			return err
		}
	}
	l.stranded, l.unread = false, true
	return nil
}

// Maintain reads again what could not be read, saves the log, and removes the partial epochs that other files have superseded.
func (l *Log) Maintain() error {
	l.syncing <- struct{}{}
	if l.unread {
		l.load()
	}
	<-l.syncing
	if err := l.Sync(); err != nil {
		return err
	}
	l.syncing <- struct{}{}
	defer func() { <-l.syncing }()
	for _, r := range l.shelf.allPartialEpochs() {
		if r.file == 0 || l.saved == nil || !l.superseded(l.saved, r) {
			continue
		}
		for _, name := range []string{rootsFile, tipFile} {
			if err := ignoreMissing(l.files.Remove(former(name, r.file))); err != nil {
				return err
			}
		}
		l.shelf.swap(r, nil)
	}
	return nil
}

// Scrub mends the next few files, before a second fault finds them. It reports whether those were the last.
// If the log cannot be saved beside a full store, it removes those epochs of which the store surely has no item.
func (l *Log) Scrub() (passed bool, err error) {
	l.syncing <- struct{}{}
	defer func() { <-l.syncing }()
	if l.foreign.Load() {
		return true, nil
	}
	var errs []error
	mend := func(name string) error {
		err := l.files.Mend(name, true)
		errs = append(errs, ignoreMissing(err))
		return err
	}
	if l.scrubbed == 0 {
		if l.saved != nil && (mend(tipFile) != nil || l.saved.roots.leaves > 0 && mend(rootsFile) != nil) {
			l.saved = nil // the next Sync writes both from memory
		}
		for _, r := range l.shelf.allPartialEpochs() {
			if r.file != 0 {
				_ = mend(former(tipFile, r.file))
			}
		}
	}
	s, grow := l.state.Load(), l.hasRoom()
	closed := s.roots.leaves
	for end := min(l.scrubbed+mendedAtOnce, closed); l.scrubbed < end; l.scrubbed++ {
		if l.Fault() != nil && !l.worthSaving(l.scrubbed) {
			errs = append(errs, ignoreMissing(l.files.Remove(epochFile(l.scrubbed))))
		} else {
			errs = append(errs, ignoreMissing(l.mendEpoch(s, l.scrubbed, grow)))
		}
	}
	if passed = l.scrubbed >= closed; passed {
		l.scrubbed = 0
	}
	return passed, errors.Join(errs...)
}
