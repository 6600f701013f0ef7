package main

import (
	"context"
	"os"

	"github.com/larchain/tracewell/internal/node/attester"
)

type larchainMoveKeysCmd struct {
	Data     string `required:"" type:"path" placeholder:"DIR" help:"The folder of a stopped node that signed for itself."`
	To       string `required:"" type:"path" placeholder:"DIR" help:"Where to make the folders attester-1 to attester-4."`
	Restored string `placeholder:"WORD" help:"Move the keys of a copy of that folder. The refusal gives the word."`
}

func (c *larchainMoveKeysCmd) Run(ctx context.Context) error {
	keys, err := attester.MoveKeys(ctx, c.Data, c.To, func() error {
		return vouchFor(c.Data, c.Restored, "Use the folder on which the node last ran. If that is lost, see that no attester has these keys, "+
			"and that the copy has every user's transaction and reorg that became final")
	})
	if err == nil {
		_, err = os.Stdout.Write(attester.List(keys...))
	}
	return err
}
