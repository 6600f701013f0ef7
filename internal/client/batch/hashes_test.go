package batch

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/larchain"
)

var hashA, hashB, hashC = larchain.Hash{0xaa, 31: 1}, larchain.Hash{0xbb, 31: 2}, larchain.Hash{0xcc, 31: 3}

// spell puts hashes in place of <A>, <B> and <C>, and an address in place of <from>.
var spell = strings.NewReplacer("<A>", hashA.String(), "<B>", hashB.String(), "<C>", hashC.String(),
	"<from>", larchain.Address{1}.String(), "<short>", hashB.String()[:65], "<half>", hashB.String()[:34], "<bare>", hashB.String()[2:]).Replace

var lists = []string{
	"# of order,hash\n1,<A>\n# 2,<B>",
	"<A>\n<B>\n",
	"<A>\r\n\r\n  <B> \r\n<A>",
	"<A>\r<B>",
	"# <C> is done\n<A> # the exploit\n<B> // unlike <C>\n",
	strings.ToUpper(hashA.String()) + "\n" + hashB.String()[2:],
	`["<A>", "<B>"]`,
	"[\n  \"<A>\",\n  \"<B>\"\n]\n",
	"<A>, <B>",
	"https://explorer.example/tx/<A>#logs\n- <B>",
	"Export of 5 May\n\nTxhash;From;Value\n<A>;<from>;1,5\n;;\n<B>;<from>;2\n",
	"\"Block Hash\",\"Note\",\"Transaction Hash\"\n\"<C>\",\"one,\ntwo\",\"<A>\"\n\"<C>\",\"\",\"<B>\"\n",
	"n\tblock_hash\ttx_hash\n\t<C>\t<A>\n2\t<C>\t<B>\n",
	"Customer,hash\n#N/A,<A>\n# 5\" disks, and <C>\n#order 1002,<B>\n",
	"#,block hash,hash\n#1,<C>,<A>\n#2,<C>,<B>\n",
	"#1002;<A>\n# note, to self\n#1003;<B>\n",
	"note,hash\n\"one\n# two\",<A>\n,<B>\n",
	"ticket,hash\n# 2,<A>\n//server/a.pdf,<B>\n# later, perhaps\n",
	"hash,note\n<A>,x\n# <C>,done\n// <C>,done\n<B>,y\n",
	"<A>,<from>,0x5208,0xa9059cbb<bare>\n<B>\n",
	"<A>\n#1002 <B>\n",
	"[\n {\n  \"blockHash\": \"<C>\",\n  \"hash\": \"<A>\"\n },\n {\"logs\": [{\"hash\": \"<C>\"}], \"transactionHash\": \"<B>\"}\n]",
	"{\"txHash\":\"<A>\",\"topics\":[\"<C>\"]}\n{\"txHash\":\"<B>\"}\n",
	`{"jsonrpc":"2.0","id":1,"result":[{"blockHash":"<C>","transactionHash":"<A>"},{"transactionHash":"<B>"}]}`,
	`{"id":1,"result":{"transactions":[{"hash":"<A>"},{"hash":"<B>"}],"more":false}}`,
	`{"id":1,"result":{"hash":"<C>","transactions":["<A>","<B>"]}}`,
	`{"transactions":[{"hash":"<A>"},{"hash":"<B>"}],"receipts":[]}`,
	`{"id":1,"result":{"transactionHash":"<A>","logs":[]}}{"txHash":"<B>","result":{"type":"CALL"}}`,
}

func hashesOf(text string) ([]query.Target, error) {
	l, err := parseHashes(text)
	if err != nil {
		return nil, err
	}
	return l.targets, nil
}

func TestListsAsPeopleSaveThem(t *testing.T) {
	for _, text := range lists {
		if got, err := hashesOf(spell(text)); err != nil || !slices.Equal(got, []query.Target{query.ByHash(hashA), query.ByHash(hashB)}) {
			t.Errorf("%q: got %v, %v", text, got, err)
		}
	}
}

