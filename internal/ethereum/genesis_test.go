package ethereum

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/core"
)

const smallGenesis = `{"config":` + cancunAt100 + `,"gasLimit":"0x1000000","difficulty":"0x0","alloc":{"0x0000000000000000000000000000000000000009":{"balance":"7"}}}`

func TestAGenesisFileThatCannotBeFollowedIsRefusedWithTheReason(t *testing.T) {
	text := func(g *core.Genesis) string {
		b, _ := json.Marshal(g)
		return string(b)
	}
	for want, file := range map[string]string{
		"":                  smallGenesis,
		"mainnet":           text(core.DefaultGenesisBlock()),
		"after Amsterdam":   text(core.DeveloperGenesisBlock(1<<24, nil)),
		`no "config"`:       `{"name":"a chainspec","engine":{}}`,
		"not a genesis":     smallGenesis[:40],
		`field "optimism"`:  strings.Replace(smallGenesis, `"chainId":5`, `"chainId":5,"optimism":{}`, 1),
		"Clique":            strings.Replace(smallGenesis, `"chainId":5`, `"chainId":5,"clique":{}`, 1),
		"begin at block 0":  strings.Replace(smallGenesis, `"gasLimit"`, `"number":"0x5","gasLimit"`, 1),
		"field 'gasLimit'":  strings.Replace(smallGenesis, `"gasLimit"`, `"gas"`, 1),
		"ID must be above ": strings.Replace(smallGenesis, `"chainId":5,`, ``, 1),
	} {
		if _, _, err := ParseGenesis([]byte(file)); (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("the error is %v, want %q", err, want)
		}
	}
}

func FuzzGenesis(f *testing.F) {
	f.Add([]byte(smallGenesis))
	f.Fuzz(func(t *testing.T, text []byte) {
		if genesis, rules, err := ParseGenesis(text); err == nil && genesis.ToBlock().Hash() != rules.Genesis().Hash() {
			t.Error("the rules have another block 0")
		}
	})
}
