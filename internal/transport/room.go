package transport

// replyMemory bounds the replies that are being built or kept for sending. The last one taken in may pass it.
const replyMemory = 12 << 20

// A claim is the memory that one reply takes.
type claim struct {
	bytes int
	class Class
}

// Claim sets memory aside for a long reply that has yet to be built, until the
// handler returns. If it reports true, the reply will not be turned away for want of room.
func (r Request) Claim(bytes int, class Class) bool {
	s := r.sender
	if s == nil {
		return true
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if delete(s.claims, r.id); !s.hasRoom(r.id, class) {
		return false
	}
	s.claims[r.id] = claim{bytes, class}
	return true
}

func (s *sender) unclaim(id transferID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.claims, id)
}

// hasRoom reports whether one more reply may be taken in. The caller holds s.mu.
func (s *sender) hasRoom(id transferID, class Class) bool {
	var held, heldForClients, heldForHost, forHost int
	count := func(other transferID, c claim) {
		if held += c.bytes; c.class == Client {
			heldForClients += c.bytes
		}
		if other.from.Addr() == id.from.Addr() {
			heldForHost += c.bytes
			forHost++
		}
	}
	for other, t := range s.transfers {
		count(other, claim{cap(t.body), t.class}) // a reply that was built piece by piece may take twice its length
	}
	for other, c := range s.claims {
		count(other, c)
	}
	switch class {
	case Background:
		held *= 2 // half of the memory is kept for the other classes
	case Client:
		held = max(held, 2*heldForClients) // that half is 0.5 s of a fast link, and a crowd has caches in memory too
	case Urgent:
	}
	return held < replyMemory && heldForHost < replyMemory/hostShare &&
		len(s.transfers)+len(s.claims) < s.maxTransfers && forHost <= s.maxTransfers/hostShare
}
