package vm

import "github.com/larchain/tracewell/internal/larchain"

// Touched returns the places in [Block.Reads] of the keys that the last transaction touched, accounts first.
func (b *Block) Touched() []uint32 {
	places := make([]uint32, 0, len(b.state.touchedAccounts)+len(b.state.touchedSlots))
	for _, a := range b.state.touchedAccounts {
		places = append(places, uint32(a.id))
	}
	for _, e := range b.state.touchedSlots {
		places = append(places, e.id)
	}
	return places
}

// Values returns the keys of [Block.Reads] with their present values.
func (b *Block) Values() []larchain.Write {
	values := make([]larchain.Write, len(b.state.reads))
	for i, r := range b.state.reads {
		values[i] = larchain.Write{Key: r.key(), Value: r.value()}
	}
	return values
}
