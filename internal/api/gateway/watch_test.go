package gateway

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/larchain/tracewell/internal/base/codec"
)

func FuzzFilterID(f *testing.F) {
	for _, w := range []watch{
		{kind: hashEvents, first: 7, firstNew: 7, last: open, from: open},
		{kind: logEvents, network: 5, first: 9, firstNew: 12, last: 20, emitters: []address{{1}, {2}}, topics: [][]hash{nil, {{3}}}},
	} {
		id := w.newID()
		if read, ok := watchIn(id); !ok || read.first != w.first || read.firstNew != w.firstNew || read.network != w.network || read.last != w.last || read.from != w.from || fmt.Sprint(read.emitters, read.topics) != fmt.Sprint(w.emitters, w.topics) {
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
		c.take(keyOf(n), host, 1)
		if c.put(keyOf(n), cursorAt(position{block: 2})); len(c.entries) > maxCursors {
			t.Fatalf("%d cursors are kept", len(c.entries))
		}
	}
	for n := range users {
		if at, _ := c.take(keyOf(n), "user", 1); at.block != 2 {
			t.Fatalf("the user's filter %d starts again", n)
		}
	}
}

func TestTheFileOfCursorsNeedNotBeTrusted(t *testing.T) {
	path, key, start, saved := cursorFile(filepath.Join(t.TempDir(), "new", "cursors")), filterKey{1}, position{block: 1}, position{9, 3}
	if path.merge(key, saved, true); path.merge(key, start, false) != saved || path.merge(filterKey{2}, start, false) != start {
		t.Fatal("the position was not saved for its own filter alone")
	}
	f, err := os.OpenFile(string(path), os.O_RDWR, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	for i, offset := range key.offsets() {
		_, err := f.WriteAt([]byte{1}, offset)
		if got, want := path.merge(key, start, false), []position{saved, start}[i]; err != nil || got != want {
			t.Errorf("with %d copies moved ahead: %v, %v", i+1, got, err)
		}
	}
}
