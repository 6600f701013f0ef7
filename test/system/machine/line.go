package machine

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// A Datagram is one that enters a line. It is valid only during the call that is given it.
type Datagram struct {
	From, To netip.AddrPort
	Payload  []byte
}

// Interpose sends every UDP datagram of a prepared namespace through a line, until remove. It calls carry for one
// at a time, which gives one of a few delays, or loses the datagram.
func Interpose(carry func(Datagram) (delay time.Duration, arrives bool)) (remove func() error, err error) {
	const queue = 10_000
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	request, _ := unix.NewIfreq("line") // The name is short enough.
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
		return nil, errors.Join(err, unix.Close(fd))
	}
	device := os.NewFile(uintptr(fd), "line")
	if err := errors.Join(
		os.WriteFile("/proc/sys/net/ipv4/conf/line/route_localnet", []byte("1"), 0),
		os.WriteFile("/proc/sys/net/ipv4/conf/line/accept_local", []byte("1"), 0),
		ip("link set line up txqueuelen %d", queue),
		ip("route add 127.0.0.0/8 dev line src 127.0.0.1 table 400"),
		ip("rule add priority 400 iif lo ipproto udp table 400"),
	); err != nil {
		return nil, errors.Join(err, device.Close())
	}

	type packet struct {
		bytes []byte
		due   time.Time
	}
	deliver := func(underWay <-chan packet) {
		for p := range underWay {
			time.Sleep(time.Until(p.due))
			_, _ = device.Write(p.bytes) // A line may lose packets.
		}
	}
	go func() {
		underWay := map[time.Duration]chan packet{}
		for {
			b := make([]byte, 1500)
			n, err := device.Read(b)
			if err != nil {
				break
			}
			d, ok := parse(b[:n])
			if !ok {
				continue
			}
			if delay, arrives := carry(d); arrives {
				if underWay[delay] == nil {
					underWay[delay] = make(chan packet, queue)
					go deliver(underWay[delay])
				}
				underWay[delay] <- packet{b[:n], time.Now().Add(delay)}
			}
		}
		for _, packets := range underWay {
			close(packets)
		}
	}()
	return func() error {
		if lost := overflow(); lost != "0" {
			fmt.Printf("The checker's line was short of processor time, and lost %s datagrams that it should have carried.\n", lost)
		}
		return device.Close()
	}, nil
}

// overflow gives the count of packets that the kernel dropped because the line did not read them.
func overflow() string {
	const dropped = 11
	devices, _ := os.ReadFile("/proc/net/dev")
	_, counts, _ := strings.Cut(string(devices), "line:")
	if fields := strings.Fields(counts); len(fields) > dropped {
		return fields[dropped]
	}
	return "0"
}

// parse reads a UDP datagram from an IPv4 packet with no options.
func parse(packet []byte) (Datagram, bool) {
	const version, protocolAt, fromAt, toAt, udpAt, payloadAt = 0x45, 9, 12, 16, 20, 28
	if len(packet) < payloadAt || packet[0] != version || packet[protocolAt] != unix.IPPROTO_UDP {
		return Datagram{}, false
	}
	end := func(addrAt, portAt int) netip.AddrPort {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte(packet[addrAt:])), binary.BigEndian.Uint16(packet[portAt:]))
	}
	return Datagram{From: end(fromAt, udpAt), To: end(toAt, udpAt+2), Payload: packet[payloadAt:]}, true
}
