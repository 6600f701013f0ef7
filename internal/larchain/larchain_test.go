package larchain

import (
	"bytes"
	"encoding"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/holiman/uint256"

	"github.com/larchain/tracewell/internal/base/codec"
)

func sampleBlock() *Block {
	return &Block{
		Header{Rules: 1, Number: 300, Time: 1_700_000_000, GasUsed: 21_000, TxCount: 2, ParentHash: Hash{1}, TxRoot: Hash{2}, ReceiptRoot: Hash{3}, StateRoot: Hash{4}},
		[]*Transaction{
			{From: Address{0x11}, To: &Address{0x22}, Nonce: 1, Gas: 21_016, Value: uint256.Int{1000}, Input: []byte{0xab}},
			{From: Address{0x11}, Nonce: 2, Gas: 60_000, Input: []byte{}},
		},
	}
}

// docs/protocol/larchain.md has the same vectors.
func TestVectors(t *testing.T) {
	b := sampleBlock()
	receipt := Receipt{GasUsed: 21_016, Logs: []Log{{Address: Address{0x22}, Topics: []Hash{{5}}, Data: []byte{0xcd}}}}
	for _, v := range []struct {
		name string
		got  fmt.Stringer
		want string
	}{
		{"transaction", Bytes(b.Transactions[0].Append(nil)), "0x11000000000000000000000000000000000000000122000000000000000000000000000000000000000198a4010203e801ab"},
		{"transaction hash", b.Transactions[0].Hash(), "0x7ecf9ea615f5be4aa967c1256f67318b5b519704bd76293b2e5de038bb5b3c60"},
		{"receipt hash", receipt.Hash(), "0xb2d2c00019cca368966d38cd2ddc283d84c5108165b89542b705c79e440689bc"},
		{"header hash", b.Header.Hash(), "0x399408fbba01202efd7ac1c340626cb69451c0ce8d58b6cd7c2d6c91c34d6585"},
		{"list root", ListRoot([]Hash{{1}, {2}, {3}}), "0x83321a2170df273556518262f8f213c2739fd034342689a81e053ac641e687b6"},
		{"account", Bytes(Account{Nonce: 1, Balance: uint256.Int{1000}}.Value()), "0x010203e8"},
		{"slot path", SlotKey(Address{0x22}, Hash{5}).Path(), "0xecb1c7ed68923a45cbff426107b1989579486c7f2ad2fb1a5af71b2a68af9e8f"},
	} {
		if v.got.String() != v.want {
			t.Errorf("%s = %v, want %s", v.name, v.got, v.want)
		}
	}
}

func TestBlockRoundTrip(t *testing.T) {
	want := sampleBlock()
	encoded := want.Append(nil)
	r := codec.NewReader(encoded)
	if got := ReadBlock(r); r.Finish() != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("decoded %+v, %v", got, r.Err())
	}
	for n := range encoded {
		r := codec.NewReader(encoded[:n])
		if ReadBlock(r); r.Err() == nil {
			t.Errorf("accepted the first %d bytes", n)
		}
	}
}

func TestEveryHeaderByteIsHashed(t *testing.T) {
	header := sampleBlock().Header
	for i := range header.Append(nil) {
		changed := header.Append(nil)
		changed[i] ^= 1
		r := codec.NewReader(changed)
		if ReadHeader(r).Hash() == header.Hash() && r.Finish() == nil {
			t.Errorf("byte %d does not enter the hash", i)
		}
	}
}

func FuzzBlockHasOneEncoding(f *testing.F) {
	f.Add(sampleBlock().Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		r := codec.NewReader(data)
		if b := ReadBlock(r); r.Finish() == nil && !bytes.Equal(b.Append(nil), data) {
			t.Errorf("accepted a second encoding of %+v", b)
		}
	})
}

func FuzzValueHasOneEncoding(f *testing.F) {
	f.Add(Account{7, uint256.Int{0, 1}, Hash{9}}.Value())
	f.Add([]byte{0, 0})
	f.Add([]byte{1, 1, 0})
	f.Add(append([]byte{1, 0}, make([]byte, 32)...))
	f.Add(bytes.Repeat([]byte{1}, 33))
	f.Fuzz(func(t *testing.T, value []byte) {
		if a, err := ParseAccount(value); err == nil && (!bytes.Equal(a.Value(), value) || len(value) > MaxValueSize) {
			t.Errorf("accepted a second encoding of %+v", a)
		}
		if word, err := ParseSlot(value); err == nil && !bytes.Equal(SlotValue(word), value) {
			t.Errorf("accepted a second encoding of %v", word)
		}
	})
}

func TestListPaths(t *testing.T) {
	var leaves []Hash
	for count := 1; count <= 70; count++ {
		leaves = append(leaves, Hash{byte(count)})
		root := ListRoot(leaves)
		if ListRoot(append(slices.Clone(leaves), leaves[count-1])) == root {
			t.Errorf("%d leaves: repeating the last keeps the root", count)
		}
		tree := NewListTree(leaves)
		for i := range leaves {
			path := tree.Path(i)
			for claimed := -1; claimed <= count; claimed++ {
				got, ok := ListRootFromPath(leaves[i], claimed, count, path)
				if proved := ok && got == root; proved != (claimed == i) {
					t.Fatalf("leaf %d of %d, claimed to be %d: proved = %v", i, count, claimed, proved)
				}
			}
			if _, ok := ListRootFromPath(leaves[i], i, count, append(path, Hash{})); ok {
				t.Fatalf("leaf %d of %d: accepted a surplus hash", i, count)
			}
		}
	}
}

func TestTextAsPeopleTypeIt(t *testing.T) {
	type text interface {
		encoding.TextMarshaler
		encoding.TextUnmarshaler
	}
	digits := strings.Repeat("ab", 32)
	for _, c := range []struct {
		into     text
		in, want string
	}{
		{new(Hash), " 0X" + strings.ToUpper(digits) + "\r\n", "0x" + digits},
		{new(Hash), digits, "0x" + digits},
		{new(Hash), digits[1:], "a hash has 64 hex digits, not 63"},
		{new(Hash), "0xO" + digits[1:], `"O" is not a hex digit`},
		{new(Address), digits, "an address has 40 hex digits, not 64"},
		{new(Bytes), "", "0x"},
		{new(Bytes), "0x123", "bytes need an even number of hex digits, not 3"},
		{new(Bytes), "\x1b[2J", `"\x1b" is not a hex digit`},
		{new(Quantity), "0x00Ff", "0xff"},
		{new(Quantity), "10", `"10" is not 0x and a hex number of up to 64 bits`},
	} {
		var got []byte
		if err := c.into.UnmarshalText([]byte(c.in)); err != nil {
			got = []byte(err.Error())
		} else {
			got, _ = c.into.MarshalText()
		}
		if string(got) != c.want {
			t.Errorf("%T from %q: %s, want %s", c.into, c.in, got, c.want)
		}
	}
}
