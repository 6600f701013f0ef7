package portmap

import "testing"

func FuzzParseAnswer(f *testing.F) {
	f.Add(append([]byte{pcpVersion, pcpResponse | pcpMap}, make([]byte, 58)...))
	f.Fuzz(func(t *testing.T, packet []byte) {
		if _, err := (pcpMessage{}).parseAnswer(packet); err == nil && (len(packet) < 60 || packet[3] != 0) {
			t.Errorf("%x passed for a success", packet)
		}
	})
}
