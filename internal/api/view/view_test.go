package view

import (
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/holiman/uint256"

	"github.com/larchain/tracewell/internal/api/abi"
	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/vm"
	"github.com/larchain/tracewell/internal/larchain/vm/vmtest"
)

var asm, call = vmtest.Asm, vmtest.Call

var user, a, b, c = vmtest.Address(0), vmtest.Address(1), vmtest.Address(2), vmtest.Address(3)

var names = Names{abi.NewDictionary(), map[larchain.Address]string{user: "user", a: "A", b: "B", c: "C"}}

// run has the user send 5 to A, with programs at A, B and C.
func run(t testing.TB, programs ...[]byte) *query.Result {
	t.Helper()
	state := vm.NewMemoryState()
	vmtest.Put(state, user, 100, nil)
	for i, code := range programs {
		vmtest.Put(state, vmtest.Address(i+1), 0, code)
	}
	tx := &larchain.Transaction{From: user, To: &a, Gas: larchain.MaxTransactionGas, Value: *uint256.NewInt(5)}
	x, err := vm.NewBlock(vm.Env{Number: 1}, state).Apply(tx)
	if err != nil {
		t.Fatal(err)
	}
	return &query.Result{Block: &query.Block{Header: chain.Header{Number: 1, TxCount: 1}, Executions: []*chain.Execution{x.Plain(chain.Hash{})}}}
}

func revertWith(signature string, words ...larchain.Hash) []byte {
	id := vm.Keccak([]byte(signature))
	data := id[:4]
	for _, w := range words {
		data = append(data, w[:]...)
	}
	return asm(vmtest.Store(data), len(data), 0, vm.REVERT)
}

func revertText(text string) []byte {
	var word larchain.Hash
	copy(word[:], text)
	return revertWith("Error(string)", vmtest.Word(32), vmtest.Word(len(text)), word)
}

var passUp = asm(vm.RETURNDATASIZE, 0, 0, vm.RETURNDATACOPY, vm.RETURNDATASIZE, 0, vm.REVERT)

func transferEvent(from, to larchain.Address, amount int) []byte {
	return asm(amount, 0, vm.MSTORE, to, from, new(uint256.Int).SetBytes(transferTopic[:]), 32, 0, vm.LOG0+3)
}

// wantText checks what is printed from the status on, with figures of gas left out.
func wantText(t *testing.T, options Text, r *query.Result, want string) {
	t.Helper()
	var out strings.Builder
	if err := options.Write(&out, r, "root.json"); err != nil {
		t.Fatal(err)
	}
	got := out.String()
	if !strings.HasPrefix(got, "Verified     ✓ against root.json\n") {
		t.Errorf("the verdict does not come first:\n%s", got)
	}
	got = noise.ReplaceAllString(got, "")
	if got != strings.TrimPrefix(want, "\n") {
		t.Errorf("got:\n%s\nwant:%s", got, want)
	}
}

var noise = regexp.MustCompile(`(?m)^(Verified|Block| {12}|Transaction|From|Gas|Calls) .*\n|  [0-9,]+ gas|0x[0-9a-f]{40} `)

func TestFailureIsTracedToItsOrigin(t *testing.T) {
	r := run(t,
		asm(call(c, 2), call(b, 0), passUp),
		revertText("no\x1b[2J\n"),
		asm(1, 1, vm.SSTORE))
	wantText(t, Text{Names: names}, r, `
Status       failed in call 0.1: reverted with Error(reason: "no\x1b[2J\n")

CALL A value 5
├─ CALL C value 2  [rolled back]
├─ CALL B
│  └─ ✗ reverted with Error(reason: "no\x1b[2J\n")  [origin: call 0.1]
└─ ✗ passed the failure up

Net changes
(user)
  nonce    0 → 1
`)
}

func TestACallToAPrecompileSaysThatNoneRan(t *testing.T) {
	wantText(t, Text{Names: names}, run(t, asm(call(b, 0), call(larchain.Address{19: 18}, 0)), call(larchain.Address{19: 2}, 0)), `
Status       succeeded
Note         call 0.0.0 ran no sha256: Larchain has no precompiles

CALL A value 5
├─ CALL B
│  └─ CALL 0x000000…0002  [no sha256 precompile]
└─ CALL 0x000000…0012

Net changes
(user)
  balance  -5
  nonce    0 → 1
(A)
  balance  +5
`)
}

