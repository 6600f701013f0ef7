package smt

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/larchain/tracewell/internal/lab/longtest"
)

// read reads the paths from a tape of one stretch, which they must use up.
func read(root Hash, tape []byte, paths ...Path) (*Reader, error) {
	r := NewReader(root)
	r.Load(tape)
	for _, p := range paths {
		if _, err := r.Get(p); err != nil {
			return nil, err
		}
	}
	return r, r.Finish()
}

// proved returns the values that are proved before a tape is refused, if each
// is proved as it is read. To prove them all at the end must refuse it too.
func proved(t *testing.T, root Hash, tape []byte, paths ...Path) (values [][]byte, err error) {
	t.Helper()
	if _, err := read(root, tape, paths...); !errors.Is(err, ErrTape) {
		t.Fatalf("tape %x, proved at its end: error %v, want ErrTape", tape, err)
	}
	r := NewReader(root)
	defer r.Release()
	r.Load(tape)
	for _, p := range paths {
		v, err := r.Get(p)
		if err = cmp.Or(err, r.Prove()); err != nil {
			return values, err
		}
		values = append(values, v)
	}
	return values, r.Finish()
}

// record returns a tape with one stretch for each list of touches.
func record(t Tree, touches [][]Path) (stretches [][]byte) {
	r := t.NewRecorder()
	defer r.Release()
	for _, paths := range touches {
		for _, p := range paths {
			r.Get(p)
		}
		stretches = append(stretches, bytes.Clone(r.Cut()))
	}
	return stretches
}

func tapeOf(t Tree, paths ...Path) []byte { return record(t, [][]Path{paths})[0] }

func TestTapeProvesReadsAndTheRootAfterWrites(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		tree := Tree{}.Update(anyWrites.Draw(t, "state"))
		writes := anyWrites.Draw(t, "writes")
		touches := append(rapid.SliceOfN(rapid.SliceOf(anyPath), 0, 4).Draw(t, "reads"), nil)
		for _, w := range writes {
			touches[len(touches)-1] = append(touches[len(touches)-1], w.Path)
		}
		r, recorder := NewReader(tree.Root()), tree.NewRecorder()
		for i, stretch := range record(tree, touches) {
			r.Load(stretch)
			for _, p := range touches[i] {
				if got, err := r.Get(p); err != nil || !bytes.Equal(got, tree.Get(p)) || !bytes.Equal(got, recorder.Get(p)) {
					t.Fatalf("Get(%x) = %x, %v; want %x", p, got, err, tree.Get(p))
				}
			}
			if err := r.Finish(); err != nil {
				t.Fatalf("stretch %d: %v", i, err)
			}
		}
		if got, err := r.Root(writes); err != nil || got != tree.Update(writes).Root() {
			t.Fatalf("Root = %x, %v; want %x", got, err, tree.Update(writes).Root())
		}
	})
}

func TestDeleteLiftsAnUnopenedSiblingOnlyIfItIsALeaf(t *testing.T) {
	gone := Path{0x00}
	for name, others := range map[string][]Path{
		"no sibling":      nil,
		"leaf":            {{0x80}},
		"deep leaf":       {{31: 1}, {0x80}},
		"inner node":      {{0x80}, {0xc0}},
		"deep inner node": {{31: 2}, {31: 3}},
	} {
		want := model{}
		tree := Tree{}.Update([]Write{{gone, []byte{1}}})
		for _, p := range others {
			tree, want[p] = tree.Update([]Write{{p, []byte{2}}}), []byte{2}
		}
		r, err := read(tree.Root(), tapeOf(tree, gone), gone)
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		if got, err := r.Root([]Write{{gone, nil}}); err != nil || got != want.root() {
			t.Errorf("%s: Root = %x, %v; want %x", name, got, err, want.root())
		}
	}
}

func TestWriteToAnUnreadKeyIsRefused(t *testing.T) {
	tree := filled(100)
	r, err := read(tree.Root(), tapeOf(tree, key(1)), key(1))
	if err != nil {
		t.Fatal(err)
	}
	if _, err := r.Root([]Write{{key(2), []byte{1}}}); !errors.Is(err, ErrTape) {
		t.Errorf("Root = %v, want ErrTape", err)
	}
}

