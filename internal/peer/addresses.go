package peer

import (
	"slices"

	"github.com/larchain/tracewell/internal/overlay/addressbook"
	"github.com/larchain/tracewell/internal/overlay/membership"
	"github.com/larchain/tracewell/internal/overlay/transport"
)

// addresses picks the peers for the address book: the neighbours that have
// stayed longest, who are likeliest to stay on, and as many from all over the
// space, so that a Sybil cluster around this peer cannot fill the book.
func (s *session) addresses() []transport.Contact {
	neighbours := s.member.Neighbours()
	if len(neighbours) == 0 {
		return nil
	}
	slices.SortFunc(neighbours, func(a, b membership.Neighbour) int { return a.Since.Compare(b.Since) })
	var contacts []transport.Contact
	for _, n := range neighbours[:min(len(neighbours), addressbook.Size/2)] {
		contacts = append(contacts, n.Contact)
	}
	return append(contacts, s.table.Sample(addressbook.Size)...)
}
