package indexdisk_test

import (
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/larchain/tracewell/internal/proof/index"
)

// The model makes a table straight from its blocks' notes, as docs/protocol/index.md defines it. It merges nothing, and shares no code with the builder.

var (
	modelBlockBits = []int{0, 6, 11, 16, 21}
	modelRowBits   = []int{5, 9, 13, 18, 23}
)

type modelTerm struct {
	postings map[[2]uint64]uint64 // by offset and transaction
	keyOnly  bool
	summary  modelSummary
}

type modelSummary struct{ touch, children, roles uint64 }

func varints(b []byte, values ...uint64) []byte {
	for _, v := range values {
		b = binary.AppendUvarint(b, v)
	}
	return b
}

func modelTerms(t index.Table, notes func(block uint64) []index.Note) map[uint64]*modelTerm {
	terms := map[uint64]*modelTerm{}
	for offset := range uint64(1) << modelBlockBits[t.Level] {
		for _, n := range notes(t.Number<<modelBlockBits[t.Level] + offset) {
			m := terms[uint64(n.Term)]
			if m == nil {
				m = &modelTerm{postings: map[[2]uint64]uint64{}}
				terms[uint64(n.Term)] = m
			}
			if n.Roles == 0 || n.Roles&1 != 0 {
				m.summary.touch = offset + 1
			}
			if m.keyOnly = m.keyOnly || n.Roles == 0; n.Roles != 0 {
				m.postings[[2]uint64{offset, uint64(n.Tx)}] |= uint64(n.Roles)
				m.summary.children |= 1 << (offset >> modelBlockBits[max(t.Level, 1)-1])
				m.summary.roles |= uint64(n.Roles)
			}
		}
	}
	return terms
}

func (m *modelTerm) append(b []byte, level index.Level, term uint64) []byte {
	start := func(offset, form uint64) []byte {
		return binary.BigEndian.AppendUint64(b, term<<modelRowBits[level]+4*offset+form)
	}
	places := slices.SortedFunc(maps.Keys(m.postings), func(a, b [2]uint64) int { return slices.Compare(a[:], b[:]) })
	switch {
	case len(places) == 0:
		return start(m.summary.touch-1, 0)
	case len(places) > 128 || m.keyOnly:
		return varints(start(0, 3), m.summary.touch, m.summary.children, m.summary.roles)
	case len(places) == 1:
		b = start(places[0][0], 1)
	default:
		b = varints(start(places[0][0], 2), uint64(len(places)))
	}
	for i, p := range places {
		if i > 0 && level > 0 {
			b = varints(b, p[0]-places[i-1][0])
		}
		b = varints(b, 16*p[1]+m.postings[p])
	}
	return b
}

// modelRoot also returns how many rows overflow.
func modelRoot(t index.Table, notes func(block uint64) []index.Note) (root [32]byte, overflows int) {
	terms, depth := modelTerms(t, notes), modelRowBits[t.Level]
	rows, sums := make([][]byte, 1<<depth), make([]modelSummary, 1<<depth)
	for _, term := range slices.Sorted(maps.Keys(terms)) {
		i, m := term>>(64-depth), terms[term]
		if rows[i] == nil {
			rows[i] = []byte{0}
		}
		rows[i] = m.append(rows[i], t.Level, term)
		sums[i] = modelSummary{max(sums[i].touch, m.summary.touch), sums[i].children | m.summary.children, sums[i].roles | m.summary.roles}
	}
	var node func(from, to int) ([32]byte, uint32)
	node = func(from, to int) ([32]byte, uint32) {
		if to-from == 1 {
			if len(rows[from]) > 32768 {
				rows[from], overflows = varints([]byte{1}, sums[from].children, sums[from].roles), overflows+1
			}
			return sha256.Sum256(append([]byte{0}, rows[from]...)), uint32(sums[from].touch)
		}
		left, leftTouch := node(from, (from+to)/2)
		right, rightTouch := node((from+to)/2, to)
		b := binary.BigEndian.AppendUint32(append([]byte{1}, left[:]...), leftTouch)
		return sha256.Sum256(binary.BigEndian.AppendUint32(append(b, right[:]...), rightTouch)), max(leftTouch, rightTouch)
	}
	root, _ = node(0, len(rows))
	return root, overflows
}
