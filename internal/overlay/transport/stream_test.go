package transport

import (
	"crypto/ed25519"
	"crypto/sha256"
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"
)

// A deafConn sends nowhere, and receives nothing until it is closed.
type deafConn struct {
	Conn
	closed chan struct{}
}

func (c deafConn) ReadFromUDPAddrPort([]byte) (int, netip.AddrPort, error) {
	<-c.closed
	return 0, netip.AddrPort{}, net.ErrClosed
}

func (deafConn) WriteToUDPAddrPort(b []byte, _ netip.AddrPort) (int, error) { return len(b), nil }

func (c deafConn) Close() error {
	close(c.closed)
	return nil
}

// FuzzSealedPieces plays a peer that owns its key and keeps no other rule. Each
// four bytes of the script are one piece: flags, sequence, the pieces in the reply, and length.
func FuzzSealedPieces(f *testing.F) {
	const intro, newSalt, pause, isSpare, full = 1, 2, 4, 8, 255
	f.Add([]byte{intro, 0, 1, full})
	f.Add([]byte{intro, 0, 2, full, newSalt, 1, 3, full, newSalt, 3, 3, full, newSalt | pause, 2, 3, 7})
	f.Add([]byte{intro, 0, 200, full, 0, 1, 200, 0, 0, 150, 200, full, isSpare, 0, 200, full})
	f.Add([]byte{0, 1, 5, full, intro, 0, 5, full, isSpare, 0, 5, full, isSpare, 0, 5, full, isSpare, 3, 5, full, 0, 4, 5, full, 0, 3, 5, full})
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	public := PublicKey(key.Public().(ed25519.PublicKey))
	f.Fuzz(func(t *testing.T, script []byte) {
		synctest.Test(t, func(t *testing.T) {
			e := New(deafConn{closed: make(chan struct{})}, Config{})
			defer e.Close()
			shared, err := newExchange(key, 1).agree(e.exchange.public)
			if err != nil {
				t.Fatal(err)
			}
			s := e.Open(t.Context(), Contact{ID: public.ID()}, Ask{})
			read := make(chan Reply)
			go func() {
				reply, _ := s.Finish()
				read <- reply
			}()
			for ; len(script) >= 4; script = script[4:] {
				flags, seq, length := script[0], int(script[1]), int(script[3])
				seal := sealer{call: s.id, salt: uint64(flags & newSalt), length: offset(int(script[2]), MaxReply), key: &public, token: 1}
				seal.aead = shared.replyCipher(public, sha256.Sum256(nil), s.id, seal.salt)
				if flags&isSpare != 0 {
					seq += firstSpare
				}
				if buf := make([]byte, 0, MaxDatagram); flags&intro != 0 {
					e.dispatch(seal.intro(buf, seq, make([]byte, length*introPayload/full)), s.to.Addr)
				} else {
					e.dispatch(seal.data(buf, seq, make([]byte, length*dataPayload/full)), s.to.Addr)
				}
				if synctest.Wait(); flags&pause != 0 {
					time.Sleep(time.Second)
				}
			}
			reply := <-read
			// Whoever judges a reply by its progress must be able to count on that.
			if s.window != nil && s.flow.Received < (len(s.pieces)-s.window.missing-1)*introPayload {
				t.Errorf("%d pieces were taken, with %d bytes in all", len(s.pieces)-s.window.missing, s.flow.Received)
			}
			if reply.Body != nil && len(reply.Body) != s.flow.Total {
				t.Errorf("a reply of %d bytes was announced as %d", len(reply.Body), s.flow.Total)
			}
		})
	})
}