func TestFailureThatIsReplacedHasTwoOrigins(t *testing.T) {
	r := run(t, asm(call(b, 0), revertWith("Panic(uint256)", vmtest.Word(0x12))), asm(vm.ADD))
	wantText(t, Text{Names: names}, r, `
Status       failed in call 0: reverted with Panic(code: 18 (division or modulo by zero))

CALL A value 5
├─ CALL B
│  └─ ✗ stack underflow (0 <=> 2)  [origin: call 0.0]
└─ ✗ reverted with Panic(code: 18 (division or modulo by zero))  [origin: call 0]

Net changes
(user)
  nonce    0 → 1
`)
}

func TestACaughtFailureIsNotTheOriginOfALaterOne(t *testing.T) {
	wantText(t, Text{Names: names}, run(t, asm(call(b, 0), 1, 1, vm.SSTORE, 0, 0, vm.REVERT), asm(call(c, 0), passUp), asm(0, 0, vm.REVERT)), `
Status       failed in call 0 or below it: execution reverted

CALL A value 5
├─ CALL B
│  ├─ CALL C
│  │  └─ ✗ execution reverted  [origin: call 0.0.0]
│  └─ ✗ passed the failure up
└─ ✗ execution reverted  [origin unclear]

Net changes
(user)
  nonce    0 → 1
`)
	// The same message, made anew after the first was read.
	x := run(t, asm(call(b, 0), vm.RETURNDATASIZE, 0, 512, vm.RETURNDATACOPY, revertText("no")), revertText("no")).Executions()[0]
	if tx, err := Explain(t.Context(), x, names); err != nil || tx.Root.origin() != tx.Root || tx.Root.Origin {
		t.Errorf("got %+v, %v", tx.Root, err)
	}
}

func TestNoOriginIsClaimedThatTheStepsDoNotShow(t *testing.T) {
	overflow := revertWith("Panic(uint256)", vmtest.Word(0x11))
	copyAll, revert := asm(36, 0, 0, vm.RETURNDATACOPY), asm(36, 0, vm.REVERT)
	handBack := asm(call(b, 0), copyAll, 36, 0, vm.RETURN)
	for name, code := range map[string][]byte{
		"caught as Solidity catches a Panic": asm(call(b, 0), 4, 0, 0, vm.RETURNDATACOPY, 32, 4, 0, vm.RETURNDATACOPY, overflow),
		"copied, and written over":           asm(call(b, 0), copyAll, overflow),
		"copied in part over its own":        asm(overflow[:len(overflow)-len(revert)], call(b, 0), 4, 0, 0, vm.RETURNDATACOPY, revert),
		"passed up after another call":       asm(call(b, 0), copyAll, call(user, 0), revert),
		"handed back by a call that caught":  asm(call(c, 0), passUp),
	} {
		tx, err := Explain(t.Context(), run(t, code, overflow, handBack).Executions()[0], names)
		if err != nil || tx.Root.Reason == nil || tx.Root.PassedUp || tx.Root.Origin {
			t.Errorf("%s: got %+v, %v", name, tx.Root, err)
		}
	}
	beside := asm(call(b, 0), 36, 0, 64, vm.RETURNDATACOPY, 36, 32, vm.MSTORE, 0, 100, vm.MSTORE, 36, 64, vm.REVERT)
	if tx, err := Explain(t.Context(), run(t, beside, overflow).Executions()[0], names); err != nil || !tx.Root.PassedUp {
		t.Errorf("with writes beside the copy, got %+v, %v", tx.Root, err)
	}
}

func TestDepthCountsEveryLevel(t *testing.T) {
	var out strings.Builder
	r := run(t, call(b, 0), asm(call(c, 0), call(c, 0)), transferEvent(b, c, 1))
	if err := (Text{Names: names, Depth: 1}).Write(&out, r, ""); err != nil || !strings.Contains(out.String(), "… 5 calls or logs not shown") {
		t.Errorf("got %v and\n%s", err, &out)
	}
}

