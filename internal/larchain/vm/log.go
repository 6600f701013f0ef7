package vm

import (
	"slices"

	"github.com/larchain/tracewell/internal/larchain"
)

// opLog makes a log in memory that the next transaction reuses.
func (m *machine) opLog(f *frame, topics int) error {
	if f.static {
		return errWriteProtection
	}
	s, data := m.state, f.popMemory()
	log := larchain.Log{Address: f.self.address, Topics: s.topics.take(topics), Data: s.logData.take(len(data))}
	copy(log.Data, data)
	for i := range log.Topics {
		log.Topics[i] = f.pop().Bytes32()
	}
	s.logs = append(s.logs, log)
	if m.hooks.Log != nil {
		s.abort(m.hooks.Log(s.logs[len(s.logs)-1]))
	}
	return nil
}

// An arena hands out slices that never move. It copies nothing as it grows, since those keep its earlier arrays alive.
type arena[T any] struct {
	newest  []T
	earlier int // bytes
}

// take returns n elements for the caller to fill, or nil for none.
func (a *arena[T]) take(n int) []T {
	const longest = 64 << 10 // bytes, unless one slice needs more
	if len(a.newest)+n > cap(a.newest) {
		a.earlier += room(a.newest)
		a.newest = make([]T, 0, max(n, min(2*cap(a.newest), longest/sizeOf[T]())))
	}
	a.newest = a.newest[:len(a.newest)+n]
	return last(a.newest, n)
}

func (a *arena[T]) reset()    { a.newest, a.earlier = a.newest[:0], 0 }
func (a *arena[T]) size() int { return a.earlier + room(a.newest) }

// last returns the last n elements, or nil for none.
func last[T any](s []T, n int) []T {
	if n == 0 {
		return nil
	}
	return slices.Clip(s[len(s)-n:])
}

// cloneLogs copies logs to memory of their own.
func cloneLogs(logs []larchain.Log) []larchain.Log {
	if len(logs) == 0 {
		return nil
	}
	var topicCount, size int
	for _, l := range logs {
		topicCount, size = topicCount+len(l.Topics), size+len(l.Data)
	}
	clones, topics, data := make([]larchain.Log, len(logs)), make([]larchain.Hash, 0, topicCount), make([]byte, 0, size)
	for i, l := range logs {
		topics, data = append(topics, l.Topics...), append(data, l.Data...)
		// Topics are never nil, so that JSON shows none as an empty list.
		clones[i] = larchain.Log{Address: l.Address, Topics: slices.Clip(topics[len(topics)-len(l.Topics):]), Data: last(data, len(l.Data))}
	}
	return clones
}
