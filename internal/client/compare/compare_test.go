package compare

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/execution"
	"github.com/larchain/tracewell/internal/larchain/tracer"
	"github.com/larchain/tracewell/internal/larchain/vm"
	"github.com/larchain/tracewell/internal/larchain/vm/vmtest"
)

// sample is a block whose one transaction calls B, which calls C, and then calls C itself many times.
func sample(t testing.TB, index, calls int) *query.Result {
	t.Helper()
	user, a, b, c := vmtest.Address(0), vmtest.Address(1), vmtest.Address(2), vmtest.Address(3)
	state := vm.NewMemoryState()
	vmtest.Put(state, a, 100, append(vmtest.Call(b, 10), bytes.Repeat(vmtest.Asm(vmtest.Call(c, 0), vm.POP), calls)...))
	vmtest.Put(state, b, 0, vmtest.Asm(vmtest.Call(c, 7), 0xab, 1, vm.SSTORE, 0xcd, 0, 0, vm.LOG0+1))
	vmtest.Put(state, c, 0, vmtest.Asm(32, 0, vm.RETURN))
	tx := &larchain.Transaction{From: user, To: &a, Gas: 5_000_000, Input: []byte{0xaa, 0xbb, 0xcc, 0xdd}}
	x, err := vm.NewBlock(vm.Env{Number: 1}, state).Apply(tx)
	if err != nil {
		t.Fatal(err)
	}
	return &query.Result{Block: &query.Block{Chain: execution.WithID(1), Header: chain.Header{Number: 1}, TxHashes: []larchain.Hash{tx.Hash()}, Executions: []*chain.Execution{x.Plain(chain.Hash{})}}, Index: index}
}

func newTracer(t testing.TB, name, config string) *tracer.Tracer {
	t.Helper()
	with, err := tracer.New(name, json.RawMessage(config))
	if err != nil {
		t.Fatal(err)
	}
	return with
}

func trace(t testing.TB, r *query.Result, name, config string) string {
	t.Helper()
	var text strings.Builder
	if err := r.WriteTrace(t.Context(), &text, newTracer(t, name, config)); err != nil {
		t.Fatal(err)
	}
	return text.String()
}

func first(t testing.TB, r *query.Result, text string) *Difference {
	t.Helper()
	return report(t, r, text).Difference
}

// report compares a claim under the tracer that its shape suggests.
func report(t testing.TB, r *query.Result, text string) Report {
	t.Helper()
	claim, err := Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	_, d, err := claim.CompareByShape(t.Context(), r)
	if err != nil {
		t.Fatal(err)
	}
	return d
}

var tracers = [][2]string{
	{"callTracer", ""}, {"callTracer", `{"withLog":true}`}, {"prestateTracer", ""}, {"prestateTracer", `{"diffMode":true}`},
	{"flatCallTracer", ""}, {"4byteTracer", ""}, {"structLogger", ""}, {"structLogger", `{"enableMemory":true,"disableStack":true}`},
}

var hexText = regexp.MustCompile(`"0x[0-9a-f]+`)

func TestSpellingIsSetAside(t *testing.T) {
	for _, index := range []int{0, query.WholeBlock} {
		r := sample(t, index, 1)
		for _, with := range tracers {
			text := trace(t, r, with[0], with[1])
			for _, claim := range []string{
				text,
				`{"jsonrpc":"2.0","id":1,"result":` + text + "}\r\n",
				hexText.ReplaceAllStringFunc(text, func(hex string) string { return `"0x` + strings.ToUpper(hex[3:]) }),
				strings.NewReplacer(`"gasUsed":"0x`, `"gasUsed":"0x00`, `"value":"0x0",`, "", `"type":"CALL"`, `"type":"CALL","time":"1ms"`).Replace(text),
			} {
				if d := first(t, r, claim); d != nil {
					t.Errorf("%v: %+v in %.300s", with, d, claim)
				}
			}
		}
	}
}

func TestALineOfABatchIsComparedWithItsBlock(t *testing.T) {
	r := sample(t, 0, 1)
	line := func(block any) string {
		return fmt.Sprintf(`{"target":"1:0","tracer":"callTracer","block":1,"blockHash":"%v","index":0,"result":%s}`, block, trace(t, r, "callTracer", ""))
	}
	if d := first(t, r, line(r.Block.Header.Hash)); d != nil {
		t.Errorf("a true line differs: %+v", d)
	}
	if first(t, r, line(vmtest.Word(1))) == nil {
		t.Error("a line of another block passes")
	}
}

