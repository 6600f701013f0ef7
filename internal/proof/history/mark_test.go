package history

import (
	"bytes"
	"crypto/ed25519"
	"testing"
)

func TestMarksTellNetworksApart(t *testing.T) {
	keys := func(b byte) []ed25519.PublicKey {
		return []ed25519.PublicKey{bytes.Repeat([]byte{b}, ed25519.PublicKeySize)}
	}
	own := (&Root{ChainID: 1, ShardBits: 8, attesters: keys(1)}).Mark()
	for name, c := range map[string]struct {
		root    Root
		differs bool
	}{
		"the same":        {Root{ChainID: 1, ShardBits: 8, attesters: keys(1)}, false},
		"a pin alone":     {Root{ChainID: 1, ShardBits: 8}, false},
		"another chain":   {Root{ChainID: 2, ShardBits: 8}, true},
		"other shards":    {Root{ChainID: 1, ShardBits: 9, attesters: keys(1)}, true},
		"other attesters": {Root{ChainID: 1, ShardBits: 8, attesters: keys(2)}, true},
	} {
		if mark := c.root.Mark(); mark.Differs(own) != c.differs || own.Differs(mark) != c.differs {
			t.Errorf("%s: the marks are %x and %x", name, mark, own)
		}
	}
}
