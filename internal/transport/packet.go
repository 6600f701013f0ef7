package transport

import (
	"crypto/cipher"
	"encoding/binary"
	"sync"

	"github.com/larchain/tracewell/internal/codec"
)

// Sizes, in bytes.
const (
	// MaxDatagram fits a link that carries 1,280 bytes, over IPv6 too.
	MaxDatagram = 1232
	// MaxRequest is the longest request.
	MaxRequest = MaxDatagram - askOverhead
	// MaxReply is the longest reply.
	MaxReply = 16 << 20

	headerSize    = 1 + 8
	askOverhead   = headerSize + 32 + 8 + 2 + 2
	dataHeader    = headerSize + 8 + 2 + 2
	tagSize       = 16
	dataOverhead  = dataHeader + tagSize
	introOverhead = dataOverhead + 32 + 8
	dataPayload   = MaxDatagram - dataOverhead
	introPayload  = MaxDatagram - introOverhead

	// amplification bounds what is sent to an unproved address, as a multiple of what came from it.
	amplification = 3
)

// A packetType is a datagram's first byte. Its high four bits are the version.
type packetType byte

const (
	typeAsk     packetType = 0x11 // a request
	typePull    packetType = 0x12 // asks for pieces of a reply
	typeDone    packetType = 0x13 // the caller wants no more
	typeIntro   packetType = 0x14 // a piece of a reply to an unproved address, with the peer's key and a token
	typeData    packetType = 0x15 // a piece of a reply to a proved address
	typeWorking packetType = 0x16 // the request has arrived, and its reply is not ready
	typeBusy    packetType = 0x17 // the peer has no room for the request
	typeReset   packetType = 0x18 // the peer will not, or can no longer, reply
	typeNote    packetType = 0x19 // a request that a peer passes on for a caller
)

// A callID is drawn at random by the caller. Only those on the path know it.
type callID uint64

// A token shows that its bearer receives what is sent to its address.
type token uint64

func appendHeader(b []byte, t packetType, call callID) []byte {
	return binary.BigEndian.AppendUint64(append(b, byte(t)), uint64(call))
}

type askPacket struct {
	caller [32]byte // X25519
	token  token
	window int // pieces to send without waiting for a pull
	body   []byte
}

// encode pads the packet to at least size bytes.
func (p askPacket) encode(call callID, size int) []byte {
	size = max(min(size, MaxDatagram), askOverhead+len(p.body))
	b := append(appendHeader(make([]byte, 0, size), typeAsk, call), p.caller[:]...)
	b = binary.BigEndian.AppendUint64(b, uint64(p.token))
	b = binary.BigEndian.AppendUint16(b, uint16(p.window))
	b = binary.BigEndian.AppendUint16(b, uint16(len(p.body)))
	return append(b, p.body...)[:size]
}

func decodeAsk(r *codec.Reader) (askPacket, error) {
	p := askPacket{caller: r.Hash(), token: token(r.Uint64()), window: int(r.Uint16())}
	p.body = r.Take(int(r.Uint16()))
	return p, r.Err()
}

// A piece is an intro or data packet. An intro with a total of zero holds no
// reply: it tells the caller to ask again with the token.
type piece struct {
	intro      bool
	salt       uint64
	seq, total int
	key        PublicKey // in an intro
	header     []byte    // authenticated
	sealed     []byte
}

func decodePiece(packet []byte) (piece, error) {
	r := codec.NewReader(packet)
	p := piece{intro: packetType(r.Byte()) == typeIntro}
	r.Take(headerSize - 1)
	p.salt, p.seq, p.total = r.Uint64(), int(r.Uint16()), int(r.Uint16())
	if p.intro {
		p.key = r.Hash()
	}
	p.header = packet[:len(packet)-r.Len()]
	p.sealed = r.Rest()
	return p, r.Err()
}

// nonce is the twelve bytes of salt, sequence number and total.
func nonce(header []byte) []byte { return header[headerSize:dataHeader] }

// fullPieces holds the memory of full pieces that have been read.
var fullPieces = sync.Pool{New: func() any { return new([dataPayload]byte) }}

func (p piece) open(aead cipher.AEAD) ([]byte, error) {
	var buf []byte
	if len(p.sealed) == dataPayload+tagSize {
		buf = fullPieces.Get().(*[dataPayload]byte)[:0]
	}
	return aead.Open(buf, nonce(p.header), p.sealed, p.header)
}

// A sealer turns the pieces of one reply into packets.
type sealer struct {
	aead  cipher.AEAD
	call  callID
	salt  uint64
	total int
}

func (s sealer) header(b []byte, t packetType, seq int) []byte {
	b = binary.BigEndian.AppendUint64(appendHeader(b, t, s.call), s.salt)
	return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(b, uint16(seq)), uint16(s.total))
}

// data writes a data packet over buf.
func (s sealer) data(buf []byte, seq int, payload []byte) []byte {
	h := s.header(buf[:0], typeData, seq)
	return h[:len(h)+len(s.aead.Seal(h[len(h):], nonce(h), payload, h))]
}

func (s sealer) intro(seq int, key PublicKey, t token, payload []byte) []byte {
	h := append(s.header(make([]byte, 0, introOverhead+len(payload)), typeIntro, seq), key[:]...)
	plain := append(binary.BigEndian.AppendUint64(h[len(h):], uint64(t)), payload...)
	return h[:len(h)+len(s.aead.Seal(plain[:0], nonce(h), plain, h))]
}

// pieces returns how many pieces of the given size a reply takes.
func pieces(length, size int) int { return max(1, (length+size-1)/size) }

func cut(body []byte, seq, size int) []byte { return body[seq*size : min(len(body), (seq+1)*size)] }

// roomFor returns the longest reply that an unproved ask of this size may get.
func roomFor(askSize int) int {
	budget := amplification * askSize
	return budget/MaxDatagram*introPayload + max(0, budget%MaxDatagram-introOverhead)
}

// askSizeFor is the inverse of roomFor.
func askSizeFor(reply int) int { return (introsSize(reply) + amplification - 1) / amplification }

// introsSize returns the bytes that a reply takes as intros.
func introsSize(reply int) int { return reply + pieces(reply, introPayload)*introOverhead }

// Feedback is what a pull or a done tells the peer about its link.
type feedback struct {
	speed  int // at which pieces have arrived, in bytes a second, or 0
	latest int // the piece that has just arrived, or noPiece
}

const noPiece = 1<<16 - 1

func (f feedback) encode(t packetType, call callID) []byte {
	b := binary.BigEndian.AppendUint32(appendHeader(make([]byte, 0, 32), t, call), uint32(f.speed))
	return binary.BigEndian.AppendUint16(b, uint16(f.latest))
}

func decodeFeedback(r *codec.Reader) feedback { return feedback{int(r.Uint32()), int(r.Uint16())} }

// encodePull writes sequence numbers as runs. It returns how many of them fit.
func encodePull(call callID, f feedback, seqs []int) ([]byte, int) {
	b := f.encode(typePull, call)
	i := 0
	for i < len(seqs) && len(b)+4 <= MaxDatagram {
		n := 1
		for i+n < len(seqs) && seqs[i+n] == seqs[i]+n {
			n++
		}
		b = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(b, uint16(seqs[i])), uint16(n))
		i += n
	}
	return b, i
}
