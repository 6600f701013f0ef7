package main

import (
	"context"
	"os"

	"github.com/larchain/tracewell/internal/node/attester"
)

type larchainMoveKeysCmd struct {
	Data string `required:"" type:"path" placeholder:"DIR" help:"The folder of a stopped node that signed for itself."`
	To   string `required:"" type:"path" placeholder:"DIR" help:"Where to make the folders attester-1 to attester-4."`
}

func (c *larchainMoveKeysCmd) Run(ctx context.Context) error {
	keys, err := attester.MoveKeys(ctx, c.Data, c.To)
	if err == nil {
		_, err = os.Stdout.Write(attester.List(keys...))
	}
	return err
}
