package codec_test

import (
	"bytes"
	"errors"
	"testing"

	"github.com/larchain/tracewell/internal/base/codec"
)

func TestUnsealNoticesAnyChangeOrCut(t *testing.T) {
	sealed := codec.Seal([]byte("123456789"))
	if want := "123456789\xcb\xf4\x39\x26"; string(sealed) != want {
		t.Fatalf("sealed = %q, want %q", sealed, want)
	}
	if r := codec.Unseal(sealed); string(r.Rest()) != "123456789" || r.Finish() != nil {
		t.Errorf("a sound seal does not open: %v", r.Err())
	}
	for i := range sealed {
		changed := bytes.Clone(sealed)
		changed[i] ^= 1
		for _, damaged := range [][]byte{changed, sealed[:i]} {
			if err := codec.Unseal(damaged).Err(); !errors.Is(err, codec.ErrMalformed) {
				t.Errorf("Unseal(%q) gives %v", damaged, err)
			}
		}
	}
}
