package item

import (
	"errors"
	"fmt"
	"math"

	"github.com/larchain/tracewell/internal/proof/history"
)

var (
	// ErrInvalid marks bytes that no honest peer would send.
	ErrInvalid = errors.New("invalid proof")
	// ErrUnsupported marks a genuine item that follows rules which this
	// program does not know. Its sender has not lied.
	ErrUnsupported = errors.New("unsupported rules version")
)

// ReadableBelow returns the first block that a holder's verifier is known to lack the rules for, as after a fork, or the largest number.
// No later block is readable either. Only a proved leaf shows that, so no sender can lower it.
func ReadableBelow(v Verifier) uint64 {
	if bounded, ok := v.(interface{ ReadableBelow() uint64 }); ok {
		return bounded.ReadableBelow()
	}
	return math.MaxUint64
}

// Blame marks err as the sender's fault, unless it is marked already.
func Blame(err error) error {
	if errors.Is(err, ErrInvalid) || errors.Is(err, ErrUnsupported) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrInvalid, err)
}

// A WrongBlobError says that a part needs another blob in some place. It is
// an [ErrInvalid], unless the receiver itself supplied that blob.
type WrongBlobError struct {
	Index int      // in Part.Blobs
	Want  BlobHash // proved
}

func (e *WrongBlobError) Error() string {
	return fmt.Sprintf("%v: blob %d should have hash %x", ErrInvalid, e.Index, e.Want)
}

// Unwrap returns [ErrInvalid].
func (e *WrongBlobError) Unwrap() error { return ErrInvalid }

// A Verifier knows what one chain's items mean. It is safe for concurrent use.
type Verifier interface {
	// Open checks that head is the first part of the item under key, given a
	// header that history proves. It may keep head.
	Open(key Key, header history.Proven, head Part) (Check, error)
}

// An Indexer is a [Verifier] that can tell where a locator points.
type Indexer interface {
	// PartsFor returns how many parts of a block a locator's transaction needs, or zero if the block does not have it.
	PartsFor(locator Key, block uint64, head []byte) int
	// PartsAfter returns the same from the data of a locator that has passed its check.
	PartsAfter(block uint64, locator []byte) int
}

// A LocatorMaker is a [Verifier] that can also make a block's locators.
type LocatorMaker interface {
	Verifier
	// Locators returns all those of the block whose bundle's head a check has passed.
	Locators(head Check) []Item
}

// A Check verifies the parts of one item in order.
type Check interface {
	// Parts returns the number of parts in the item, the head included.
	Parts() int
	// Feed checks the next part, and may keep it. After an error the Check is
	// as it was before the call, so another sender's part can be tried.
	Feed(Part) error
}

// Verified is a whole item that has passed its checks. Only [Verify] fills one.
type Verified struct {
	item Item
	stub history.Stub
}

// Item returns the item, which the caller must not change.
func (v Verified) Item() Item { return v.item }

// Stub returns the piece of history that a holder keeps beside the item.
func (v Verified) Stub() history.Stub { return v.stub }

// Open is [Verifier.Open] for any kind of item.
func Open(v Verifier, key Key, header history.Proven, head Part) (Check, error) {
	if key.Kind == Epoch {
		return openEpoch(key, header, head)
	}
	return v.Open(key, header, head)
}

// Verify checks that parts are the whole item under key, and nothing more.
func Verify(v Verifier, key Key, header history.Proven, parts []Part) (Verified, error) {
	if len(parts) == 0 {
		return Verified{}, fmt.Errorf("%w: %v has no head", ErrInvalid, key)
	}
	check, err := Open(v, key, header, parts[0])
	if err != nil {
		return Verified{}, err
	}
	if check.Parts() != len(parts) {
		return Verified{}, fmt.Errorf("%w: %v has %d parts, not %d", ErrInvalid, key, check.Parts(), len(parts))
	}
	for _, p := range parts[1:] {
		if err := check.Feed(p); err != nil {
			return Verified{}, err
		}
	}
	return Verified{Item{key, header.Number(), parts}, header.Stub()}, nil
}