func TestBytesAfterDecodedValuesAreShown(t *testing.T) {
	id := vm.Keccak([]byte("balanceOf(address)"))
	input := slices.Concat(id[:4], make([]byte, 12), user[:], []byte{0xfe, 0xed})
	r := run(t, asm(vmtest.Store(input), 0, 0, len(input), 0, 0, b, vm.GAS, vm.CALL, revertWith("Panic(uint256)", vmtest.Word(1), vmtest.Word(0))), asm(33, 0, vm.RETURN))
	var out strings.Builder
	if err := (Text{Names: names}).Write(&out, r, ""); err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{"user) + 2 extra bytes 0xfeed", "← 0 + 1 extra byte 0x00", ")) + 32 extra bytes 0x00"} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("no %q in\n%s", want, &out)
		}
	}
}

func TestOnlyWhatSurvivesIsAChange(t *testing.T) {
	r := run(t,
		asm(
			transferEvent(user, b, 9),
			call(b, 1),                             // fails
			0, 0, 0, 0, c, vm.GAS, vm.DELEGATECALL, // moves nothing
			transferEvent(b, c, 9),
			7, 2, vm.SSTORE, 0, 2, vm.SSTORE), // restored
		asm(1, 1, vm.SSTORE, transferEvent(b, c, 1), 0, 0, vm.REVERT),
		asm(3, 1, vm.SSTORE))
	wantText(t, Text{Names: names}, r, `
Status       succeeded

CALL A value 5
├─ emit Transfer(from: user, to: B, amount: 9)
├─ CALL B value 1  [1 event undone]
│  └─ ✗ execution reverted  [origin: call 0.0]
├─ DELEGATECALL C
└─ emit Transfer(from: B, to: C, amount: 9)

Net changes
(user)
  balance  -5
  nonce    0 → 1
  token    -9 of A (by its events)
(A)
  balance  +5
  storage  0x1: 0x0 → 0x3
(C)
  token    +9 of A (by its events)
`)
}

// tokensOf returns the sums of the user's tokens, with a question mark for each that is unknown.
func tokensOf(t *testing.T, r *query.Result) (sums string) {
	t.Helper()
	tx, err := Explain(t.Context(), r.Executions()[0], names)
	if err != nil {
		t.Fatal(err)
	}
	for _, token := range tx.Changes[0].Tokens {
		sums += token.Amount
	}
	return sums + strings.Repeat("?", len(tx.Changes[0].UnknownTokens))
}

