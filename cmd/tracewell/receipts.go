package main

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/larchain/tracewell/internal/bridge"
	"github.com/larchain/tracewell/internal/chains"
	"github.com/larchain/tracewell/internal/replica/admit"
	"github.com/larchain/tracewell/internal/storage/disk"
)

func init() {
	register("receipts", "List what peers have signed for, from a bridge's folder.", &receiptsCmd{})
}

type receiptsCmd struct {
	Root string `required:"" env:"TRACEWELL_ROOT" type:"path" placeholder:"FILE" help:"The network's root file."`
	Data string `required:"" type:"path" placeholder:"DIR" help:"The folder of a bridge, which may be running."`
}

func (c *receiptsCmd) Run() error {
	root, err := chains.LoadRoot(c.Root)
	if err != nil {
		return err
	}
	folder, err := disk.Inspect(c.Data)
	if err != nil {
		return err
	}
	defer folder.Close()
	// A receipt names only the chain's ID, which networks may share. Progress that cannot be read must cost no receipt.
	if p, err := bridge.ReadProgress(c.Data); err == nil && p.Network != root.Network() {
		return fmt.Errorf("%s is for %q, and the root file for %q; name that network's root file", c.Data, p.Network, root.Network())
	}
	out := bufio.NewWriterSize(os.Stdout, 64<<10) // what a pipe holds
	found := false
	damaged, err := bridge.ReadReceipts(folder, root.ChainID, func(r admit.Receipt) {
		found = true
		listReceipt(out, r)
	})
	for _, name := range damaged {
		fmt.Fprintf(os.Stderr, "tracewell: warning: left out receipts in %s that are damaged, or of another chain\n", filepath.Join(c.Data, name))
	}
	if err == nil && !found && len(damaged) == 0 {
		fmt.Fprintf(os.Stderr, "tracewell: warning: %s has no receipts; is it a bridge's folder?\n", c.Data)
	}
	return errors.Join(err, out.Flush())
}

// listReceipt writes a line for each key. A folder has millions, so none is allocated.
func listReceipt(out *bufio.Writer, r admit.Receipt) {
	signer := fmt.Sprintf("\t%x\t%v\n", r.Signer[:], r.Holder.Addr)
	var line []byte
	for _, key := range r.Keys {
		line = append(key.AppendTo(line[:0]), signer...)
		_, _ = out.Write(line) // Flush reports the error
	}
}
