package light_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"net/netip"
	"testing"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/client/light"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/proof/history"
)

func TestNothingThatReadsAnUnsignedChainIDIsAnswered(t *testing.T) {
	onWAN(t, func(t *testing.T, w world) {
		// The first only looks at the ID, so its receipt is the same under any. The second logs it.
		looks := &larchain.Transaction{From: w.Archive.Funded()[0], Gas: 100_000, Input: []byte{0x46, 0x50}}
		logs := &larchain.Transaction{From: w.Archive.Funded()[1], Gas: 100_000, Input: []byte{0x46, 0x5f, 0x5f, 0xa1}}
		must(t, errors.Join(w.Archive.Send(looks), w.Archive.Mine(1), w.Archive.Send(logs), w.Archive.Mine(130), w.Publish()))
		signed := w.Archive.Root(w.Root.ShardBits, w.Root.Hosts, w.Root.Bootstrap)
		var file map[string]any
		must(t, json.Unmarshal(signed.Marshal(), &file))

		for _, id := range []uint64{signed.ChainID, signed.ChainID + 1} {
			file["attesters"], file["chain_id"] = []string{}, id
			text, _ := json.Marshal(file)
			root, err := history.ParseRoot(text)
			must(t, err)
			conn, err := w.sim.Listen(netip.AddrPortFrom(netip.MustParseAddr("127.9.0.2"), uint16(id)), netsim.Client)
			must(t, err)
			client := light.New(light.Config{Root: root, Conn: conn})
			defer client.Close()
			if plain := query.ByPosition(3, 1); !bytes.Equal(traceOf(t, client, plain, "structLogger"), traceOf(t, w.Archive, plain, "structLogger")) {
				t.Errorf("under the ID %d, a transaction that does not read it has another trace", id)
			}
			for _, tx := range []*larchain.Transaction{looks, logs} {
				sound, err := query.FindWithin(t.Context(), timeout, w.client, query.ByHash(tx.Hash()))
				must(t, err)
				evidence, err := sound.Block.Evidence(sound.Index)
				must(t, err)
				_, online := query.FindWithin(t.Context(), timeout, client, query.ByHash(tx.Hash()))
				_, offline := light.Verify(root, evidence, nil)
				if !errors.Is(online, query.Unsupported) || !errors.Is(offline, query.Unsupported) {
					t.Errorf("under the ID %d, the code %x gives %v, and offline %v", id, tx.Input, online, offline)
				}
			}
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			if _, err := query.Ask(ctx, client, query.Question{Call: &query.Call{Input: looks.Input}}); !errors.Is(err, query.Unsupported) {
				t.Errorf("under the ID %d, a call that reads it gives %v", id, err)
			}
		}
	})
}