func TestALineMustNameWhatItHolds(t *testing.T) {
	for index, names := range map[int]string{0: `"target":"1:0","index":0`, query.WholeBlock: `"target":"1"`} {
		r := sample(t, index, 1)
		line := fmt.Sprintf(`{%s,"tracer":"callTracer{\"onlyTopCall\":true}","block":1,"result":%s}`, names, trace(t, r, "callTracer", `{"onlyTopCall":true}`))
		own, other := r.Block.TxHashes[0], r.Block.Header.Hash
		if index == query.WholeBlock {
			own, other = other, own
		}
		for _, text := range []string{line, strings.Replace(line, names, fmt.Sprintf(`"target":"%v"`, own), 1)} {
			if got := report(t, r, text); got.Difference != nil || strings.Contains(fmt.Sprint(got.NotCompared), "fields") {
				t.Errorf("%.100s: got %+v and %q", text, got.Difference, got.NotCompared)
			}
		}
		for _, c := range [][2]string{
			{`"target":"1`, `"target":"7`}, {`"target":"1`, `"Target":"7`}, {names, fmt.Sprintf(`"target":"%v"`, other)},
			{names, `"target":"1:9"`}, {names, `"target":7`}, {names, `"target":"1:0","index":9`}, {names, `"target":"1","index":0`},
			{`"block":1`, `"block":7`}, {`callTracer`, `prestateTracer`}, {`callTracer`, `mine`}, {`{\"onlyTopCall\":true}`, ``},
		} {
			rejects(t, r, fmt.Sprint(c), strings.Replace(line, c[0], c[1], 1))
		}
	}
}

func TestNoTraceHidesBesideATrueOne(t *testing.T) {
	r := sample(t, 0, 1)
	truth := trace(t, r, "callTracer", "")
	for _, name := range tracer.Names {
		config := map[string]string{"muxTracer": `{"callTracer":{},"4byteTracer":{}}`}[name]
		claim, err := Parse([]byte(trace(t, r, name, config)))
		if err != nil {
			t.Fatal(err)
		}
		members, _ := claim.trace.(object)
		for key, value := range members {
			beside := fmt.Sprintf(`{%q:%s,"result":%s`, key, encode(value), truth)
			rejects(t, r, name+"'s "+key, beside+`}`)
			rejects(t, r, name+"'s "+key+" in a response", beside+`,"jsonrpc":"2.0","id":1}`)
		}
	}
}

func TestEveryChangedDigitIsFound(t *testing.T) {
	r := sample(t, query.WholeBlock, 1)
	digit := regexp.MustCompile(`[0-9a-f]"[,}\]]|[0-9][,}\]]`)
	for _, with := range tracers {
		text := trace(t, r, with[0], with[1])
		for _, at := range digit.FindAllStringIndex(text, -1) {
			changed := []byte(text)
			if changed[at[0]] = '1'; text[at[0]] == '1' {
				changed[at[0]] = '2'
			}
			if first(t, r, string(changed)) == nil {
				t.Errorf("%v: missed the change at the end of %s", with, changed[max(0, at[0]-100):at[1]])
			}
		}
	}
}

func TestTheFirstFrameIsNamed(t *testing.T) {
	r := sample(t, 0, 1)
	inner := fmt.Sprintf("call 0.0.0 (CALL to %v)", vmtest.Address(3))
	for want, change := range map[Difference]func(root, b object){
		{inner + ", value", "0x7", "0x8"}: func(root, b object) {
			root["gasUsed"], root["calls"] = "0x1", list{b}
			at(b["calls"].(list), 0).(object)["value"] = "0x8"
		},
		{inner + ", error", "nothing", `"\x1b[2J"`}:                             func(_, b object) { at(b["calls"].(list), 0).(object)["error"] = "\x1b[2J" },
		{"call 0.1", fmt.Sprint("CALL to ", vmtest.Address(3)), "no such call"}: func(root, b object) { root["calls"] = list{b} },
		{"call 0.2", "no such call", fmt.Sprint("CALL to ", vmtest.Address(2))}: func(root, b object) { root["calls"] = append(root["calls"].(list), b) },
	} {
		var root object
		if err := json.Unmarshal([]byte(trace(t, r, "callTracer", "")), &root); err != nil {
			t.Fatal(err)
		}
		change(root, at(root["calls"].(list), 0).(object))
		claim, _ := json.Marshal(root)
		if got := first(t, r, string(claim)); got == nil || *got != want {
			t.Errorf("got %+v, want %+v", got, want)
		}
	}
}

