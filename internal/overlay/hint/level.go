package hint

// A Level says which mirrors a peer has room for. Level zero has none, and each
// higher level adds the mirrors that save clients the most time for their size.
type Level uint8

const (
	// FirstMirrors is the level of a peer that keeps every mirror which is the only copy at its site, and no other.
	FirstMirrors Level = 6
	// AllMirrors is the highest level.
	AllMirrors Level = 8
)

// depths[l][n] is how many peers past a shard's eighth owner a peer of level l keeps a site's copy number n.
// A depth of d costs about d/8 of what the peer owns at most, however few at its site share the work.
var depths = [AllMirrors + 1][3]int{
	1:            {3},
	2:            {8},
	3:            {20},
	4:            {48},
	5:            {100},
	FirstMirrors: {Depth},
	7:            {Depth, 24},
	AllMirrors:   {Depth, Depth, 22},
}

// meets reports whether a peer of this level keeps a mirror for a need, so many peers past the eighth owner.
func (l Level) meets(n *need, past int) bool { return past <= depths[l][n.copy] }
