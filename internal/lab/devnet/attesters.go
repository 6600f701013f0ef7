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
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/storage/disk"
)

const attestersFile = "attesters.txt"

// initAttesters makes the attesters' folders, and the node's list of them. They get the keys of a node that signed for itself, or else new ones.
func (n *Net) initAttesters(ctx context.Context, seed uint64) error {
	keys, err := attester.MoveKeys(ctx, n.path("archive"), n.path("attesters"))
	if errors.Is(err, archive.ErrNoKeys) {
		keys, err = make([]ed25519.PublicKey, archive.UsualAttesters), nil
		for i := 0; i < len(keys) && err == nil; i++ {
			keys[i], err = attester.InitFolder(attester.Folder(n.path("attesters"), i), nil)
		}
	}
	if err != nil {
		return err
	}
	if err := errors.Join(n.claimKeys(ctx, keys), n.checkAges(ctx, keys)); err != nil {
		return err
	}
	if archive.ArePublic(seed, keys) {
		fmt.Fprintln(n.config.Progress, "This devnet's keys are public: they follow from its seed, so anyone can sign for its chain. A new --dir gets secret ones.")
	}
	return disk.Replace(n.folder, attestersFile, attester.List(keys...))
}

// startAttesters starts them as soon as the node listens, so that they work out block 0 while it builds the chain.
// It returns where they serve their status.
func (n *Net) startAttesters(ctx context.Context, seed uint64, node *child, feed netip.AddrPort) (pages []netip.AddrPort, _ error) {
	if err := await(ctx, func() (bool, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", feed.String())
		return err == nil && conn.Close() == nil, nil
	}, node); err != nil {
		return nil, err
	}
	chain := []string{"--seed", fmt.Sprint(seed)}
	if n.config.Ethereum != nil {
		chain = n.config.Ethereum.flags()
	}
	for i := range archive.UsualAttesters {
		dir := attester.Folder(n.path("attesters"), i)
		web, err := n.ports.next()
		if err != nil {
			return nil, err
		}
		c, err := n.spawn(filepath.Base(dir), nil, append([]string{"attester", "run", "--data", dir, "--source", "http://" + feed.String(),
			"--root", n.Root, "--http", web.String()}, chain...)...)
		if err != nil {
			return nil, err
		}
		n.AttesterPIDs, pages = append(n.AttesterPIDs, c.Pid()), append(pages, web)
	}
	return pages, nil
}

// lostQuorum gives an error if too many attesters are in states that no wait ends.
func lostQuorum(ctx context.Context, pages []netip.AddrPort) error {
	var stuck []error
	for i, page := range pages {
		if s, err := statusAt[attester.Status](ctx, page); err == nil && (s.State == attester.Refusing || s.State == attester.DiskFailing) {
			stuck = append(stuck, fmt.Errorf("attester %d: %s: %s", i+1, s.State, s.Advice))
		}
	}
	if len(pages)-len(stuck) >= history.MinQuorum(len(pages)) {
		return nil
	}
	return fmt.Errorf("too few attesters can sign the node's chain. If its folder came from a backup, restore a newer one\n%w", errors.Join(stuck...))
}
