//go:build open

package ethereum

import (
	"strings"
	"testing"

	"github.com/larchain/tracewell/internal/proof/history"
)

// None of these edits changes how a block before the fifth runs.
func TestAnyForkBeforeIstanbulMayComeLater(t *testing.T) {
	const byzantium = `{"chainId":5,"homesteadBlock":0,"eip150Block":0,"eip155Block":0,"eip158Block":0,"byzantiumBlock":0}`
	with := func(config, fields string) string { return strings.TrimSuffix(config, "}") + "," + fields + "}" }
	for _, c := range [][2]string{
		{`{"chainId":5,"homesteadBlock":0}`, `"daoForkBlock":5,"daoForkSupport":true`},
		{byzantium, `"constantinopleBlock":5,"petersburgBlock":9`},
		{with(byzantium, `"constantinopleBlock":5,"petersburgBlock":5`), `"constantinopleBlock":9,"petersburgBlock":9`},
	} {
		first, _ := parse(c[0], 0)
		now, _ := parse(with(c[0], c[1]), 0)
		if now.In(&history.Root{Ethereum: first.ForRoot()}).ForkHash(first.Genesis()) != first.ForkHash(first.Genesis()) {
			t.Errorf("%s changes block 0's fork hash", c[1])
		}
	}
}