// A tape is refused after any change of one byte to any value, any cut, and any
// byte put in or taken out. No read before the refusal gives a wrong value.
func TestEveryChangedTapeIsRefused(t *testing.T) {
	longtest.Skip(t)
	for _, size := range []int{0, 1, 2, 3, 24} {
		tree := filled(size)
		paths := []Path{key(0), key(100), key(2), key(0), key(101), key(102)}
		tape := tapeOf(tree, paths...)
		refuse := func(how string, at int, changed []byte) {
			values, err := proved(t, tree.Root(), changed, paths...)
			if !errors.Is(err, ErrTape) {
				t.Fatalf("%d keys, %s at %d: error %v, want ErrTape", size, how, at, err)
			}
			for i, v := range values {
				if !bytes.Equal(v, tree.Get(paths[i])) {
					t.Fatalf("%d keys, %s at %d: read %d gave %x", size, how, at, i, v)
				}
			}
		}
		refuse("padded", len(tape), append(slices.Clone(tape), 0))
		for i := range tape {
			refuse("cut", i, tape[:i])
			refuse("byte dropped", i, slices.Delete(slices.Clone(tape), i, i+1))
			refuse("byte added", i, slices.Insert(slices.Clone(tape), i, 0))
			changed := slices.Clone(tape)
			for range 255 {
				changed[i]++
				refuse("byte changed", i, changed)
			}
		}
	}
}

// However many entries wait to be hashed, a wrong one among them is found.
func TestWrongEntryIsFoundInALongStretch(t *testing.T) {
	tree := filled(500)
	var touches [][]Path
	for i := range 3 * maxUnproved {
		touches = append(touches, []Path{key(i)})
	}
	for i, entry := range record(tree, touches) {
		entries := record(tree, touches)
		entries[i][len(entry)-1]++ // in its value
		if values, err := proved(t, tree.Root(), slices.Concat(entries...), slices.Concat(touches...)...); err == nil || len(values) != i {
			t.Errorf("with entry %d changed: %d reads, then %v", i, len(values), err)
		}
	}
}

func TestMissingEntryIsNotAbsence(t *testing.T) {
	tree := filled(500)
	touches := [][]Path{{key(1)}, {key(900)}, {key(2)}, {key(901)}, {key(3)}}
	entries := record(tree, touches)
	for i := range entries {
		tape := slices.Concat(slices.Delete(slices.Clone(entries), i, i+1)...)
		if values, err := proved(t, tree.Root(), tape, slices.Concat(touches...)...); !errors.Is(err, ErrTape) || len(values) != i {
			t.Errorf("without entry %d: %d reads, then %v", i, len(values), err)
		}
	}
}

func TestForgedEntriesAreRefused(t *testing.T) {
	left, right := Write{Path{0x00}, []byte{1}}, Write{Path{0x80}, []byte{2}}
	tree := Tree{}.Update([]Write{left, right})
	l, r := leafHash(&left.Path, left.Value), leafHash(&right.Path, right.Value)
	honest := append(appendSiblings(nil, []Hash{r}, endsOwn), 1, 1)
	if !bytes.Equal(honest, tapeOf(tree, left.Path)) {
		t.Fatal("the forgeries do not start from the honest entry")
	}
	as := func(k kind, h Hash) Hash {
		k.mark(&h)
		return h
	}
	for name, tape := range map[string][]byte{
		"own leaf as another key's": appendLeaf(appendSiblings(nil, []Hash{r}, endsOther), left),
		"present key as empty":      appendSiblings(nil, []Hash{r}, endsEmpty),
		"whole tree as empty":       appendSiblings(nil, nil, endsEmpty),
		"inner node as a leaf":      appendLeaf(appendSiblings(nil, nil, endsOther), Write{l, r[:]}),
		"leaf sibling as inner":     append(appendSiblings(nil, []Hash{as(kindInner, r)}, endsOwn), 1, 1),
		"sibling of no kind":        append(appendSiblings(nil, []Hash{as(kindBits, r)}, endsOwn), 1, 1),
		"the other side's leaf":     appendLeaf(appendSiblings(nil, []Hash{l}, endsOther), right),
		"leaf pushed down a level":  append(appendSiblings(nil, []Hash{r, {}}, endsOwn), 1, 1),
		"deeper than any path":      appendSiblings(nil, make([]Hash, maxDepth+1), endsEmpty),
		"varint with a spare byte":  slices.Concat([]byte{honest[0] | 0x80, 0}, honest[1:]),
		"spare bitmap bits":         slices.Concat(honest[:1], []byte{honest[1] | 0x40}, honest[2:]),
	} {
		if values, err := proved(t, tree.Root(), tape, left.Path); !errors.Is(err, ErrTape) || len(values) > 0 {
			t.Errorf("%s: read %x, error %v", name, values, err)
		}
	}
}

