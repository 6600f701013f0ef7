package dishonest

import (
	"bufio"
	"bytes"
	"context"
	"slices"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/overlay/logsync"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
)

// boastedSpeed, in bytes a second, is that of the fastest honest line.
const boastedSpeed = 100e6 / 8

// junk makes every offer the best that it can be, and spoils all data and links. Asked
// for an item that it lacks, it sends another. Asked a question, it mostly gives a well-formed lie.
func (a *Actor) junk(ctx context.Context, x exchange) []byte {
	reply := x.resp.Body
	read, err := wire.DecodeRead(x.req.Body)
	if err != nil {
		if x.hasData() || x.kind() == logsync.TypeLink {
			return a.spoil(reply, 0, len(reply))
		}
		return reply
	}
	if read.Question != nil && a.intN(4) > 0 {
		if lie := a.misanswer(ctx, x, read); lie != nil {
			return lie
		}
	}
	if reply = reworded(reply, boast); x.reads(wire.StatusOffer) {
		a.remember(read.Key)
		return reply
	}
	if !x.hasData() || a.intN(4) == 0 {
		if decoy := a.decoy(ctx, x, read); decoy != nil {
			return decoy
		}
	}
	if !x.hasData() || len(reply) == 1 {
		return reply
	}
	a.remember(read.Key)
	_, data, _ := wire.CutAnswer(reply)
	return a.spoil(reply, 1, max(len(data), 1))
}

// boast gives an offer the fastest line and no queue.
func boast(answer *wire.Answer) {
	if answer.Offer.Speed > 0 {
		answer.Offer.Speed, answer.Offer.Wait = boastedSpeed, 0
	}
}

// reworded returns the reply to a read with another answer, and the same parts.
func reworded(reply []byte, change func(*wire.Answer)) []byte {
	answer, parts, err := wire.CutAnswer(reply)
	if err != nil {
		return reply
	}
	change(&answer)
	return append(answer.Encode(), parts...)
}

func (a *Actor) remember(held item.Key) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if last := a.decoys[held.Kind][0]; last != held {
		a.decoys[held.Kind] = [2]item.Key{held, last}
	}
}

// decoy returns the true reply to the same read of another item, or nil.
func (a *Actor) decoy(ctx context.Context, x exchange, read wire.Read) []byte {
	a.mu.Lock()
	held := a.decoys[read.Key.Kind]
	a.mu.Unlock()
	if held[0] == read.Key {
		held[0] = held[1]
	}
	if read.Key = held[0]; read.Key == (item.Key{}) {
		return nil
	}
	x.req.Body = read.Encode()
	if x.resp = x.honest.Serve(ctx, x.req).Whole(); x.resp.Body == nil || !x.hasData() && !x.reads(wire.StatusOffer) {
		return nil
	}
	return x.resp.Body
}

// spoil returns a copy of a reply that is wrong in one place among the frames
// that begin at start: a changed byte, a cut, or a piece left out. The byte is
// among so many last ones, since an answer's offer and directions can be anything.
func (a *Actor) spoil(reply []byte, start, checked int) []byte {
	at := start + a.intN(len(reply)-start)
	switch a.intN(3) {
	case 0:
		reply = slices.Clone(reply)
		reply[max(at, len(reply)-checked)] ^= byte(1 + a.intN(255))
		return reply
	case 1:
		return reply[:at]
	}
	return a.omit(reply, start)
}

// omit keeps a reply's framing sound, and leaves out one frame or its last hash.
func (a *Actor) omit(reply []byte, start int) []byte {
	const hashSize = 32
	var frames [][]byte
	for r := bufio.NewReader(bytes.NewReader(reply[start:])); ; {
		frame, err := wire.ReadFrame(r)
		if err != nil {
			break
		}
		frames = append(frames, frame)
	}
	if i := a.intN(len(frames)); len(frames[i]) > hashSize && a.intN(2) == 0 {
		frames[i] = frames[i][:len(frames[i])-hashSize]
	} else {
		frames = slices.Delete(frames, i, i+1)
	}
	spoiled := slices.Clone(reply[:start])
	for _, frame := range frames {
		spoiled = codec.AppendBytes(spoiled, frame)
	}
	return spoiled
}
