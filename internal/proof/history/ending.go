package history

import (
	"fmt"

	"golang.org/x/mod/sumdb/tlog"
)

// CheckEpoch returns nil if p is the last header of an epoch, and the hashes are those of all that epoch's headers.
func (p Proven) CheckEpoch(hashes [][32]byte) error {
	_, err := p.ending(hashes)
	return err
}

func (p Proven) ending(hashes [][32]byte) (epoch, error) {
	if p.number%EpochSize != EpochSize-1 || len(p.path) < epochHeight || len(hashes) != EpochSize {
		return epoch{}, fmt.Errorf("%w: block %d does not end an epoch of %d header hashes", ErrInvalid, p.number, len(hashes))
	}
	e := epoch{}.grow(hashes)
	if e.root() != climb(p.number, p.hash, p.path[:epochHeight]) {
		return epoch{}, fmt.Errorf("%w: the headers of epoch %d miss its root", ErrInvalid, p.number/EpochSize)
	}
	return e, nil
}

// Across completes the proof with the header hashes of its block's epoch, and that epoch's last header from an [Anchor].
// The result rests on the pin. It fails as [Unlinked.VerifyLink] does.
func (u *Unlinked) Across(last Proven, hashes [][32]byte) (Proven, error) {
	if u.PastPin() {
		return Proven{}, u
	}
	e, err := last.ending(hashes)
	if err != nil || last.under == nil || last.number/EpochSize != u.Block()/EpochSize {
		return Proven{}, fmt.Errorf("%w: the hashes are not those of block %d's epoch", ErrInvalid, u.Block())
	}
	var link []byte
	for _, n := range u.Gap().nodes() {
		var h tlog.Hash
		if n.height < epochHeight {
			h = e.at(n)
		} else {
			h, _ = last.lookup(n) // a link without it misses the pin
		}
		link = append(link, h[:]...)
	}
	return u.VerifyLink(link)
}
