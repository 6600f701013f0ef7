package item

import (
	"encoding/binary"
	"fmt"
	"math/bits"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/proof/history"
)

// A holder that was away when an epoch closed needs that epoch's header hashes to prove its items through a later pin, and peers
// that joined since never saw them. So they are an item. It is of the history alone, and no [Verifier] needs to know it.

// EpochKey returns the key of an epoch's header hashes. Its shard is the last bits of the epoch's number, reversed, as a bundle's is of its block's.
func EpochKey(epoch uint64) Key {
	k := Key{Kind: Epoch}
	binary.BigEndian.PutUint32(k.Name[:], bits.Reverse32(uint32(epoch)))
	return k
}

// EpochEnd returns an epoch's last block, which proves its item.
func EpochEnd(epoch uint64) uint64 { return (epoch+1)*history.EpochSize - 1 }

// NewEpoch returns the item of an epoch's header hashes.
func NewEpoch(epoch uint64, hashes [][32]byte) Item {
	return Item{Key: EpochKey(epoch), Block: EpochEnd(epoch), Parts: []Part{{Data: history.AppendHashes(nil, hashes)}}}
}

// EpochHashes returns the header hashes in the data of an epoch's item.
func EpochHashes(data []byte) [][32]byte { return history.ReadHashes(codec.NewReader(data)) }

func openEpoch(key Key, header history.Proven, head Part) (Check, error) {
	if key != EpochKey(header.Number()/history.EpochSize) || len(head.Data) != 32*history.EpochSize || len(head.Blobs) > 0 {
		return nil, fmt.Errorf("%w: block %d proves no such %v", ErrInvalid, header.Number(), key)
	}
	if err := header.CheckEpoch(EpochHashes(head.Data)); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return epochCheck{}, nil
}

type epochCheck struct{}

func (epochCheck) Parts() int      { return 1 }
func (epochCheck) Feed(Part) error { return fmt.Errorf("%w: an epoch has only one part", ErrInvalid) }
