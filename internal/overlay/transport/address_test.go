package transport_test

import (
	"net/netip"
	"strings"
	"testing"

	"github.com/larchain/tracewell/internal/overlay/transport"
)

func TestSpecialRangesAreNotPublic(t *testing.T) {
	for want, list := range map[bool]string{
		true: "1.2.3.4 100.63.255.255 100.128.0.0 198.20.0.1 223.255.255.1 ::ffff:1.2.3.4 2001:200::1 2a00::1",
		false: `0.1.2.3 10.0.0.1 100.64.0.1 127.0.0.1 169.254.0.1 172.16.0.1 192.0.0.8 192.0.2.1 192.88.99.1 192.168.0.1
			198.19.0.1 198.51.100.1 203.0.113.1 224.0.0.1 240.0.0.1 255.255.255.255 ::ffff:100.64.0.1 :: ::1 ::a00:1
			64:ff9b::a00:1 100::1 2001::1 2001:db8::1%1 2002:a00:1::1 3fff::1 fc00::1 fe80::1 fec0::1 ff02::1`,
	} {
		for text := range strings.FieldsSeq(list) {
			if got := transport.IsPublic(netip.MustParseAddr(text)); got != want {
				t.Errorf("IsPublic(%s) = %v", text, got)
			}
		}
	}
}

func TestHostOf(t *testing.T) {
	for ip, want := range map[string]string{"1.2.3.4": "1.2.3.4/32", "::ffff:1.2.3.4": "1.2.3.4/32", "2a00:1:2:3:4::5": "2a00:1:2:3::/64"} {
		if got := transport.HostOf(netip.MustParseAddr(ip)).String(); got != want {
			t.Errorf("HostOf(%s) = %s, want %s", ip, got, want)
		}
	}
}
