package transport_test

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"testing"
	"testing/synctest"

	"filippo.io/edwards25519"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/transport"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// times multiplies in GF(2^8), with the polynomial 0x11d.
func times(a, b byte) (product byte) {
	for ; b > 0; a, b = a<<1^a>>7*0x1d, b>>1 {
		product ^= a * (b & 1)
	}
	return product
}

// This caller uses only what docs/protocol/transport.md says.
func TestASecondCallerReadsAReply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size, total, spares = 10_000, 9, 2
		n := netsim.New(netsim.LAN(), 1)
		start(t, n, serverAddr, transport.Config{Handler: transport.HandlerFunc(serveContent)}, nil)
		conn, key, call := must(n.Listen(clientAddr, netsim.Client)), must(ecdh.X25519().NewPrivateKey(content(32))), []byte("callcall")
		defer conn.Close()
		receive := func() []byte {
			b := make([]byte, 1232)
			length, _, _ := conn.ReadFromUDPAddrPort(b)
			return b[:length]
		}
		must(conn.WriteToUDPAddrPort(slices.Concat([]byte{0x21}, call, key.PublicKey().Bytes(), make([]byte, 8), []byte{0x08 | 4, 1, 0, 4}, sized(size)), serverAddr))
		hello := receive()
		salt, peer, digest := hello[9:17], hello[23:55], sha256.Sum256(sized(size))
		shared := must(key.ECDH(must(ecdh.X25519().NewPublicKey(must(new(edwards25519.Point).SetBytes(peer)).BytesMontgomery()))))
		secret := must(hkdf.Extract(sha256.New, shared, []byte("tracewell transport 2 secret")))
		replyKey := sha256.Sum256(slices.Concat([]byte{0, 0, 0, 1}, secret, []byte("tracewell transport 2 reply"), peer, digest[:], call, salt))
		aead := must(cipher.NewGCM(must(aes.NewCipher(replyKey[:16]))))

		must(conn.WriteToUDPAddrPort(slices.Concat([]byte{0x22}, call, salt, []byte{0, 0, 0, 0, 0xff, 0xff, 0, total}), serverAddr))
		pieces := map[uint16][]byte{}
		for range total + spares {
			b, header, token := receive(), 23, 0
			if b[0] == 0x24 {
				header, token = 55, 8
			}
			pieces[binary.BigEndian.Uint16(b[17:])] = must(aead.Open(nil, b[11:23], b[header:], b[:header]))[token:]
		}
		var body []byte
		spare := make([]byte, 1193)
		for i := range byte(total) {
			body = append(body, pieces[uint16(i)]...)
			inverse := byte(1)
			for times(inverse, (192+1)^i) != 1 {
				inverse++
			}
			for at, b := range pieces[uint16(i)] {
				spare[at] ^= times(b, inverse)
			}
		}
		if !bytes.Equal(body, content(size)) || len(pieces[0]) != 1153 || !bytes.Equal(spare, pieces[0x8001]) {
			t.Error("the reply, or its second spare, is not as specified")
		}
	})
}
