// Package recent provides a bounded map that forgets what has not been used lately.
package recent

// A Map keeps at least the n entries used last, and at most twice as many. It
// costs nothing until it is filled, starts no goroutine, and is not safe for
// concurrent use.
type Map[K comparable, V any] struct {
	n        int
	new, old map[K]V
}

// New returns an empty Map that keeps the n entries used last.
func New[K comparable, V any](n int) *Map[K, V] { return &Map[K, V]{n: n} }

// Grow raises to n the number of entries that the Map keeps.
func (m *Map[K, V]) Grow(n int) { m.n = max(m.n, n) }

// Get returns the value under k, and counts that as a use.
func (m *Map[K, V]) Get(k K) (V, bool) {
	if v, ok := m.new[k]; ok {
		return v, true
	}
	v, ok := m.old[k]
	if ok {
		m.Put(k, v)
	}
	return v, ok
}

// Put sets the value under k.
func (m *Map[K, V]) Put(k K, v V) {
	delete(m.old, k)
	if _, ok := m.new[k]; !ok && (m.new == nil || len(m.new) >= m.n) {
		m.old, m.new = m.new, map[K]V{}
	}
	m.new[k] = v
}

// Len returns the number of entries.
func (m *Map[K, V]) Len() int { return len(m.new) + len(m.old) }

// Delete forgets k.
func (m *Map[K, V]) Delete(k K) {
	delete(m.new, k)
	delete(m.old, k)
}

// All yields every entry, the lately used first, and counts as no use.
func (m *Map[K, V]) All(yield func(K, V) bool) {
	for _, generation := range [...]map[K]V{m.new, m.old} {
		for k, v := range generation {
			if !yield(k, v) {
				return
			}
		}
	}
}
