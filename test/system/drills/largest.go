package drills

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/larchain/tracewell/test/system/drive"
)

// Largest stores blocks of nearly the greatest legal weight on peers that send 20 Mbit/s. Then it kills all holders of
// one but the last, while a client asks for it.
func Largest(ctx context.Context, c drive.Setup) error {
	const blocks, peers, heavy = 100, 60, 3
	const sendOnce = 5 * time.Second // what the last holder's line needs for such a block
	n := design(c, blocks, peers, fifthOf(peers)...)
	for _, p := range n.peers {
		p.flags = "--upload-limit 20Mbit/s"
	}
	if err := n.launch(ctx); err != nil {
		return err
	}
	last, err := n.mineHeavy(ctx, heavy)
	if err != nil {
		return err
	}
	first := last - heavy + 1
	if err := errors.Join(n.load(ctx, 1, last), n.sweep(ctx, 8604)); err != nil {
		return err
	}
	n.checkMemory() // The record's times then say whether the rescue made a peak.
	all := slices.Clone(n.stored)
	n.stored = slices.DeleteFunc(n.stored, func(q question) bool { return q.block > blocks })
	stop, err := n.offerLoad(ctx)
	if err != nil {
		return err
	}
	defer stop()

	holders := n.holders(everyShard)
	doomed, err := n.doom(holders, first)
	if err != nil {
		return err
	}
	from := time.Now()
	if err := n.kill(doomed); err != nil {
		return err
	}
	traced := make(chan drive.Result)
	go func() {
		traced <- n.run(ctx, "trace --root root.json --state patient --timeout 50s --tracer noopTracer %d..%d", first, last)
	}()
	n.watch(ctx, from.Add(sendOnce), holders, doomed)
	r := <-traced
	n.expect("a patient client gets the heavy blocks during the rescue", r.Code == 0, r)
	n.stored = all
	return n.conclude(ctx, from, stop)
}

// mineHeavy makes some final blocks that each call 12 MB of code which does not compress, and returns the last one's number.
func (n *network) mineHeavy(ctx context.Context, count int) (last uint64, err error) {
	const contracts, atOnce, longestCode = 500, 25, 24_576
	const deploy, call = "0x61600080600a5f395ff3" + "00%x", "5f5f5f5f73%s5afa50" // The code stops at once.
	var accounts []string
	if err := archive.Do(ctx, drive.NewCall("eth_accounts"), &accounts); err != nil {
		return 0, err
	}
	send := func(inputs ...string) (hashes []string, err error) {
		var transactions []map[string]string
		for _, input := range inputs {
			transactions = append(transactions, map[string]string{"from": accounts[0], "data": input})
		}
		err = archive.Do(ctx, drive.NewCall("larchain_sendBlock", transactions), &hashes)
		return hashes, err
	}
	noise := rand.NewChaCha8([32]byte{byte(n.Seed)})
	var calls []string
	for len(calls) < count*contracts {
		inputs, code := make([]string, atOnce), make([]byte, longestCode-1)
		for i := range inputs {
			_, _ = noise.Read(code) // It never fails.
			inputs[i] = fmt.Sprintf(deploy, code)
		}
		hashes, err := send(inputs...)
		if err != nil {
			return 0, err
		}
		for _, hash := range hashes {
			var receipt struct{ ContractAddress string }
			if err := archive.Do(ctx, drive.NewCall("eth_getTransactionReceipt", hash), &receipt); err != nil {
				return 0, err
			}
			calls = append(calls, fmt.Sprintf(call, strings.TrimPrefix(receipt.ContractAddress, "0x")))
		}
	}
	for some := range slices.Chunk(calls, contracts) {
		// The ledger's own transactions take a share of the weight.
		for _, err = send("0x" + strings.Join(some, "")); err != nil && len(some) > contracts/2; _, err = send("0x" + strings.Join(some, "")) {
			some = some[10:]
		}
		if err != nil {
			return 0, err
		}
	}
	var tip string
	if err := archive.Do(ctx, drive.NewCall("eth_blockNumber"), &tip); err != nil {
		return 0, err
	}
	_, err = fmt.Sscan(tip, &last)
	return last, errors.Join(err, archive.Do(ctx, drive.NewCall("larchain_mine", 128), new(any)))
}
