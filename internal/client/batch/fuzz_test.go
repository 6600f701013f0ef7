package batch

import "testing"

func FuzzParseRange(f *testing.F) {
	for _, text := range []string{"1..9", " 0x10 - 0x20 ", "9..1", "1..18446744073709551615"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		const most = 100
		list, isRange, err := ParseRange(text)
		if !isRange || err != nil {
			return
		}
		var given int64
		for range list.Targets {
			if given++; given == most {
				break
			}
		}
		if given == 0 || given != min(list.Len, most) {
			t.Fatalf("%q has the length %d, and gave %d targets", text, list.Len, given)
		}
	})
}
