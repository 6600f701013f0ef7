package main

import (
	"fmt"

	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/proof/history"
)

func init() {
	register("notary", "Print a peer's key and address, for older set-up scripts. A network needs no notaries.", &notaryCmd{})
}

type notaryCmd struct {
	Data    string `required:"" type:"path" placeholder:"DIR" help:"The peer's folder. A peer that has never run gets its key now."`
	Address string `arg:"" help:"Where clients reach the peer, as HOST:PORT."`
}

func (c *notaryCmd) Validate() error {
	if !history.IsHostPort(c.Address) {
		return fmt.Errorf("%q is not HOST:PORT", c.Address)
	}
	return nil
}

func (c *notaryCmd) Run() error {
	key, err := peer.PublicKey(c.Data)
	if err == nil {
		_, err = fmt.Printf("%#x@%s\n", []byte(key), c.Address)
	}
	return err
}
