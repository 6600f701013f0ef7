package folder

import (
	"bytes"
	"encoding/binary"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
)

// Bans reports whether an address is in a ban file of the clients' state folders that match a pattern.
func Bans(states string, addr netip.AddrPort) bool {
	paths, _ := filepath.Glob(filepath.Join(states, "*", "bans*"))
	return slices.ContainsFunc(paths, func(path string) bool {
		bans, _ := os.ReadFile(path)
		return bytes.Contains(bans, binary.BigEndian.AppendUint16(addr.Addr().AsSlice(), addr.Port()))
	})
}
