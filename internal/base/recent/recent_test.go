package recent

import "testing"

func TestAMapKeepsTheLatestEntriesAndAtMostTwiceAsMany(t *testing.T) {
	const n, used = 8, -1
	m := New[int, int](n)
	m.Put(used, used)
	for i := range 100 {
		m.Put(i, i)
		if _, ok := m.Get(used); !ok || m.Len() > 2*n {
			t.Fatalf("after %d: %d entries, and the one in use is kept: %v", i, m.Len(), ok)
		}
		kept := map[int]int{}
		for k, v := range m.All {
			kept[k] = v
		}
		for k := max(i-n+2, 0); k <= i; k++ {
			if v, ok := kept[k]; !ok || v != k {
				t.Fatalf("after %d, entry %d is gone", i, k)
			}
		}
	}
}