func TestEmptyClaimsDiffer(t *testing.T) {
	for _, index := range []int{0, query.WholeBlock} {
		for _, claim := range []string{`{}`, `[]`, `[null]`, `[{}]`, `{"structLogs":[]}`, `{"pre":{},"post":{}}`} {
			if first(t, sample(t, index, 1), claim) == nil {
				t.Errorf("%s passes for index %d", claim, index)
			}
		}
	}
}

func TestNothingPassesThatAReaderWouldReadDifferently(t *testing.T) {
	r := sample(t, 0, 1)
	const calls, diff, logger = "callTracer ", `prestateTracer {"diffMode":true}`, "structLogger "
	user := vmtest.Address(0).String()
	for _, c := range [][3]string{
		// A name twice, or in a form that some reader takes for a member's.
		{calls, `"value":"0x7"`, `"value":"0x7","Value":"0x1"`},
		{calls, `"value":"0x7"`, `"value":"0x1","value":"0x7"`},
		{calls, `"value":"0x7"`, `"v\u0061lue":"0x1","value":"0x7"`},
		{calls, `"value":"0x7"`, `"value":"0x7","ga\u017f":"0x1"`},
		{calls, `"value":"0x7"`, `"value":"0x7","Error":"execution reverted"`},
		{calls, `"value":"0x7"`, `"value":"0x7","Calls":[{}]`},
		{calls, `"value":"0x7"`, `"value":"0x7","gas_used":"0x1"`},
		{calls, `"value":"0x7"`, `"value\u0000x":"0x1","value":"0x7"`},
		{calls, `"value":"0x7"`, `"value\ud800":"0x1","value":"0x7"`},
		{calls, `"value":"0x7"`, `"value":"0x7","__proto__":{"error":"out of gas"}`},
		{logger, `"depth":1`, `"depth":1,"stac\u212a":[]`},
		// A value of another type, or in a base that a reader must guess.
		{calls, `"value":"0xa"`, `"value":"a"`},
		{calls, `"gas":"0x4c4b40"`, `"gas":5000000`},
		{calls, `"value":"0x7"`, `"value":"0x7","error":"0x"`},
		{calls, `"value":"0x7"`, `"value":"0x7","error":{}`},
		{calls, `"value":"0x7"`, `"value":"0x7","error":0`},
		{logger, `"failed":false`, `"failed":"false"`},
		{logger, `"depth":1`, `"depth":"0x1"`},
		{diff, `"nonce":1`, `"nonce":"0x1"`},
		// A key with no value, in a map that is read by its keys.
		{"erc7562Tracer ", `"usedOpcodes":{`, `"usedOpcodes":{"0xff":null,`},
		{"erc7562Tracer ", `"writes":{}`, `"writes":{"0x01":null}`},
		{"unigramTracer ", `{`, `{"SELFDESTRUCT":null,`},
		// An opcode left out, with no sign of a list of those to ignore.
		{"erc7562Tracer ", `"0x55":1,`, ``},
		{logger, `"pc":27,`, `"pc":"1b",`},
		{logger, `"failed":false`, `"failed":false,"truncated":true`},
		// Zero is not nothing.
		{diff, `"post":{"` + user + `":{`, `"post":{"` + user + `":{"balance":"0x0",`},
		{diff, `"post":{`, `"post":{"` + vmtest.Address(9).String() + `":{},`},
		// One tracer's true trace, beside a false one in another's shape.
		{logger, `{"gas"`, `{"type":"CALL","value":"0x1","gas"`},
		{logger, `{"gas"`, `{"` + user + `":{},"gas"`},
	} {
		name, config, _ := strings.Cut(c[0], " ")
		text := trace(t, r, name, config)
		if !strings.Contains(text, c[1]) {
			t.Fatalf("%s is not in %.600s", c[1], text)
		}
		rejects(t, r, c[2], strings.Replace(text, c[1], c[2], 1))
	}
	for _, beside := range []string{`"Result":{}`, `"result":{}`, `"error":{"code":1}`, `"value":"0x1"`} {
		rejects(t, r, beside, `{"jsonrpc":"2.0","id":1,`+beside+`,"result":`+trace(t, r, "callTracer", "")+`}`)
	}
}

