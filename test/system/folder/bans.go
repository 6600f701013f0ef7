package folder

import (
	"bytes"
	"encoding/binary"
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
)

// Bans are the contents of ban files. Beside the banned keys, those have the address of each liar for a day or more.
type Bans [][]byte

// ReadBans reads those of the clients' state folders that match any of the patterns.
func ReadBans(states ...string) (bans Bans) {
	for _, pattern := range states {
		paths, _ := filepath.Glob(filepath.Join(pattern, "*", "bans*"))
		for _, path := range paths {
			file, err := os.ReadFile(path)
			if errors.Is(err, os.ErrNotExist) { // A running client has merged it into a new one.
				return ReadBans(states...)
			}
			bans = append(bans, file)
		}
	}
	return bans
}

// Has reports whether a peer at an address was banned.
func (b Bans) Has(addr netip.AddrPort) bool {
	saved := binary.BigEndian.AppendUint16(addr.Addr().AsSlice(), addr.Port())
	return slices.ContainsFunc(b, func(file []byte) bool { return bytes.Contains(file, saved) })
}
