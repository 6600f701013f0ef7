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
	s.logData = append(s.logData, data...)
	for range topics {
		s.topics = append(s.topics, f.pop().Bytes32())
	}
	s.logs = append(s.logs, larchain.Log{Address: f.self.address, Topics: last(s.topics, topics), Data: last(s.logData, len(data))})
	if m.hooks.Log != nil {
		s.abort(m.hooks.Log(s.logs[len(s.logs)-1]))
	}
	return nil
}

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
