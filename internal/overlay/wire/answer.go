package wire

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"io"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/history"
)

// A Status is the first byte of the reply to a [Read].
type Status byte

const (
	// StatusParts is followed by frames: the rest of the answer, the history proof
	// if the read starts at part 0, and then each part.
	StatusParts Status = iota
	// StatusOffer means that the peer holds the item and will send it.
	StatusOffer
	// StatusNotHere means that it does not.
	StatusNotHere
	// StatusBusy means that it is overloaded.
	StatusBusy
	// StatusBehind means that it cannot yet prove the item to this asker.
	StatusBehind
)

const (
	// MaxListed bounds each list of peers in an [Answer]. Only a Sybil cluster makes one long.
	MaxListed = 1024
	// maxAnswer has room for three such lists on IPv6.
	maxAnswer = 96 << 10
)

// An Answer is the reply to a [Read], or what comes before its parts. It is only a hint.
type Answer struct {
	Status Status
	// Offer comes with StatusOffer, and with StatusParts if the read asked for one.
	// With StatusNotHere, one with no sizes says that the peer has a queue.
	Offer Offer
	// Contacts are caches of the item; or, with StatusNotHere, the far holders that the peer has pointers to.
	Contacts []transport.Contact
	// Shortlist is the likely holders: of the item, if the read asked for a referral, or
	// of the block that a locator names, if it asked for those.
	Shortlist []hint.Entry
	// Place is the peer's own. It comes with a Shortlist, whose asker may not know where it is itself.
	Place hint.Place
	// Members and Keepers are whom to ask before the item is called absent, if the read asked for a referral.
	Members, Keepers []transport.Contact
	// BlockCaches are caches of the block that a locator names, if that is hot.
	BlockCaches []transport.Contact
	// Pusher, unless it is zero, is the peer to which the read's warrant has been passed.
	Pusher transport.ID
	// Unsure, with StatusNotHere, says that the peer has just started, so its lists may leave out the holders.
	Unsure bool
	// Network, with StatusNotHere, is the one that the peer speaks for, or zero. Its lowest bit is not sent.
	Network history.Mark
}

// word returns the last field, whose meaning depends on the status.
func (a *Answer) word() uint64 {
	switch {
	case a.Status != StatusNotHere:
		return uint64(a.Pusher)
	case a.Unsure:
		return uint64(a.Network) | 1
	}
	return uint64(a.Network) &^ 1
}

func (a *Answer) setWord(word uint64) {
	if a.Status == StatusNotHere {
		a.Network, a.Unsure = history.Mark(word&^1), word&1 != 0
	} else {
		a.Pusher = transport.ID(word)
	}
}

// An answer's first byte has a bit for each field that follows.
const (
	hasOffer = 1 << iota
	hasShortlist
	hasFirstList
	hasWord = hasFirstList << 4
)

func (a *Answer) lists() []*[]transport.Contact {
	return []*[]transport.Contact{&a.Contacts, &a.Members, &a.Keepers, &a.BlockCaches}
}

// Encode returns the reply, or with StatusParts its start.
func (a Answer) Encode() []byte {
	b := []byte{0}
	if a.Offer.Speed > 0 {
		b[0] |= hasOffer
		b = a.Offer.append(b)
	}
	if len(a.Shortlist) > 0 {
		b[0] |= hasShortlist
		b = AppendEntries(hint.Hint{Place: a.Place}.Append(b), a.Shortlist)
	}
	for i, list := range a.lists() {
		if len(*list) > 0 {
			b[0] |= hasFirstList << i
			b = AppendContacts(b, (*list)[:min(len(*list), MaxListed)])
		}
	}
	if word := a.word(); word != 0 {
		b[0] |= hasWord
		b = binary.BigEndian.AppendUint64(b, word)
	}
	return codec.AppendBytes([]byte{byte(a.Status)}, b)
}

// ReadAnswer reads the start of a reply that is still arriving. With StatusParts,
// the proof and the parts follow. A reply that ends early is malformed.
func ReadAnswer(in *bufio.Reader) (Answer, error) {
	status, err := in.ReadByte()
	if err != nil {
		return Answer{}, cutShort(err)
	}
	frame, err := readFrame(in, maxAnswer, nil)
	if err != nil {
		return Answer{}, cutShort(err)
	}
	a, r := Answer{Status: Status(status)}, codec.NewReader(frame)
	if a.Status > StatusBehind {
		r.Fail("unknown status")
	}
	lists := a.lists()
	bits := r.Int(2*hasWord - 1)
	if bits&hasOffer != 0 {
		a.Offer = readOffer(r)
	}
	if bits&hasShortlist != 0 {
		a.Place, a.Shortlist = hint.Read(r).Place, ReadEntries(r, nil)
	}
	for i, list := range lists {
		if bits&(hasFirstList<<i) != 0 {
			if *list = ReadContacts(r, nil); len(*list) == 0 || len(*list) > MaxListed {
				r.Fail("an empty or overlong list of peers")
			}
		}
	}
	if bits&hasWord != 0 {
		if a.setWord(r.Uint64()); a.word() == 0 {
			r.Fail("no pusher or network")
		}
	}
	return a, r.Finish()
}

// CutAnswer splits a whole reply into its answer and what follows.
func CutAnswer(reply []byte) (a Answer, rest []byte, err error) {
	in := bufio.NewReaderSize(bytes.NewReader(reply), 16)
	if a, err = ReadAnswer(in); err == nil {
		rest, err = io.ReadAll(in)
	}
	return a, rest, err
}
