package fetch

import (
	"context"

	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

// Seal lets a fuzzer get past the checksum.
var Seal = seal

// Time has the Fetcher ping a peer, and keep it as a guide if it is near.
func (f *Fetcher) Time(c transport.Contact) {
	if _, err := f.Do(context.Background(), c, transport.Ask{Body: wire.Ping{}.Encode(), Expect: 1000}); err == nil {
		f.timeCall(c, hint.Place{}, true)
	}
}
