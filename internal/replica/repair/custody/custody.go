// Package custody has the two rules on which the safety of a peer's copies rests.
// [Next] is the only way in which a shard's custody changes, and [MayGo] decides
// every drop and retirement. Both are pure functions.
package custody

// A State is what a peer has undertaken to do about a shard. It says nothing of which job runs.
// A greater state is a greater undertaking, so a group that is joined from several takes their maximum.
type State int8

const (
	// Mirror means that the shard belongs on others, and is kept current here for speed.
	// Nobody counts this copy.
	Mirror State = iota - 1
	// Surplus means that the shard belongs on others. The copy is served, and not kept current.
	Surplus
	// Counted is surplus that a bridge or another holder may have counted, so it cannot become a mirror yet.
	Counted
	// Yielded means that the shard belongs here, but there is no room or the disk is faulty. Another host takes the place.
	Yielded
	// StandIn means that the peer owns a partial copy only so that full peers can drop theirs. It takes no place.
	StandIn
	// Owned means that the peer answers for the shard, and pulls what it lacks.
	Owned
)

// Owns reports whether others may count the copy.
func (s State) Owns() bool { return s >= StandIn }

// Claim returns the state as it is published, which is never [Counted] or [StandIn].
func (s State) Claim() State {
	switch s {
	case Counted:
		return Surplus
	case StandIn:
		return Owned
	}
	return s
}

// An Event is a finding that may change a shard's custody.
type Event uint8

const (
	// Placed means that the shard belongs here, and fits.
	Placed Event = iota
	// NoRoom means that it belongs here, and cannot be stored.
	NoRoom
	// Displaced means that it does not belong here.
	Displaced
	// StandInNeeded means that a full partner needs one more owner of its items to drop them.
	StandInNeeded
	// Receipted means that a bridge may have got a receipt for the copy.
	Receipted
	// Covered means that the copy is empty, or that eight owners have all of it.
	Covered
	// MirrorWanted means that the peer would keep the shard for speed.
	MirrorWanted
	// MirrorEvicted means that it needs a mirror's room, or cannot keep the mirror current.
	MirrorEvicted
)

// Next returns the state that follows an event.
func Next(s State, e Event) State {
	switch {
	case e == Placed:
		return Owned
	case e == NoRoom:
		return Yielded
	case e == StandInNeeded && s != Mirror:
		return StandIn
	case e == Displaced:
		return min(s, Counted)
	case e == Receipted:
		return max(s, Counted)
	case e == Covered && s == Counted, e == MirrorEvicted && s == Mirror:
		return Surplus
	case e == MirrorWanted && s == Surplus:
		return Mirror
	}
	return s
}
