package host

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/larchain/tracewell/internal/storage/disk"
)

// Bandwidth is a speed in bytes a second. Zero stands for no limit.
type Bandwidth int64

// minBandwidth is what pings and audits need, with a little to spare.
const minBandwidth = 100_000 / 8

// A lone "b" is refused: "10mb" is written for both bits and bytes, and the
// wrong guess would take eight times what was offered.
var bandwidthPattern = regexp.MustCompile(`^([\d.]+\s*(?i:[kmg]i?)?)(?:((?i:bits?(?:/s)?)|b/s|bps)|B(?:/s|ps)?)$`)

// UnmarshalText reads "10Mbit/s", "10 Mbps", "2MB/s", "500KiB" or "0".
func (b *Bandwidth) UnmarshalText(text []byte) error {
	trimmed := strings.TrimSpace(string(text))
	if trimmed == "0" {
		*b = 0
		return nil
	}
	var size disk.Bytes
	m := bandwidthPattern.FindStringSubmatch(trimmed)
	if m == nil || size.UnmarshalText([]byte(m[1])) != nil {
		return fmt.Errorf("%q is not a speed: write bits or bytes a second, such as 10Mbit/s or 2MB/s", text)
	}
	if m[2] != "" {
		size /= 8
	}
	if size < minBandwidth {
		return fmt.Errorf("%s is too slow: a peer needs at least 100kbit/s", trimmed)
	}
	*b = Bandwidth(size)
	return nil
}
