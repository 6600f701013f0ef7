package ethereum

import (
	"math/big"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"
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
