package chainindex

import (
	"context"
	"errors"
	"fmt"

	"github.com/larchain/tracewell/internal/base/budget"
	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/larchain/bundle"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/index"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A Verifier checks pages and tiles as well as bundles and locators.
type Verifier struct {
	bundle.Verifier
	Trust index.Trust
}

// ForHolder returns the verifier of a peer or a bridge in a root file's network.
func ForHolder(root *history.Root) Verifier { return Verifier{bundle.ForHolder(), index.TrustOf(root)} }

// ForReader returns the verifier of a request that needs a [Source].
func ForReader(ctx context.Context) Verifier {
	return Verifier{Verifier: bundle.Verifier{NoTraces: true, KeepOutcome: true, Task: budget.From(ctx), Halt: ctx.Err}}
}

// Open implements [item.Verifier].
func (v Verifier) Open(key item.Key, header history.Proven, head item.Part) (item.Check, error) {
	var check onePart
	var err error
	switch key.Kind {
	case item.Page:
		err = v.checkPage(key, header, head)
	case item.Tile:
		check.tile, err = checkTile(key, header, head)
	default:
		return v.Verifier.Open(key, header, head)
	}
	if err != nil {
		return nil, err
	}
	return check, nil
}

func (v Verifier) checkPage(key item.Key, header history.Proven, part item.Part) error {
	id, ok := index.PageOfKey(key)
	if !ok || len(part.Blobs) > 0 {
		return invalid(errors.New("no page has this key, or it has blobs"))
	}
	page, err := index.ParsePage(id, part.Data)
	if err != nil {
		return err
	}
	return page.Verify(v.Trust, header)
}

func checkTile(key item.Key, proven history.Proven, part item.Part) (*Tile, error) {
	t, ok := index.TileOfKey(key)
	if !ok {
		return nil, invalid(errors.New("no tile has this key"))
	}
	r := codec.NewReader(part.Data)
	header, err := bundle.ReadHeader(r, proven)
	if err != nil {
		return nil, err
	}
	return readTile(r, t, header, part.Blobs)
}

// SourceOf returns the tile that a check has proved, or what [bundle.OutcomeOf] gives. It reports false for any other check.
func SourceOf(check item.Check) (Source, bool) {
	if c, _ := check.(onePart); c.tile != nil {
		return c.tile, true
	}
	return bundle.OutcomeOf(check)
}

type onePart struct{ tile *Tile }

func (onePart) Parts() int { return 1 }
func (onePart) Feed(item.Part) error {
	return invalid(errors.New("a page or a tile has only one part"))
}

func invalid(err error) error { return fmt.Errorf("%w: %w", item.ErrInvalid, err) }
