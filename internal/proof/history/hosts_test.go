package history_test

import (
	"strings"
	"testing"

	"github.com/larchain/tracewell/internal/proof/history"
)

func TestPeersPerHostInARootFile(t *testing.T) {
	with := func(value string) string {
		return replace(rootText(), `"bootstrap"`, `"peers_per_host": `+value+`, "bootstrap"`)
	}
	for text, want := range map[string]int{rootText(): 4, with("4"): 4, with("1"): 1, with("20"): 20} {
		r := must(history.ParseRoot([]byte(text)))
		if again := must(history.ParseRoot(r.Marshal())); r.Hosts.PeersPerHost() != want || again.Hosts != history.ByAddress.WithPeersPerHost(want) {
			t.Errorf("read %d peers a host, and then %d; want %d", r.Hosts.PeersPerHost(), again.Hosts.PeersPerHost(), want)
		}
	}
	for _, value := range []string{"0", "-1", "101", `"4"`} {
		if _, err := history.ParseRoot([]byte(with(value))); err == nil || !strings.Contains(err.Error(), `"peers_per_host"`) {
			t.Errorf("with %s peers a host: %v", value, err)
		}
	}
}
