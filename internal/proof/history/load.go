package history

import (
	"context"
	"errors"
	"io/fs"
	"slices"
)

// OpenLog returns the log that files hold, whatever the root file pins. What cannot be read
// is tried again by [Log.Maintain]. What cannot be used is set aside before anything takes its place.
// It changes no file. If the folder is another history's, [Log.Fault] says so.
func OpenLog(root *Root, files Files) *Log {
	l := &Log{pin: root.Anchor(), files: files, syncing: make(chan struct{}, 1)}
	l.state.Store(&state{anchor: l.pin, replaced: make(chan struct{})})
	l.load()
	return l
}

// load takes what it can from the tip, and from every former one. The caller holds syncing.
func (l *Log) load() {
	names, err := l.files.List()
	l.unread = err != nil
	var formers []int
	roots := []string{rootsFile}
	for _, name := range names {
		if number, ok := formerNumber(name); ok {
			formers, roots = append(formers, number), append(roots, former(rootsFile, number))
		}
	}
	slices.Sort(formers)
	// A crash while the two were being set aside has left the roots under the next name.
	roots = slices.DeleteFunc(append(roots, former(rootsFile, freeNumber(names))), func(name string) bool {
		return name != rootsFile && !slices.Contains(names, name)
	})
	if l.saved == nil {
		l.loadTip(roots)
	}
	for _, number := range formers {
		if t, err := l.readTip(former(tipFile, number)); l.noteUnread(err) == nil {
			l.salvage(t, number, roots)
		}
	}
}

func (l *Log) loadTip(roots []string) {
	t, err := l.readTip(tipFile)
	if l.stranded = !errors.Is(err, fs.ErrNotExist); l.noteUnread(err) != nil {
		return
	}
	err = l.resume(t, rootsFile)
	if s := l.state.Load(); s.anchor.cp == t.cp {
		l.saved, l.stranded = s, false
		return
	} else if errors.Is(err, ErrConflict) {
		l.foreign.Store(true)
	}
	l.salvage(t, 0, roots)
}

// salvage lets a tip advance the log, if some list of roots completes it, and keeps it as a partial epoch.
func (l *Log) salvage(t tip, file int, roots []string) {
	for _, name := range roots {
		if l.resume(t, name) == nil {
			break
		}
	}
	known := func(r *partialEpoch) bool { return r.file == file && r.cp.size == t.cp.size }
	if e, err := t.open(); err == nil && !slices.ContainsFunc(l.shelf.allPartialEpochs(), known) {
		if t.headers = nil; file == 0 {
			t.headers = e.headers
		}
		l.shelf.addPartialEpoch(&partialEpoch{tip: t, file: file})
	}
}

// resume offers a tip and a file of roots to the same checks as any other feed.
func (l *Log) resume(t tip, roots string) error {
	return l.advance(context.Background(), savedFeed{l, t, roots}, t.cp)
}

// noteUnread returns the error of a read, and has the log read again later unless it is final.
func (l *Log) noteUnread(err error) error {
	l.unread = l.unread || ignoreMissing(err) != nil && !errors.Is(err, ErrInvalid)
	return err
}

// readTip checks a tip's signatures. With no attesters it has none: it is then an earlier pin.
func (l *Log) readTip(name string) (tip, error) {
	b, err := readFile(l.files, name)
	if err != nil {
		return tip{}, err
	}
	t, err := parseTip(b)
	if err == nil && len(l.pin.policy.attesters) > 0 {
		err = l.pin.policy.check(t.cp)
	}
	return t, err
}

// freeNumber returns one that no former tip has.
func freeNumber(names []string) int {
	last := 0
	for _, name := range names {
		if number, ok := formerNumber(name); ok {
			last = max(last, number)
		}
	}
	return last + 1
}

type savedFeed struct {
	log   *Log
	tip   tip
	roots string
}

func (f savedFeed) Checkpoint(context.Context) ([]byte, error) { return f.tip.cp.marshal(), nil }

func (f savedFeed) EpochRoots(_ context.Context, first uint64, count int) ([][32]byte, error) {
	roots, err := readHashes(f.log.files, f.roots)
	if f.log.noteUnread(err) != nil {
		return nil, err
	}
	return cut(roots, first, count)
}

func (f savedFeed) HeaderHashes(_ context.Context, first uint64, count int) ([][32]byte, error) {
	return cut(f.tip.headers, first+uint64(len(f.tip.headers))-f.tip.cp.size, count)
}
