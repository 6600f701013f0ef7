package disk

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
)

// Bytes is a size that people read and type: "5GB", "5 GB", "1.5 tb", "512MiB".
type Bytes int64

var bytesPattern = regexp.MustCompile(`^(\d+\.?\d*|\.\d+)\s*(?:([kmgt])(i?))?(b?)$`)

// UnmarshalText parses a number and a unit. KB to TB are powers of 1000, and
// KiB to TiB powers of 1024. A bare number counts bytes.
func (b *Bytes) UnmarshalText(text []byte) error {
	m := bytesPattern.FindStringSubmatch(strings.ToLower(strings.TrimSpace(string(text))))
	if m == nil {
		return fmt.Errorf("%q is not a size: write a number and a unit, such as 500MB, 2.5GB or 1TiB", text)
	}
	size, err := strconv.ParseFloat(m[1], 64)
	if m[2] != "" {
		base := 1000.0
		if m[3] != "" {
			base = 1024
		}
		size *= math.Pow(base, float64(strings.Index("kmgt", m[2])+1))
	}
	if err != nil || size >= 1<<62 {
		return fmt.Errorf("%q is too large a size", text)
	}
	*b = Bytes(math.Round(size))
	return nil
}

// String rounds to three digits, in powers of 1000.
func (b Bytes) String() string {
	size, units := float64(b), []string{"B", "kB", "MB", "GB", "TB", "PB", "EB"}
	for math.Abs(size) >= 999.5 {
		size, units = size/1000, units[1:]
	}
	return fmt.Sprintf("%.3g %s", size, units[0])
}