func TestASumOfTokensIsRightOrUnknown(t *testing.T) {
	topic := func(h larchain.Hash) *uint256.Int { return new(uint256.Int).SetBytes(h[:]) }
	event := func(h larchain.Hash, amount int) []byte {
		return asm(amount, 0, vm.MSTORE, user, topic(h), 32, 0, vm.LOG0+2)
	}
	nft := func(from, to larchain.Address) []byte { return asm(77, to, from, topic(transferTopic), 0, 0, vm.LOG4) }
	deposit, withdraw := event(depositTopic, 5), asm(call(user, 2), event(withdrawalTopic, 2))
	// A token's code can emit a Transfer, and its storage has the balance. This has every one from 1 to 9.
	canTransfer, balances := asm(topic(transferTopic), vm.POP), []byte{}
	for i := 1; i <= 9; i++ {
		balances = asm(balances, i, i, vm.SSTORE)
	}
	token := asm(canTransfer, balances)
	// The user sends 5 coins to A.
	for name, c := range map[string]struct {
		code []byte
		want string
	}{
		"deposit":                     {deposit, "+5"},
		"deposit, then withdrawal":    {asm(deposit, withdraw), "+3"},
		"deposit that also mints":     {asm(deposit, transferEvent(nobody, user, 5)), "+5"},
		"deposit of something else":   {event(depositTopic, 9), "?"},
		"withdrawal with a fee":       {asm(call(user, 1), event(withdrawalTopic, 2)), "?"},
		"deposit that is then spent":  {asm(deposit, transferEvent(user, b, 1)), "+4"},
		"deposit, then a burn":        {asm(deposit, transferEvent(user, nobody, 1)), "+4"},
		"deposit, and another's burn": {asm(deposit, transferEvent(b, nobody, 1)), "+5"},
		"deposit, and a mint of none": {asm(deposit, transferEvent(nobody, b, 0)), "+5"},
		"withdrawal that also burns":  {asm(deposit, withdraw, transferEvent(user, nobody, 2)), "+3"},
		"withdrawal and another burn": {asm(deposit, withdraw, transferEvent(user, nobody, 1)), "?"},
		"deposit and another mint":    {asm(deposit, transferEvent(nobody, user, 4)), "?"},
		"a token's unbacked deposit":  {asm(event(depositTopic, 9), transferEvent(user, b, 1)), "?"},
		"NFT minted and burnt":        {asm(nft(nobody, user), nft(user, nobody)), ""},
		"NFT gained twice":            {asm(nft(b, user), nft(b, user)), "?"},
		"NFT minted for a deposit":    {asm(deposit, nft(nobody, user)), "?"},
		"transfer that indexes none":  {asm(user, 0, vm.MSTORE, topic(transferTopic), 96, 0, vm.LOG0+1), "?"},
	} {
		if got := tokensOf(t, run(t, asm(token, c.code))); got != c.want {
			t.Errorf("%s: the user's tokens change by %q, want %q", name, got, c.want)
		}
	}
	for name, c := range map[string]struct {
		code []byte
		want string
	}{
		"a wallet":                       {deposit, ""},
		"a bank":                         {asm(balances, deposit), ""},
		"a token that is merely paid":    {asm(canTransfer, deposit), "?"},
		"a token with a rate of its own": {asm(canTransfer, 50, 1, vm.SSTORE, deposit), "?"},
	} {
		if got := tokensOf(t, run(t, c.code)); got != c.want {
			t.Errorf("%s: the user's tokens change by %q, want %q", name, got, c.want)
		}
	}
	if got := tokensOf(t, run(t, asm(0, 0, 0, 0, b, vm.GAS, vm.DELEGATECALL), asm(token, deposit, withdraw))); got != "+3" {
		t.Errorf("behind a proxy, the user's tokens change by %q", got)
	}
	// A keeps a fee of the coins that it takes, and then calls itself, with an input, to pay some out.
	take := asm(token, event(depositTopic, 4), 0, 0, 1, 0, 0, vm.ADDRESS, vm.GAS, vm.CALL, vm.STOP)
	withFee := asm(vm.CALLDATASIZE, 4+len(take), vm.JUMPI, take, vm.JUMPDEST, withdraw)
	if got := tokensOf(t, run(t, withFee)); got != "?" {
		t.Errorf("after a deposit with a fee and a withdrawal, the user's tokens change by %q", got)
	}
}

func TestCallcodeMovesNothing(t *testing.T) {
	wantText(t, Text{Names: names}, run(t, asm(0, 0, 0, 0, 3, b, vm.GAS, vm.CALLCODE)), `
Status       succeeded

CALL A value 5
└─ CALLCODE B

Net changes
(user)
  balance  -5
  nonce    0 → 1
(A)
  balance  +5
`)
}

func TestAnNFTsNumberIsNoAmount(t *testing.T) {
	id := vm.Keccak([]byte("transferFrom(address,address,uint256)"))
	input := slices.Concat(id[:4], make([]byte, 12), user[:], make([]byte, 12), c[:], make([]byte, 31), []byte{77})
	r := run(t,
		asm(vmtest.Store(input), 0, 0, len(input), 0, 0, b, vm.GAS, vm.CALL),
		asm(77, c, user, new(uint256.Int).SetBytes(transferTopic[:]), 0, 0, vm.LOG4))
	wantText(t, Text{Names: names}, r, `
Status       succeeded

CALL A value 5
└─ CALL B.transferFrom(from: user, to: C, tokenId: 77)
   └─ emit Transfer(from: user, to: C, tokenId: 77)

Net changes
(user)
  balance  -5
  nonce    0 → 1
  NFT      lost #77 of B (by its events)
(A)
  balance  +5
(C)
  NFT      gained #77 of B (by its events)
`)
}