func rejects(t *testing.T, r *query.Result, name, claim string) {
	t.Helper()
	if _, err := Parse([]byte(claim)); err == nil && first(t, r, claim) == nil {
		t.Errorf("%s passes", name)
	}
}

func TestOtherTracersMustBeIdentical(t *testing.T) {
	r, config := sample(t, 0, 1), `{"callTracer":{},"unigramTracer":{}}`
	text := trace(t, r, "muxTracer", config)
	for changed, want := range map[string]string{
		text: "",
		strings.Replace(text, `"0x7"`, `"0x07"`, 1):        "callTracer, calls[0], calls[0], value",
		strings.Replace(text, `"POP":1`, `"POP":[1]`, 1):   "unigramTracer, POP",
		strings.Replace(text, `{`, `{"noopTracer":{},`, 1): "noopTracer",
	} {
		claim, _ := Parse([]byte(changed))
		got, err := claim.Compare(t.Context(), r, "muxTracer", json.RawMessage(config))
		if where := cmp.Or(got.Difference, &Difference{}).Where; err != nil || where != want {
			t.Errorf("differs at %q, want %q: %v", where, want, err)
		}
	}
}

func TestEveryMemberOfATraceIsKnown(t *testing.T) {
	for _, with := range tracers {
		for _, name := range regexp.MustCompile(`"(\w+)":`).FindAllStringSubmatch(trace(t, sample(t, query.WholeBlock, 1), with[0], with[1]), -1) {
			if !mistakable(name[1]) {
				t.Errorf("%s could be added in another case", name[1])
			}
		}
	}
}

func TestWhatWasNotComparedIsNamed(t *testing.T) {
	r := sample(t, 0, 1)
	withLogs := trace(t, r, "callTracer", `{"withLog":true}`)
	for claim, want := range map[string]string{
		withLogs:                      "",
		trace(t, r, "callTracer", ""): "logs",
		trace(t, r, "callTracer", `{"onlyTopCall":true}`):                           "inner calls; logs",
		trace(t, r, "prestateTracer", `{"disableCode":true,"disableStorage":true}`): "code; storage",
		trace(t, r, "erc7562Tracer", `{"withLog":true,"ignoredOpcodes":["0x55"]}`):  "the counts of SSTORE",
		strings.Replace(withLogs, `,"index":"0x0"`, "", 1):                          "fields that the other trace leaves out: index",
		strings.Replace(withLogs, `{`, `{"time":"1ms","\u001b[2J":1,`, 1):           `fields of the provider's own: "\x1b[2J", time`,
		trace(t, r, "structLogger", `{"disableStack":true}`):                        "each step's stack; each step's memory; each step's return data",
	} {
		if got := report(t, r, claim); got.Difference != nil || strings.Join(got.NotCompared, "; ") != want {
			t.Errorf("got %+v and %q, want %q", got.Difference, got.NotCompared, want)
		}
	}
}

func FuzzClaim(f *testing.F) {
	r := sample(f, 0, 1)
	for _, with := range tracers {
		f.Add(trace(f, r, with[0], with[1]))
	}
	f.Fuzz(func(t *testing.T, text string) {
		if _, err := Parse([]byte(text)); err != nil {
			return
		}
		if d := first(t, r, text); d != nil && strings.ContainsFunc(d.Where+d.Verified+d.Claimed, func(r rune) bool { return r < ' ' }) {
			t.Errorf("a control character in %q", *d)
		}
	})
}

func BenchmarkFirst(b *testing.B) {
	for _, name := range []string{"callTracer", "structLogger"} {
		for _, calls := range []int{1, 500} {
			r := sample(b, 0, calls)
			text := trace(b, r, name, "")
			b.Run(fmt.Sprintf("%s/%d calls", name, calls), func(b *testing.B) {
				b.SetBytes(int64(len(text)))
				for b.Loop() {
					if d := first(b, r, text); d != nil {
						b.Fatal(d)
					}
				}
			})
		}
	}
}
