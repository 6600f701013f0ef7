package history

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// maxNotaries keeps the root file small.
const maxNotaries = 8

// A Notary is a peer whose word other peers take that a client receives at an address. That saves the client
// time. A notary is trusted only not to aim replies at a third party, and has no say in any answer.
type Notary struct {
	// Key is the peer's own, an Ed25519 key.
	Key [32]byte
	// Addr is HOST:PORT.
	Addr string
}

// String returns the notary as KEY@HOST:PORT.
func (n Notary) String() string { return fmt.Sprintf("%#x@%s", n.Key, n.Addr) }

// ParseNotaries reads up to 8 of what [Notary.String] returns, with distinct keys.
func ParseNotaries(texts []string) (notaries []Notary, err error) {
	if len(texts) > maxNotaries {
		return nil, fmt.Errorf("it has %d notaries, and the limit is %d", len(texts), maxNotaries)
	}
	for i, text := range texts {
		n, err := parseNotary(text)
		if err != nil {
			return nil, fmt.Errorf("notary %d is not KEY@HOST:PORT: %w", i+1, err)
		}
		if slices.ContainsFunc(notaries, func(other Notary) bool { return other.Key == n.Key }) {
			return nil, fmt.Errorf("notary %d is listed twice", i+1)
		}
		notaries = append(notaries, n)
	}
	return notaries, nil
}

func parseNotary(text string) (Notary, error) {
	hex, addr, _ := strings.Cut(text, "@")
	key, ok := parseHex32(hex)
	if addr = strings.TrimSpace(addr); !ok {
		return Notary{}, errors.New("its key is not 64 hex digits")
	} else if !isHostPort(addr) {
		return Notary{}, fmt.Errorf("its address is %q", addr)
	}
	return Notary{[32]byte(key), addr}, nil
}

// NotaryKeys returns the keys of the root file's notaries.
func (r *Root) NotaryKeys() (keys [][32]byte) {
	for _, n := range r.Notaries {
		keys = append(keys, n.Key)
	}
	return keys
}
