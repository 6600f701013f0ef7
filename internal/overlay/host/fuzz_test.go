package host

import "testing"

func FuzzOptions(f *testing.F) {
	for _, text := range []string{"10Mbit/s", "2.5 MiB", "0", "192.0.2.7", "peer.example:1", "[2001:db8::7]:7847"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var speed Bandwidth
		if speed.UnmarshalText([]byte(text)) == nil && speed != 0 && speed < minBandwidth {
			t.Errorf("%q is the speed %d", text, speed)
		}
		if addr, err := ParseAdvertised(text, 7847); err == nil && addr != "" {
			if again, err := ParseAdvertised(string(addr), 1); err != nil || again != addr {
				t.Errorf("%q is %v, which reads back as %v (%v)", text, addr, again, err)
			}
		}
	})
}