func TestWhatIsLeftOutIsDeclared(t *testing.T) {
	r := run(t, asm(call(b, 0), 200, 0, vm.REVERT), asm(call(c, 0), call(c, 0)))
	cut := "reverted with 0x" + strings.Repeat("0", 118) + "… (282 characters more)"
	wantText(t, Text{Names: names, Depth: 2}, r, `
Status       failed in call 0: `+cut+`

CALL A value 5
├─ CALL B  [rolled back]
│  └─ … 2 calls or logs not shown
└─ ✗ `+cut+`  [origin: call 0]

Net changes
(user)
  nonce    0 → 1
`)
}

func TestStepsArePagedByCall(t *testing.T) {
	x := run(t, asm(call(b, 0), call(c, 0)), asm(call(c, 0), vm.STOP), slices.Repeat(asm(vm.PC), pageSize+1)).Block.Executions[0]
	for _, want := range []struct {
		path        string
		skip, steps int
		more        bool
	}{{"0.0", 0, 9, false}, {"0.0.0", 0, pageSize, true}, {"0.1", pageSize, 2, false}, {"0", 1000, 0, false}} {
		page, err := Steps(t.Context(), x, want.path, want.skip)
		if err != nil || len(page.Steps) != want.steps || page.More != want.more {
			t.Errorf("%+v: got %d steps, more %v, error %v", want, len(page.Steps), page.More, err)
		}
	}
	if page, _ := Steps(t.Context(), x, "0.1", 6); !slices.Equal(page.Steps[0].Stack, []string{"0x5", "0x4", "0x3", "0x2"}) || page.Steps[0].Below != 2 {
		t.Errorf("step 6 is %+v", page.Steps[0])
	}
	for _, path := range []string{"", "1", "0.2", "0.x"} {
		if _, err := Steps(t.Context(), x, path, 0); err == nil {
			t.Errorf("path %q has steps", path)
		}
	}
}

func TestRandomProgramsAreExplained(t *testing.T) {
	for seed := range uint64(200) {
		state, txs := vmtest.Random(seed)
		block := vm.NewBlock(vm.Env{Number: 1}, state)
		r := &query.Result{Block: &query.Block{}, Index: query.WholeBlock}
		for _, tx := range txs {
			if x, err := block.Apply(tx); err == nil {
				r.Block.Executions = append(r.Block.Executions, x.Plain(chain.Hash{}))
			}
		}
		var out strings.Builder
		if err := (Text{Names: names}).Write(&out, r, ""); err != nil {
			t.Fatal(err)
		}
		if strings.Count(out.String(), "\nStatus") != len(r.Block.Executions) || strings.ContainsFunc(out.String(), func(r rune) bool { return r < ' ' && r != '\n' }) {
			t.Fatalf("seed %d:\n%s", seed, &out)
		}
	}
}

func BenchmarkText(bench *testing.B) {
	for _, calls := range []int{1, 10_000} {
		loop := asm(calls, vm.JUMPDEST, call(b, 0), vm.POP, 1, vm.SWAP1, vm.SUB, vm.DUP1, len(asm(calls)), vm.JUMPI)
		r := run(bench, loop, transferEvent(user, c, 1))
		bench.Run(fmt.Sprint(calls, " calls"), func(bench *testing.B) {
			for bench.Loop() {
				if err := (Text{Names: names}).Write(io.Discard, r, ""); err != nil {
					bench.Fatal(err)
				}
			}
		})
	}
}

func TestEventsThatAFailureUndidAreCounted(t *testing.T) {
	emit := asm(0, 0, vm.LOG0)
	r := run(t, asm(emit, call(c, 0), call(b, 0), passUp), asm(emit, revertText("no")), asm(emit, emit))
	tx, err := Explain(t.Context(), r.Executions()[0], names)
	if err != nil {
		t.Fatal(err)
	}
	if got := [...]int{tx.Root.UndoneLogs, tx.Root.Entries[0].Call.UndoneLogs, tx.Root.Entries[1].Call.UndoneLogs}; got != [...]int{1, 2, 1} {
		t.Errorf("the calls count %v", got)
	}
	var out strings.Builder
	if err := (Text{Names: names}).Write(&out, r, "root.json"); err != nil || !strings.Contains(out.String(), "[rolled back]  [2 events undone]") {
		t.Errorf("%v:\n%s", err, &out)
	}
}
