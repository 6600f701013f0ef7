package portmap

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"time"
)

// These are from RFC 6887, sections 7 and 11.1.
const (
	pcpPort     = 5351
	pcpVersion  = 2
	pcpMap      = 1
	pcpResponse = 0x80
	pcpMaxSize  = 1100
	protocolUDP = 17
)

// A pcpMessage is a MAP request, or its response.
type pcpMessage struct {
	Version, Opcode, _, Result uint8
	Lifetime                   uint32
	// Client is the asker's address. A response has the router's epoch here.
	Client          [16]byte
	Nonce           [12]byte
	Protocol        uint8
	_               [3]byte
	Inside, Outside uint16
	OutsideAddr     [16]byte
}

// mapByPCP has a router forward an outside port. Only the nonce that made a mapping can renew or end it.
func mapByPCP(r Router, secret []byte, inside, wanted uint16) (grant, error) {
	mac := hmac.New(sha256.New, secret)
	fmt.Fprintln(mac, "tracewell PCP nonce", r.Addr, r.Local, inside)
	request := pcpMessage{
		Version: pcpVersion, Opcode: pcpMap, Lifetime: uint32(lease.Seconds()), Client: r.Local.As16(),
		Nonce: [12]byte(mac.Sum(nil)), Protocol: protocolUDP, Inside: inside, Outside: wanted, OutsideAddr: netip.IPv4Unspecified().As16(),
	}
	answer, err := request.send(r)
	return grant{outside: answer.Outside, lifetime: time.Duration(answer.Lifetime) * time.Second, release: func() error {
		request.Lifetime, request.Outside = 0, 0
		_, err := request.send(r)
		return err
	}}, err
}

func (m pcpMessage) send(r Router) (pcpMessage, error) {
	conn, err := net.DialUDP("udp", &net.UDPAddr{IP: r.Local.AsSlice()}, &net.UDPAddr{IP: r.Addr.AsSlice(), Port: pcpPort})
	if err != nil {
		return pcpMessage{}, err
	}
	defer conn.Close()
	const tries = 3
	packet := make([]byte, pcpMaxSize)
	for range tries {
		if err := errors.Join(conn.SetDeadline(time.Now().Add(answerTime/tries)), binary.Write(conn, binary.BigEndian, m)); err != nil {
			return pcpMessage{}, err
		}
		n, err := conn.Read(packet)
		if err == nil {
			return m.parseAnswer(packet[:n])
		} else if !errors.Is(err, os.ErrDeadlineExceeded) {
			return pcpMessage{}, err
		}
	}
	return pcpMessage{}, errors.New("the router did not answer")
}

func (m pcpMessage) parseAnswer(packet []byte) (a pcpMessage, err error) {
	switch {
	case binary.Read(bytes.NewReader(packet), binary.BigEndian, &a) != nil || a.Version != pcpVersion:
		err = errors.New("the router does not speak it")
	case a.Result != 0:
		err = fmt.Errorf("the router refused, with result %d", a.Result)
	case a.Opcode != pcpResponse|pcpMap || a.Nonce != m.Nonce || a.Protocol != m.Protocol || a.Inside != m.Inside:
		err = errors.New("the router answered another request")
	}
	return a, err
}
