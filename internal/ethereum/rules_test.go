package ethereum

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/big"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"

	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/history/historytest"
)

func parse(config string, genesis int64) (*Rules, error) {
	parsed, err := ParseConfig([]byte(config))
	if err != nil {
		return nil, err
	}
	return NewRules(parsed, &types.Header{Number: big.NewInt(genesis)})
}

func TestAChainThatCannotBeReplayedIsRefusedWithTheReason(t *testing.T) {
	for config, want := range map[string]string{
		`{"chainId":5,"homesteadBlock":0}`:    "",
		`{"chainId":5,"optimism":{}}`:         `unknown field "optimism"`,
		`{"chainId":5,"qbft":{}}`:             `unknown field "qbft"`,
		`{"chainId":5,"clique":{"period":1}}`: "Clique",
		`{"chainId":5,"bogotaTime":0}`:        "after Amsterdam",
		`{"chainId":5,"binaryTrieTime":0}`:    "after Amsterdam",
		`{"chainId":5,"londonBlock":0}`:       "fork ordering",
		`{"chainId":18446744073709551616}`:    "64 bits",
		`{"homesteadBlock":0}`:                "above 0",
	} {
		if _, err := parse(config, 0); (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%s gives %v, want %q", config, err, want)
		}
	}
	if _, err := parse(`{"chainId":5}`, 1); err == nil {
		t.Error("a chain may begin after block 0")
	}
}

func FuzzRules(f *testing.F) {
	f.Add(`{"chainId":5,"homesteadBlock":3,"blobSchedule":{"cancun":{"max":1}}}`)
	f.Fuzz(func(_ *testing.T, config string) {
		if rules, err := parse(config, 0); err == nil {
			rules.ForkHash(rules.Genesis())
		}
	})
}

const cancunAt100 = `{"chainId":5,"homesteadBlock":0,"eip150Block":0,"eip155Block":0,"eip158Block":0,"byzantiumBlock":0,"constantinopleBlock":0,
"petersburgBlock":0,"istanbulBlock":0,"berlinBlock":0,"londonBlock":7,"shanghaiTime":0,"terminalTotalDifficulty":0,
"cancunTime":100,"blobSchedule":{"cancun":{"target":3,"max":6,"baseFeeUpdateFraction":3338477}}}`

func forkHashAt(t *testing.T, config string, number int64, time uint64) ForkHash {
	t.Helper()
	rules, err := parse(config, 0)
	if err != nil {
		t.Fatal(err)
	}
	return rules.ForkHash(&types.Header{Number: big.NewInt(number), Time: time})
}

func TestAnEditOfTheConfigChangesTheForkHashFromWhereItHasEffect(t *testing.T) {
	for _, edit := range []struct {
		old, new string
		// The hash is the same before this block, whose time is ten times its number.
		from int64
	}{
		{`"chainId":5`, `"chainId":6`, 0},
		{`"londonBlock":7`, `"londonBlock":8`, 7},
		{`"cancunTime":100`, `"cancunTime":50`, 5},
		{`3338477`, `3338478`, 10},
		{`"shanghaiTime":0`, `"shanghaiTime":0,"depositContractAddress":"0x0000000000000000000000000000000000000001"`, 0},
		{`"blobSchedule":{`, `"pragueTime":150,"blobSchedule":{"prague":{"target":6,"max":9,"baseFeeUpdateFraction":5007716},`, 15},
		{`"petersburgBlock":0,`, `"petersburgBlock":0,"eip170Block":0,`, 0},
	} {
		edited := strings.Replace(cancunAt100, edit.old, edit.new, 1)
		for n := range int64(20) {
			if same := forkHashAt(t, edited, n, uint64(10*n)) == forkHashAt(t, cancunAt100, n, uint64(10*n)); same != (n < edit.from) {
				t.Errorf("with %s, block %d has the same hash: %v", edit.new, n, same)
			}
		}
	}
}

