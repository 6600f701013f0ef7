package bundle

import (
	"crypto/sha256"
	"errors"
	"runtime"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/larchain/tracewell/internal/base/panics"
	"github.com/larchain/tracewell/internal/ethereum/replay"
)

// Recovering a sender from its signature takes longer than running a usual transaction. So a head lists its senders, and
// the leaf covers that list. Attesters check it before they sign, and so does whoever has [chain.Options.CheckSignatures].

// listSenders returns the addresses of a block's senders, end to end.
func listSenders(signer types.Signer, txs types.Transactions) (list []byte, err error) {
	for _, tx := range txs {
		from, err := types.Sender(signer, tx)
		if err != nil {
			return nil, err
		}
		list = append(list, from[:]...)
	}
	return list, nil
}

func (h *Head) checkSenders() error {
	if len(h.senders) != common.AddressLength*len(h.Block.Transactions()) || sha256.Sum256(h.senders) != h.Seal.Senders {
		return errors.New("the senders are not the seal's")
	}
	return nil
}

func (h *Head) sender(index int) common.Address {
	return common.Address(h.senders[common.AddressLength*index:])
}

// takeSenders has each transaction remember the sender that the head lists, so that geth does not recover it.
func (h *Head) takeSenders() {
	for i, tx := range h.Block.Transactions() {
		_, _ = types.Sender(listedSender{from: h.sender(i)}, tx) // it cannot fail
	}
}

// A listedSender passes for whichever signer geth asks a transaction's memory about.
type listedSender struct {
	types.Signer
	from common.Address
}

func (s listedSender) Sender(*types.Transaction) (common.Address, error) { return s.from, nil }
func (listedSender) Equal(types.Signer) bool                             { return true }

// checkSignature holds a transaction's listed sender against its signature.
func (c *bundleCheck) checkSignature(index int) error {
	head := c.verified.head
	txs, signer := head.Block.Transactions(), replay.NewEnv(c.Rules, head.Block).Signer()
	if index >= len(txs) {
		return nil
	}
	c.recoverAhead(signer, txs[:c.verified.Stored()], index)
	if from, err := types.Sender(signer, txs[index]); err != nil || from != head.sender(index) {
		return errors.Join(errors.New("the head lists another sender than the signature gives"), err)
	}
	return nil
}

// recoverAhead recovers senders on all cores, unless those are shared with other checks.
// A reader may stop at any transaction from TraceFrom on, so past that it does at most twice the work that was needed.
func (c *bundleCheck) recoverAhead(signer types.Signer, txs types.Transactions, index int) {
	if c.forHolder || c.Task != nil || index < c.recovered || index >= len(txs) {
		return
	}
	next := min(max(min(c.TraceFrom, len(txs))+1, 2*index), len(txs))
	due := txs[index:next]
	var group panics.Group
	for share := range slices.Chunk(due, 1+len(due)/runtime.GOMAXPROCS(0)) {
		group.Go(func() {
			for _, tx := range share {
				if c.Halted() == nil {
					_, _ = types.Sender(signer, tx) // the transaction keeps it, and checkSignature meets any error again
				}
			}
		})
	}
	group.Wait()
	c.recovered = next
}
