package transport

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"net/netip"
	"time"

	"github.com/larchain/tracewell/internal/codec"
)

const (
	// noteSize is the length to which a note is padded. Its reply may be no longer.
	noteSize = 224
	// Several peers send the same note. A peer answers it once among this many.
	notesRemembered = 64
)

// A Ticket names the calls that peers make on a caller's behalf. It is never zero.
type Ticket uint64

// NewTicket draws a ticket, which serves for one request to each peer.
func NewTicket() Ticket { return Ticket(random64() | 1) }

func (t Ticket) call(peer ID) callID { return callID(uint64(t) ^ uint64(peer)) }

// An Introduction passes a request to other peers on a caller's behalf. They
// answer the caller, who then has their tokens without having asked for them.
type Introduction struct {
	// Ticket is the one that the caller has named in its request.
	Ticket Ticket
	Body   []byte
	// To lists the peers, best first. Only as many are told as the caller's ask has paid for.
	To []Contact
}

// Await waits for a peer's reply to the [Introduction] with this ticket and body.
// It sends nothing. As with any call, only that peer's answer to that body is taken.
func (e *Endpoint) Await(ctx context.Context, from Contact, ticket Ticket, body []byte) *Stream {
	s := e.newStream(ctx, from, ticket.call(from.ID), Ask{Body: body, Limit: noteSize})
	s.awaited = true
	return e.start(s)
}

// A note is an ask that one peer passes to another, with the address to answer.
type note struct {
	sender ID
	caller [32]byte // X25519
	addr   netip.AddrPort
	body   []byte
}

// noted is what the copies of a note from different peers have in common.
type noted struct {
	id     transferID
	caller [32]byte
	digest [sha256.Size]byte
}

func (n note) encode(t Ticket) []byte {
	ip := n.addr.Addr().As16()
	b := appendHeader(make([]byte, 0, noteSize), typeNote, callID(t))
	b = append(binary.BigEndian.AppendUint64(b, uint64(n.sender)), n.caller[:]...)
	b = binary.BigEndian.AppendUint16(append(b, ip[:]...), n.addr.Port())
	b = codec.AppendBytes(b, n.body)
	return b[:max(len(b), noteSize)]
}

func decodeNote(r *codec.Reader) (note, error) {
	n := note{sender: ID(r.Uint64()), caller: r.Hash()}
	ip, _ := netip.AddrFromSlice(r.Take(16))
	n.addr, n.body = netip.AddrPortFrom(ip.Unmap(), r.Uint16()), r.Bytes()
	return n, r.Err()
}

// introduce sends as many notes as fit a budget of bytes.
func (s *server) introduce(in Introduction, caller [32]byte, addr netip.AddrPort, budget int) {
	if len(in.To) == 0 {
		return
	}
	packet := note{s.e.ID(), caller, addr, in.Body}.encode(in.Ticket)
	for _, to := range in.To[:min(len(in.To), max(budget, 0)/len(packet))] {
		s.e.send(packet, to.Addr, Client)
	}
}

// note queues a note from id.from. It counts against the limits of that address, since anyone
// can name any other. Nothing but its reply is ever sent to the address that it names. The caller holds s.mu.
func (s *server) note(id transferID, n note, now time.Time) {
	key := noted{transferID{n.addr, id.call}, n.caller, sha256.Sum256(n.body)}
	asker := owner{host: HostOf(id.from.Addr())}
	if _, seen := s.noted.Get(key); seen || !s.handling.admits(asker) {
		return
	}
	s.noted.Put(key, struct{}{})
	n.body = bytes.Clone(n.body)
	s.enqueue(&call{id: id, ask: askPacket{caller: n.caller}, note: &n, asker: asker, arrived: now})
}

const noteRoom = noteSize - introOverhead

func (n *note) request(via netip.AddrPort) Request {
	return Request{From: n.addr, Via: &Contact{n.sender, via}, Room: noteRoom, Body: n.body}
}

func (s *server) answerNote(c *call, seal *sealer, resp Response) {
	s.mu.Lock()
	s.handled(c)
	s.mu.Unlock()
	if seal != nil && len(resp.Body) <= noteRoom {
		seal.token = s.mint(c.note.addr)
		s.e.send(sealShort(seal, resp.Body, true), c.note.addr, resp.Class)
	}
}
