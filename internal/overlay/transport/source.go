package transport

import "time"

// A Source is the end of a reply, which stays on the disk. It is read a train at a time, as the
// caller's window opens, so a slow caller holds almost no memory. One goroutine at a time uses it.
type Source interface {
	Len() int
	// Fill reads len(p) bytes from an offset. They are the same each time, or else it fails.
	Fill(p []byte, off int) error
	// Memory returns about how many bytes it holds.
	Memory() int
}

// maxFilling is how many trains are read from their sources at once. A disk that stalls then holds up only such replies.
const maxFilling = 4

// Len returns the length of the reply.
func (r Response) Len() int {
	if r.Rest == nil {
		return len(r.Body)
	}
	return len(r.Body) + r.Rest.Len()
}

// Whole returns the response with all of its reply in Body, or the zero one if that cannot be read.
func (r Response) Whole() Response {
	if r.Rest == nil {
		return r
	}
	body := make([]byte, r.Len())
	if fill(body, 0, r.Body, r.Rest) != nil {
		return Response{}
	}
	r.Body, r.Rest = body, nil
	return r
}

// fill reads from an offset of the reply that is body and then rest.
func fill(p []byte, off int, body []byte, rest Source) error {
	n := copy(p, body[min(off, len(body)):])
	if n == len(p) {
		return nil
	}
	return rest.Fill(p[n:], off+n-len(body))
}

// transmitSource is [server.transmit] for a reply with a source. It resets the call if that fails.
func (s *server) transmitSource(c *call, seqs []int) {
	buf := trains.Get().(*train)
	defer trains.Put(buf)
	t, plain := c.transfer, buf[:0]
	var err error
	for rest := seqs; len(rest) > 0 && err == nil; {
		n := consecutive(rest)
		from, to := offset(rest[0], t.seal.length), offset(rest[0]+n, t.seal.length)
		err = fill(plain[len(plain):len(plain)+to-from], from, t.body, t.rest)
		plain, rest = plain[:len(plain)+to-from], rest[n:]
	}
	if err == nil {
		s.transmit(c, seqs, func(seq int) (payload []byte) {
			n := pieceLength(seq, t.seal.length)
			payload, plain = plain[:n], plain[n:]
			return payload
		})
	} else {
		s.e.send(signal(typeReset, c.id), c.id.from, Background)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	t.filling, s.sender.filling = false, s.sender.filling-1
	if err != nil && s.calls[c.id] == c {
		s.drop(c)
	}
	t.active = time.Now()
	s.sender.signal()
}
