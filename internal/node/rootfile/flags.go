// Package rootfile writes the root file of a node's network, and keeps a restart from replacing it with another.
package rootfile

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/larchain/tracewell/internal/base/textfile"
	"github.com/larchain/tracewell/internal/proof/history"
)

// Flags describe a root file to write.
type Flags struct {
	RootOut      string           `type:"path" placeholder:"FILE" help:"Write a root file for the chain. One of another network is not replaced."`
	ShardBits    uint8            `default:"16" help:"The root file's bits in the name of a shard."`
	Hosts        history.HostRule `default:"subnet" help:"The root file's rule for what counts as one host: subnet or address."`
	PeersPerHost *uint8           `placeholder:"N" help:"The root file's number of peers on one host that are given data (default: 1, or 4 without anchoring)."`
	AnchorBits   uint8            `default:"16" help:"The bits of a peer's ID that its host fixes, in a new network. Use 8 for a quick test, or 0 for no anchoring."`
	Bootstrap    []string         `placeholder:"HOST:PORT" help:"The root file's addresses of peers."`
}

// HostRule returns the flags' rule. An old root file, which may be nil, keeps its anchoring: only "tracewell anchor" changes that.
func (f Flags) HostRule(old *history.Root) history.HostRule {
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

// Check tries the flags on a history of one header, so that a mistake shows before a long run.
func (f Flags) Check() error {
	if f.PeersPerHost != nil && *f.PeersPerHost == 0 {
		return errors.New("--peers-per-host must be at least 1")
	}
	trial := history.NewBuilder(0, nil)
	trial.Append([32]byte{})
	root := trial.Root(f.ShardBits)
	root.Hosts, root.Bootstrap = f.HostRule(nil), f.Bootstrap
	_, err := history.ParseRoot(root.Marshal())
	return err
}

// Published returns the root file that is there already. It is false only if there is certainly none.
func (f Flags) Published() (_ *history.Root, found bool, err error) {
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

// OtherNetwork is the error for a root file that must not be replaced.
func (f Flags) OtherNetwork(why string) error {
	return fmt.Errorf("%s is another network's root file: %s. To begin a new network, remove that file", f.RootOut, why)
}

// CheckRules refuses flags that would give a network other shards or hosts.
func (f Flags) CheckRules(old *history.Root) error {
	switch {
	case old.ShardBits != f.ShardBits:
		return f.OtherNetwork(fmt.Sprintf("it needs --shard-bits %d", old.ShardBits))
	case old.Hosts != f.HostRule(old):
		return f.OtherNetwork(fmt.Sprintf("it needs --hosts %v --peers-per-host %d", old.Hosts, old.Hosts.PeersPerHost()))
	}
	return nil
}

// copyIn describes the copy of the root file in a node's folder. There is none if that is "".
func (f Flags) copyIn(folder string) Flags {
	kept := f
	if kept.RootOut = filepath.Join(folder, "published.json"); folder == "" || f.RootOut == "" {
		kept.RootOut = ""
	}
	return kept
}

// Last returns the file at --root-out or, if that is gone, the folder's copy under today's flags. A newer pin would
// hide blocks that their holders cannot link to it, so only "tracewell pin" makes one. Other attesters have no root yet.
func (f Flags) Last(folder string, attesters []ed25519.PublicKey) (*history.Root, error) {
	root, found, err := f.Published()
	if found || err != nil {
		return root, err
	}
	if root, found, err = f.copyIn(folder).Published(); !found || !root.HasAttesters(attesters) {
		return nil, err
	}
	root.ShardBits, root.Hosts = f.ShardBits, f.HostRule(root)
	return root, nil
}

// LoadAttesters reads a file of attesters' public keys, one a line.
func LoadAttesters(path string) ([]ed25519.PublicKey, error) {
	const maxFile = 1 << 20
	text, err := textfile.Read(path, maxFile)
	if err != nil {
		return nil, err
	}
	keys, err := history.ParseAttesters(textfile.Words(string(text)))
	switch {
	case err != nil:
		return nil, fmt.Errorf("%s: %w", path, err)
	case len(keys) == 0:
		return nil, fmt.Errorf(`%s is empty; it needs a line from each "tracewell attester init"`, path)
	}
	return keys, nil
}