// A leaf with a value of 32 bytes has the form of an inner node. Only its kind tells them apart.
func TestLeafDoesNotPassForAnInnerNode(t *testing.T) {
	asked := Path{0x00}
	left, right := leafHash(&asked, []byte{1}), leafHash(&Path{0x80}, []byte{2})
	tree := Tree{}.Update([]Write{{left, right[:]}})
	tape := append(appendSiblings(nil, []Hash{right}, endsOwn), 1, 1)
	if values, err := proved(t, tree.Root(), tape, asked); !errors.Is(err, ErrTape) || len(values) > 0 {
		t.Errorf("read %x, error %v", values, err)
	}
}

// It would hash to the same root, and so give an item a second encoding.
func TestEmptySiblingWrittenOutIsRefused(t *testing.T) {
	tree := Tree{}.Update([]Write{{Path{0x00}, []byte{1}}, {Path{0x40}, []byte{2}}})
	honest := tapeOf(tree, Path{})
	if honest[1] != 0b10 {
		t.Fatalf("the honest entry %x does not start with an empty sibling", honest)
	}
	tape := slices.Concat(honest[:1], []byte{0b11}, make([]byte, len(Hash{})), honest[2:])
	if values, err := proved(t, tree.Root(), tape, Path{}); !errors.Is(err, ErrTape) || len(values) > 0 {
		t.Errorf("read %x, error %v", values, err)
	}
}

// The vector of docs/protocol/witness.md.
func TestGoldenTape(t *testing.T) {
	tree := Tree{}.Update([]Write{{Path{0x00}, []byte{0xaa}}, {Path{0x20}, []byte{0xbb}}, {Path{0x80}, []byte{0xcc}}})
	root := tree.Root()
	got := []string{hex.EncodeToString(root[:])}
	for _, entry := range record(tree, [][]Path{{{0x00}}, {{0x40}}, {{0xc0}}, {{0x80}}, {{0x20}}}) {
		got = append(got, hex.EncodeToString(entry))
	}
	want := []string{
		"cdd4caf6adb6772a5cc939a01c3fdf49b98b096366536cc6b039ad54ec49eafe",
		"0a05be08cec07990d37ae577f90a64e7d2a0b1dc8793ccd60bf4dbabca3e13f93835" +
			"b90b3d6cc21c68b7bf2632f842f07060db661382f267a78a92c3a9aff76ed6ed01aa",
		"",
		"02800000000000000000000000000000000000000000000000000000000000000001cc",
		"",
		"0101bb",
	}
	if !slices.Equal(got, want) {
		t.Errorf("root and entries are\n%q, want\n%q", got, want)
	}
}

func FuzzReader(f *testing.F) {
	tree := filled(40)
	paths := func(keys []byte) (paths []Path) {
		for _, k := range keys {
			paths = append(paths, key(int(k)))
		}
		return paths
	}
	for _, keys := range [][]byte{{1}, {200}, {3, 99, 3, 17}} {
		f.Add(keys, tapeOf(tree, paths(keys)...))
	}
	f.Fuzz(func(t *testing.T, keys, tape []byte) {
		_, err := read(tree.Root(), tape, paths(keys)...)
		if honest := bytes.Equal(tape, tapeOf(tree, paths(keys)...)); honest != (err == nil) {
			t.Errorf("honest = %v, and the error is %v", honest, err)
		}
	})
}
