package history

import (
	"golang.org/x/mod/sumdb/tlog"

	"github.com/larchain/tracewell/internal/base/codec"
)

// Rebuild tries a guess at a closed epoch's header hashes, which may have gaps and errors. The log keeps it
// if it leads to the epoch's root, and reports that. If its start leads to the pin, the log keeps that as a partial epoch.
func (l *Log) Rebuild(index uint64, guess *[EpochSize][32]byte) bool {
	s, e := l.state.Load(), epoch{}.grow(guess[:])
	if s.hasEpoch(index, e) {
		l.shelf.add(index, e)
		return true
	}
	if pin, count := l.pin.cp, int(l.pin.Size()%EpochSize); pin.size/EpochSize == index && count > l.PartialEpochLength(index) && e.leadsTo(pin) {
		l.shelf.addPartialEpoch(&partialEpoch{tip: tip{pin, e.headers[:count]}, adopted: true})
	}
	return false
}

// mendEpoch checks an epoch's file against its root, and lists the epoch as missing if it cannot be put right.
// A file with no parity may have got a wrong bit before it was given any. The root tells which.
func (l *Log) mendEpoch(s *state, index uint64, grow bool) error {
	if err := l.files.Mend(epochFile(index), grow); ignoreMissing(err) != nil {
		l.shelf.miss(index)
		return err
	}
	b, err := l.files.ReadFile(epochFile(index))
	if err != nil || len(b) == 0 {
		return err
	}
	e := epoch{}.grow(ReadHashes(codec.NewReader(b[1:])))
	if s.hasEpoch(index, e) && b[0] == fileVersion {
		return nil
	}
	if e.closed() && e.root() != s.epochRoot(index) {
		e = e.withOneBitChanged(s.epochRoot(index))
	}
	if s.hasEpoch(index, e) {
		l.shelf.add(index, e)
	} else {
		l.shelf.miss(index)
	}
	return nil
}

// withOneBitChanged returns the epoch with some root that differs from e in one bit, or else e. That takes 1.3 million hashes at most.
func (e epoch) withOneBitChanged(root tlog.Hash) epoch {
	for i, header := range e.headers {
		block := uint64(i)
		path := e.path(block)
		for bit := range 8 * len(header) {
			guess := header
			if guess[bit/8] ^= 1 << (bit % 8); climb(block, guess, path) == root {
				return epoch{}.grow(e.headers[:i]).grow([][32]byte{guess}).grow(e.headers[i+1:])
			}
		}
	}
	return e
}