func TestANetworkKeepsItsForkHashesWhileItsGenesisFileGainsSettings(t *testing.T) {
	const (
		homestead = `{"chainId":5,"homesteadBlock":0}`
		byzantium = `{"chainId":5,"homesteadBlock":0,"eip150Block":0,"eip155Block":0,"eip158Block":0,"byzantiumBlock":0}`
		deposits  = `"depositContractAddress":"0x4242424242424242424242424242424242424242"`
	)
	for _, c := range []struct {
		first, gains string
		from         int64 // the hash is the same before this block, whose time is ten times its number
	}{
		{cancunAt100, deposits + `,"pragueTime":150,"blobSchedule":{"prague":{"target":6,"max":9,"baseFeeUpdateFraction":5007716}}`, 15},
		{cancunAt100, `"eip170Block":0,"terminalTotalDifficulty":9,"ethash":{},"daoForkSupport":true`, 20},
		{byzantium, `"constantinopleBlock":4,"petersburgBlock":4,"istanbulBlock":6,"terminalTotalDifficulty":9`, 4},
		{homestead, `"eip150Block":3,"eip155Block":3,"eip158Block":3,"eip170Block":3`, 3},
		// These do change the blocks before.
		{byzantium[:len(byzantium)-len(`,"byzantiumBlock":0}`)] + "}", `"eip170Block":5`, 0},
		{`{"chainId":5,"homesteadBlock":0,"daoForkBlock":0}`, `"daoForkSupport":true`, 0},
		{cancunAt100, `"chainId":6`, 0},
	} {
		first, err1 := parse(c.first, 0)
		now, err2 := parse(strings.TrimSuffix(c.first, "}")+","+c.gains+"}", 0)
		if err := errors.Join(err1, err2); err != nil {
			t.Fatal(err)
		}
		root := &history.Root{ChainID: 5, Ethereum: first.ForRoot()}
		signed := now.In(root)
		if c.from > 0 && !signed.Extends(root) {
			t.Errorf("with %s, the rules pass for having lost a setting", c.gains)
		}
		root.ChainID, root.Ethereum = signed.ChainID(), signed.ForRoot()
		published, err := RulesOf(root)
		if err != nil {
			t.Fatal(err)
		}
		for n := range int64(20) {
			h := &types.Header{Number: big.NewInt(n), Time: uint64(10 * n)}
			if hash := signed.ForkHash(h); (hash == first.ForkHash(h)) != (n < c.from) || hash != published.ForkHash(h) || hash != now.In(root).ForkHash(h) {
				t.Errorf("with %s, block %d has the wrong hash", c.gains, n)
			}
			if published.Config.Rules(h.Number, true, h.Time) != now.Config.Rules(h.Number, true, h.Time) {
				t.Errorf("with %s, block %d has other rules in the root file", c.gains, n)
			}
		}
	}
}

// Stored leaves have this hash, so no later go-ethereum may change it.
func TestTheForkHashIsAsStored(t *testing.T) {
	if got := fmt.Sprintf("%x", forkHashAt(t, cancunAt100, 10, 100)); got != "d81a1399a48f3259bd8f0d9bc2bd1067" {
		t.Errorf("the hash is %s", got)
	}
}

func TestARootFileCarriesTheRules(t *testing.T) {
	rules, _ := parse(cancunAt100, 0)
	b := history.NewBuilder(5, historytest.Attesters(4))
	b.Append([32]byte{})
	for _, hosts := range []history.HostRule{history.ByAddress.WithPeersPerHost(9), history.BySubnet.WithAnchoring(1, 8)} {
		root := b.Root(8)
		root.Ethereum, root.Hosts = rules.ForRoot(), hosts
		read, err := history.ParseRoot(root.Marshal())
		if err != nil || read.Hosts != hosts || !bytes.Equal(read.Marshal(), root.Marshal()) || read.Network() == b.Root(8).Network() {
			t.Fatalf("%s reads back as %+v, %v", root.Marshal(), read, err)
		}
		late := &types.Header{Number: big.NewInt(10), Time: 100}
		if again, err := RulesOf(read); err != nil || again.ForkHash(late) != rules.ForkHash(late) {
			t.Errorf("the rules have changed: %v", err)
		}
		read.ChainID++
		if _, err := RulesOf(read); err == nil {
			t.Error("the root file may have another chain ID than its config")
		}
	}
}

func TestGasBoundsWhatATransactionReads(t *testing.T) {
	rules, _ := parse(cancunAt100, 0)
	if most := rules.MostRead(10, 100, 115_000_000); most < 44_000*24<<10 || most > 3<<29 {
		t.Errorf("115 Mgas read %d bytes", most)
	}
	if most := rules.MostRead(10, 100, math.MaxUint64); most < 1<<61 || most > math.MaxInt64 {
		t.Errorf("the most gas reads %d bytes", most)
	}
}
