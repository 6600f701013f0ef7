package item

import "errors"

// An Oracle is a [Verifier] that can also work out short answers from the items that a peer holds.
type Oracle interface {
	// Answer answers a question about the item under key, or about others of its shard.
	// It fails if the question is malformed, or if the shelf has nothing that bears on it.
	Answer(key Key, question []byte, shelf Shelf) (Answer, error)
}

// An Answer is what an [Oracle] has worked out.
type Answer struct {
	Part
	// Proved is set if the asker needs the history proof of the item that was opened, or else of the first whose head was read.
	Proved bool
}

// ErrTooLarge is the error for an item that a [Shelf] will not open.
var ErrTooLarge = errors.New("the item is too large to open")

// A Shelf is a peer's verified items, for one question.
type Shelf interface {
	// Head returns the data of an item's first part, which is good until the next call.
	Head(Key) ([]byte, error)
	// Ancestry proves that the block of the item that Head gave last comes before that of the first: see [history.Log.ProveAncestry].
	Ancestry() ([]byte, error)
	// AwaitTurn must come before an answer that may be long is built. Its error fails the question.
	AwaitTurn() error
	// Open returns what open makes of an item of up to maxSize bytes. Other questions share the result, and open's error too.
	Open(key Key, maxSize int, open func(Item) (any, error)) (any, error)
}
