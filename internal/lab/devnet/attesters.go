package devnet

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"path/filepath"

	"github.com/larchain/tracewell/internal/node/archive"
	"github.com/larchain/tracewell/internal/node/attester"
	"github.com/larchain/tracewell/internal/storage/disk"
)

const attestersFile = "attesters.txt"

// initAttesters makes the attesters' folders, and the node's list of them. They get the keys of a node that signed for itself, or else new ones.
func (n *Net) initAttesters(ctx context.Context, seed uint64) error {
	// A copy of a devnet has its peers in it too, so none knows of more than its node.
	keys, err := attester.MoveKeys(ctx, n.path("archive"), n.path("attesters"), func() error { return nil })
	if errors.Is(err, archive.ErrNoKeys) {
		keys, err = make([]ed25519.PublicKey, archive.UsualAttesters), nil
		for i := 0; i < len(keys) && err == nil; i++ {
			keys[i], err = attester.InitFolder(attester.Folder(n.path("attesters"), i), nil)
		}
	}
	if err != nil {
		return err
	}
	if archive.ArePublic(seed, keys) {
		fmt.Fprintln(n.config.Progress, "This devnet's keys are public: they follow from its seed, so anyone can sign for its chain. A new --dir gets secret ones.")
	}
	return disk.Replace(n.folder, attestersFile, attester.List(keys...))
}

// startAttesters starts them as soon as the node listens, so that they work out block 0 while it builds the chain.
func (n *Net) startAttesters(ctx context.Context, seed uint64, node *child, feed netip.AddrPort) error {
	if err := await(ctx, func() (bool, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", feed.String())
		return err == nil && conn.Close() == nil, nil
	}, node); err != nil {
		return err
	}
	for i := range archive.UsualAttesters {
		dir := attester.Folder(n.path("attesters"), i)
		// A devnet's folder may be copied or moved. The node's chain is in it too, so that is as old as the attesters' history.
		word, err := attester.Voucher(dir)
		if err != nil {
			return err
		}
		c, err := n.spawn(filepath.Base(dir), nil, "attester", "run", "--data", dir, "--source", "http://"+feed.String(), "--seed", fmt.Sprint(seed), "--root", n.Root, "--restored", word)
		if err != nil {
			return err
		}
		n.AttesterPIDs = append(n.AttesterPIDs, c.Pid())
	}
	return nil
}
