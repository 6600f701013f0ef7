package main

import (
	"fmt"

	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/proof/history"
)

func init() {
	register("notary", "Print the entry by which a root file names a peer as a notary.", &notaryCmd{})
}

type notaryCmd struct {
	Data    string `required:"" type:"path" placeholder:"DIR" help:"The peer's folder. A peer that has never run gets its key now."`
	Address string `arg:"" help:"Where clients reach the peer, as HOST:PORT."`
}

func (c *notaryCmd) Validate() error {
	if _, err := history.ParseNotaries([]string{history.Notary{Addr: c.Address}.String()}); err != nil {
		return fmt.Errorf("%q is not HOST:PORT", c.Address)
	}
	return nil
}

func (c *notaryCmd) Run() error {
	n, err := peer.AsNotary(c.Data, c.Address)
	if err == nil {
		_, err = fmt.Println(n)
	}
	return err
}
