package main

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"

	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/storage/disk"
)

// rootFlags describe a root file to write.
type rootFlags struct {
	RootOut      string           `type:"path" placeholder:"FILE" help:"Write a root file for the chain. One of another network is not replaced."`
	ShardBits    uint8            `default:"16" help:"The root file's bits in the name of a shard."`
	Hosts        history.HostRule `default:"subnet" help:"The root file's rule for what counts as one host: subnet or address."`
	PeersPerHost *uint8           `placeholder:"N" help:"The root file's number of peers on one host that are given data (default: 1, or 4 without anchoring)."`
	AnchorBits   uint8            `default:"16" help:"The bits of a peer's ID that its host fixes, in a new network. Use 8 for a quick test, or 0 for no anchoring."`
	Bootstrap    []string         `placeholder:"HOST:PORT" help:"The root file's addresses of peers."`
	Notary       []string         `hidden:""` // the fourth release's units pass it
}

// hostRule returns the flags' rule. An old root file, which may be nil, keeps its anchoring: only "tracewell anchor" changes that.
func (f rootFlags) hostRule(old *history.Root) history.HostRule {
	peers, bits := history.DefaultPositions, int(f.AnchorBits)
	if old != nil {
		peers, bits = old.Hosts.PeersPerHost(), old.Hosts.AnchorBits()
	}
	if bits == 0 {
		peers = history.DefaultPeersPerHost
	}
	if f.PeersPerHost != nil {
		peers = int(*f.PeersPerHost)
	}
	rule := f.Hosts.WithAnchoring(peers, bits)
	if old != nil && !old.Hosts.Enforced() {
		return rule.Lenient()
	}
	return rule
}

// validate tries the flags on a history of one header, so that a mistake shows before a long run.
func (f rootFlags) validate() error {
	if f.PeersPerHost != nil && *f.PeersPerHost == 0 {
		return errors.New("--peers-per-host must be at least 1")
	}
	trial := history.NewBuilder(0, nil)
	trial.Append([32]byte{})
	root := trial.Root(f.ShardBits)
	root.Hosts, root.Bootstrap = f.hostRule(nil), f.Bootstrap
	_, err := history.ParseRoot(root.Marshal())
	return err
}

// published returns the root file that is there already. It is false only if there is certainly none.
func (f rootFlags) published() (_ *history.Root, found bool, err error) {
	if f.RootOut == "" {
		return nil, false, nil
	}
	root, err := history.LoadRoot(f.RootOut)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, false, nil
	} else if err != nil {
		return nil, false, fmt.Errorf("%w; put the published file back, or remove it to get a new one", err)
	}
	return root, true, nil
}

// otherNetwork is the error for a root file that must not be replaced.
func (f rootFlags) otherNetwork(why string) error {
	return fmt.Errorf("%s is another network's root file: %s. To begin a new network, remove that file", f.RootOut, why)
}

// checkRules refuses flags that would give a network other shards or hosts.
func (f rootFlags) checkRules(old *history.Root) error {
	switch {
	case old.ShardBits != f.ShardBits:
		return f.otherNetwork(fmt.Sprintf("it needs --shard-bits %d", old.ShardBits))
	case old.Hosts != f.hostRule(old):
		return f.otherNetwork(fmt.Sprintf("it needs --hosts %v --peers-per-host %d", old.Hosts, old.Hosts.PeersPerHost()))
	}
	return nil
}

// write saves a root file, durably. Of the old one, which may be nil, it keeps
// the pin, and the addresses unless there is --bootstrap.
func (f rootFlags) write(root history.Root, old *history.Root) error {
	if old != nil {
		root = *old
	}
	if root.Bootstrap = f.Bootstrap; old != nil && len(f.Bootstrap) == 0 {
		root.Bootstrap = old.Bootstrap
	}
	if there, found, _ := f.published(); f.RootOut == "" || found && bytes.Equal(there.Marshal(), root.Marshal()) {
		return nil
	}
	return disk.Publish(f.RootOut, root.Marshal())
}
