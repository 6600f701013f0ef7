package gateway

import (
	"encoding/binary"
	"fmt"
	"reflect"
	"testing"

	"github.com/larchain/tracewell/internal/base/codec"
)

func FuzzFilterID(f *testing.F) {
	for _, w := range []watch{
		{kind: hashEvents, first: 7, last: open, from: open},
		{kind: logEvents, first: 9, last: 20, emitters: []address{{1}, {2}}, topics: [][]hash{nil, {{3}}}},
	} {
		id := w.newID()
		if read, ok := watchIn(id); !ok || read.first != w.first || read.last != w.last || read.from != w.from || fmt.Sprint(read.emitters, read.topics) != fmt.Sprint(w.emitters, w.topics) {
			f.Errorf("%+v was read as %+v", w, read)
		}
		f.Add([]byte(id[:len(id)-codec.SealSize]))
	}
	f.Fuzz(func(t *testing.T, unsealed []byte) {
		if w, ok := watchIn(codec.Seal(unsealed)); ok {
			if again, ok := watchIn(w.newID()); !ok || !reflect.DeepEqual(again, w) {
				t.Errorf("%+v became %+v", w, again)
			}
		}
	})
}

func TestAFloodOfFiltersCostsOnlyItsOwnCursors(t *testing.T) {
	var c cursors
	keyOf := func(n int) (key filterKey) {
		binary.BigEndian.PutUint64(key[:], uint64(n))
		return key
	}
	const users = 1000
	for n := range 3 * maxCursors {
		host := "stranger"
		if n < users {
			host = "user"
		}
		c.take(keyOf(n), host, cursor{next: 1})
		if c.put(keyOf(n), cursor{next: 2}); len(c.entries) > maxCursors {
			t.Fatalf("%d cursors are kept", len(c.entries))
		}
	}
	for n := range users {
		if at, _ := c.take(keyOf(n), "user", cursor{next: 1}); at.next != 2 {
			t.Fatalf("the user's filter %d starts again", n)
		}
	}
}