func TestBadListsNameTheLine(t *testing.T) {
	for text, want := range map[string]string{
		"":                          "no hash found",
		"hash\n":                    "no hash found",
		"<short>\n<A>":              "line 1: ",
		"<A>\n1,<short>":            "64 hex digits, not 63",
		"<A>\n<short>g":             `"g" is not a hex digit`,
		"0x1234\n<A>":               "line 1: 0x1234 is too short",
		"<A>\n<from>":               "is an address",
		"<A>\n\n7.69E+76\n":         "line 3 has no hash",
		"block,tx id\n5,<C>,<A>":    "line 2: it has several hashes",
		"hash,block\n,<C>\n<A>,<C>": "line 2 has no hash",
		"0xaf6d12ab…90cdef\n<A>":    "line 1 has no hash",
		"<half> 00000000000000000000000000000002\n<A>": "line 1 has no hash",
		"https://explorer.example/tx/<half>\n<A>":      "line 1 has no hash",
		"7.69E+76\n<A>":                                     "line 1 has no hash",
		"hash,note\n<A>,\n#N/A,gone":                        "line 3 has no hash",
		"note,hash\n#1,<short>":                             "line 2: ",
		`["<A>","0x1234"]`:                                  "line 1: 0x1234 is too short",
		"<A>, <half>":                                       "may be part of a hash",
		"<A>, 0xaf6d…90cd":                                  "may be part of a hash",
		"Tx Hash 1,Tx Hash 2\n<A>,<B>":                      "line 1: several columns",
		"hash,tx_hash\n<A>,<B>":                             "line 1: several columns",
		"hash,<A>,<B>\n<C>":                                 "line 1: it has several hashes",
		"hash\tnote\n<A>\t\"\n<B>\t\"\n<C>\tx":              "line 2: a quotation mark",
		"tx,block_hash\n<A>,<C>":                            "line 2: it has several hashes",
		"<A>,<C>\n<B>,<C>":                                  "line 1: it has several hashes",
		"hash;note\n<A>,<C>":                                "line 2: it has several hashes",
		"<A> #1002 <B>":                                     "line 1: it has several hashes",
		"note,hash\n,<A>\n#<C>,done":                        "line 3 has no hash",
		"note,hash\n,<A>\n# not this, <C>":                  "line 3 may be a comment",
		"#1002;<A>\n#note, to self":                         "line 2 has no hash",
		"[{\"hash\": \"<A>\",\n\"blockHash\": \"<C>\",\n}]": "line 3 is not valid JSON",
		"<A>\n#<B>":                                         "line 2 may be a comment",
		"<A>\n#see <B>":                                     "line 2 may be a comment",
		"<A>\n//server/a.pdf,<B>":                           "line 2 may be a comment",
		"note,hash\n,<A>\n,#<B>":                            "line 3 has no hash",
		"[\n\"<A>\",\n{\"blockHash\":\"<C>\"}]":             "line 3: an entry must be",
		`[{"hash":"<A>","txHash":"<B>"}]`:                   "line 1: an entry must be",
		"[\r\"<A>\",\rnull]":                                "line 3: an entry must be",
		`[["<A>","<C>"]]`:                                   "line 1: an entry must be",
		`{"status":"0","result":"Invalid API Key"}`:         "Invalid API Key",
		`{"result":[{"blockHash":"<C>"}]}`:                  `line 1: what is in "result" must be`,
		`{"result":null}`:                                   `line 1: what is in "result" must be`,
		"<A>, <B><C>":                                       "line 1: ",
	} {
		if _, err := hashesOf(spell(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %s", text, err, want)
		}
	}
}

func TestARowWithoutItsHashIsNoComment(t *testing.T) {
	var sheets []string
	for _, cell := range []string{"#ERROR!", "#SPILL!", "#NV", "#BEZUG!", "#¡VALOR!", "#Н/Д", "#GETTING_DATA", "#1002"} {
		sheets = append(sheets, "hash,payee\n"+cell+",Bob\n<A>,Ann", "hash,payee\n"+cell+"\n<A>,Ann", "Export\n"+cell+"\n<A>", "<A>\n"+cell)
	}
	for _, row := range []string{"#1002,,Bob", "#1002,pending,Bob", "#1002, pending, Bob", "#A-7,,Bob", "#order 7,"} {
		sheets = append(sheets, "ticket,hash,payee\n"+row+"\n#1,<A>,Ann", "#1,<A>,Ann\n"+row)
	}
	for _, row := range []string{"# 2,,Bob", "# 2,pending", "//server/a.pdf,,Bob", "#A-7, pending, Bob"} {
		sheets = append(sheets, "ticket,hash,payee\n"+row+"\n#1,<A>,Ann")
	}
	for _, text := range append(sheets, "Tx Hash\npending\n<A>") {
		for _, separator := range []string{",", ";", "\t"} {
			text := strings.ReplaceAll(text, ",", separator)
			if _, err := hashesOf(spell(text)); err == nil || !strings.Contains(err.Error(), "line 2 has no hash") {
				t.Errorf("%q: got %v", text, err)
			}
		}
	}
}

func FuzzParseHashes(f *testing.F) {
	for _, text := range lists {
		f.Add(spell(text))
	}
	f.Fuzz(func(t *testing.T, text string) {
		targets, _ := hashesOf(text)
		for _, target := range targets {
			if hash := target.String(); len(hash) != 2+hashDigits || !strings.Contains(strings.ToLower(text), hash[2:]) {
				t.Errorf("%v is not a hash in the text", target)
			}
		}
	})
}

func BenchmarkParseHashes(b *testing.B) {
	for _, n := range []int{10, 100_000} {
		text := []byte("block,hash,from\n")
		for i := range n {
			text = fmt.Appendf(text, "%d,0x%064x,0x%040x\n", i, i, i)
		}
		b.Run(fmt.Sprint(n, " rows"), func(b *testing.B) {
			for b.Loop() {
				if targets, err := hashesOf(string(text)); len(targets) != n {
					b.Fatal(err)
				}
			}
		})
	}
}
