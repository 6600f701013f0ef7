package history_test

import (
	"bytes"
	"encoding/hex"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/history/historytest"
)

func rootText() string {
	r := chain(700).Root(8)
	r.Hosts, r.Bootstrap = history.ByAddress, []string{"127.0.0.1:7000", "[::1]:7000", "seed.example:7000"}
	return string(r.Marshal())
}

func replace(text, pattern, with string) string {
	return regexp.MustCompile(pattern).ReplaceAllString(text, with)
}

func load(t *testing.T, text string) (*history.Root, error) {
	path := filepath.Join(t.TempDir(), "root.json")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return history.LoadRoot(path)
}

func TestRootFileAsPeopleSaveIt(t *testing.T) {
	text := rootText()
	for name, saved := range map[string]string{
		"as written":  text,
		"Notepad":     "\ufeff" + strings.ReplaceAll(text, "\n", "\r\n"),
		"PowerShell":  "\xff\xfe" + replace(text, `(?s).`, "$0\x00"),
		"blank lines": "\n\n" + text + "\n \n",
		"upper case":  regexp.MustCompile(`0x[0-9a-f]{64}|address`).ReplaceAllStringFunc(text, strings.ToUpper),
		"version 1.0": replace(text, `"version": 1`, `"version": 1.0`),
		"spaces":      replace(text, `"seed`, `" seed`),
	} {
		if r, err := load(t, saved); err != nil || string(r.Marshal()) != text {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestDamagedRootFileNamesTheCause(t *testing.T) {
	text := rootText()
	for want, damaged := range map[string]string{
		"empty":                    " \n",
		"larger than":              strings.Repeat(text, 100),
		"line 4 is not valid":      replace(text, `1337,`, `1337`),
		"unexpected end":           text[:len(text)/2],
		`no "version"`:             "[]",
		"has version 1.5":          replace(text, `"version": 1`, `"version": 1.5`),
		"has version 3":            replace(text, `"version": 1`, `"version": 3, "more": 1`),
		"in a file of version 2":   replace(text, `"version": 1`, `"version": 1, "anchor_bits": 16`),
		"in a file of version 1":   replace(text, `"version": 1`, `"version": 2, "peers_per_host": 2`),
		`"anchor_bits" is 0`:       replace(text, `"version": 1`, `"version": 2, "anchor_bits": 0`),
		`"anchor_bits" is 21`:      replace(text, `"version": 1`, `"version": 2, "anchor_bits": 21`),
		`_per_host" is 101`:        replace(text, `"version": 1`, `"version": 2, "positions_per_host": 101`),
		`unknown field "host"`:     replace(text, `"hosts"`, `"host"`),
		`"hosts" is "city"`:        replace(text, `"address"`, `"city"`),
		`"shard_bits" is 25`:       replace(text, `"shard_bits": 8`, `"shard_bits": 25`),
		`"shard_bits" cannot be`:   replace(text, `"shard_bits": 8`, `"shard_bits": "8"`),
		"is not HOST:PORT":         replace(text, `example:7000`, `example`),
		`"\x1b[2J:7000" is not`:    replace(text, `seed.example`, `\u001b[2J`),
		"from 3 to 4":              replace(text, `"quorum": 3`, `"quorum": 2`),
		"not 64 hex digits":        replace(text, `    "0x.`, `    "0x`),
		"listed twice":             replace(text, `"attesters": \[\s*(".*",)`, `"attesters": [$1 $1`),
		"chain ID is damaged":      replace(text, `1337`, `1338`),
		"size and root differ":     replace(text, `"size": 700`, `"size": 701`),
		"checkpoint is missing or": replace(text, `"checkpoint": "....`, `"checkpoint": "`),
	} {
		if _, err := load(t, damaged); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("error is %v, want it to say %s", err, want)
		}
	}
}

func TestARootFileThatNamesNotariesIsReadWithoutThem(t *testing.T) {
	text := replace(rootText(), `"attesters"`, `"notaries": ["0x`+strings.Repeat("ab", 32)+`@seed.example:7000"], "attesters"`)
	if got := string(must(load(t, text)).Marshal()); text == rootText() || got != rootText() {
		t.Errorf("read %s", got)
	}
}

func TestRemovingTheAttestersLeavesThePin(t *testing.T) {
	r := must(history.ParseRoot([]byte(replace(rootText(), `(?s)"attesters": \[.*?\]`, `"attesters": []`))))
	_, err := r.Anchor().Advance(must(logOf(chain(900)).ProveNewest(700)))
	wantErr(t, "Advance", err, history.ErrBeyondPin)
}

func TestLargestRootFileIsUnder4KB(t *testing.T) {
	r := grow(history.NewBuilder(1, historytest.Attesters(16)), 1<<16-1).Root(16)
	for range 16 {
		r.Bootstrap = append(r.Bootstrap, "bootstrap-00.larchain.example:30303")
	}
	if n := len(r.Marshal()); n >= 4000 {
		t.Errorf("the root file has %d bytes", n)
	}
}

func TestHostRule(t *testing.T) {
	for addr, want := range map[string][2]string{
		"192.0.2.7":          {"192.0.2.0/24", "192.0.2.7/32"},
		"::ffff:192.0.2.7":   {"192.0.2.0/24", "192.0.2.7/32"},
		"2001:db8:1:2::7%en": {"2001:db8:1::/48", "2001:db8:1:2::7/128"},
	} {
		a := netip.MustParseAddr(addr)
		if got := [2]string{history.BySubnet.Of(a).String(), history.ByAddress.Of(a).String()}; got != want {
			t.Errorf("hosts of %s = %v, want %v", addr, got, want)
		}
	}
}

func FuzzParseRoot(f *testing.F) {
	f.Add([]byte(rootText()))
	f.Add([]byte(replace(rootText(), `"version": 1`, `"version": 2, "anchor_bits": 8`)))
	f.Add(pinOnly(5).Marshal())
	f.Fuzz(func(t *testing.T, text []byte) {
		r, err := history.ParseRoot(text)
		if err != nil {
			return
		}
		if again, err := history.ParseRoot(r.Marshal()); err != nil || !bytes.Equal(again.Marshal(), r.Marshal()) {
			t.Fatalf("the file does not read back: %v", err)
		}
	})
}

func TestExamplesInTheProtocolReference(t *testing.T) {
	page := must(os.ReadFile("../../../docs/protocol/history.md"))
	blocks := regexp.MustCompile("(?s)```(?:json|hex)\n(.*?)```").FindAllSubmatch(page, -1)
	a := must(history.ParseRoot(blocks[0][1])).Anchor()
	for i, block := range []uint64{1, 4} {
		p, _, err := a.Verify(must(hex.DecodeString(replace(string(blocks[1+i][1]), `\s`, ""))))
		if err != nil || p.Number() != block || p.Hash() != header(block) {
			t.Errorf("the proof of block %d: %v", block, err)
		}
	}
}
