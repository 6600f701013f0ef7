package query

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"

	"github.com/holiman/uint256"

	"github.com/larchain/tracewell/internal/base/budget"
	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/chain/calltree"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/vm"
)

// A Call is a transaction to try, which changes nothing. As in go-ethereum, it sees the number and time of the block that is asked about.
type Call struct {
	From larchain.Address  `json:"from"`
	To   *larchain.Address `json:"to"` // nil creates a contract
	// Gas is at most [larchain.MaxTransactionGas], which nil stands for.
	Gas   *larchain.Quantity `json:"gas,omitempty"`
	Value larchain.Amount    `json:"value,omitzero"`
	Input larchain.Bytes     `json:"input"`

	StateOverrides map[larchain.Address]AccountOverride `json:"stateOverrides,omitempty"`
	BlockOverrides BlockOverrides                       `json:"blockOverrides,omitzero"`
	// TxIndex, if it is set, runs the call just before that transaction of the block, and not after the block.
	TxIndex *larchain.Quantity `json:"txIndex,omitempty"`
}

// CallOf returns the call that tries a transaction again.
func CallOf(tx *larchain.Transaction) *Call {
	return &Call{From: tx.From, To: tx.To, Gas: new(larchain.Quantity(tx.Gas)), Value: larchain.Amount(tx.Value), Input: tx.Input}
}

// Transaction returns the call as a transaction with no nonce.
func (c *Call) Transaction() *larchain.Transaction {
	tx := &larchain.Transaction{From: c.From, To: c.To, Gas: larchain.MaxTransactionGas, Value: uint256.Int(c.Value), Input: c.Input}
	if c.Gas != nil {
		tx.Gas = uint64(*c.Gas)
	}
	return tx
}

// HasOverrides reports whether the call runs on anything but the chain's own state and block.
func (c *Call) HasOverrides() bool {
	return len(c.StateOverrides) > 0 || c.BlockOverrides != BlockOverrides{}
}

// An AccountOverride replaces those parts of an account that it sets.
type AccountOverride struct {
	Nonce   *larchain.Quantity `json:"nonce,omitempty"`
	Balance *larchain.Amount   `json:"balance,omitempty"`
	Code    *larchain.Bytes    `json:"code,omitempty"`
	// State replaces all of the storage, and StateDiff only the slots that it has.
	State     map[larchain.Hash]larchain.Hash `json:"state,omitzero"`
	StateDiff map[larchain.Hash]larchain.Hash `json:"stateDiff,omitzero"`
}

// UnmarshalJSON refuses an override that would have no effect here.
func (o *AccountOverride) UnmarshalJSON(text []byte) error {
	type fields AccountOverride
	return readOverrides(text, (*fields)(o))
}

// readOverrides reads an object in which every field that into lacks is null.
func readOverrides(text []byte, into any) error {
	var given map[string]*json.RawMessage
	if json.Unmarshal(text, &given) != nil {
		return errors.New("overrides are an object")
	}
	maps.DeleteFunc(given, func(_ string, value *json.RawMessage) bool { return value == nil })
	text, _ = json.Marshal(given) // it came from JSON
	in := json.NewDecoder(bytes.NewReader(text))
	in.DisallowUnknownFields()
	if err := in.Decode(into); err != nil {
		return fmt.Errorf("an override cannot be applied: %.200s", err.Error())
	}
	return nil
}

// BlockOverrides replace what a call learns of its block.
type BlockOverrides struct {
	Number       *larchain.Quantity `json:"number,omitempty"`
	Time         *larchain.Quantity `json:"time,omitempty"`
	GasLimit     *larchain.Amount   `json:"gasLimit,omitempty"`
	FeeRecipient *larchain.Address  `json:"feeRecipient,omitempty"`
	PrevRandao   *larchain.Amount   `json:"prevRandao,omitempty"`
	BaseFee      *larchain.Amount   `json:"baseFeePerGas,omitempty"`
	BlobBaseFee  *larchain.Amount   `json:"blobBaseFee,omitempty"`
}

// UnmarshalJSON refuses an override that would have no effect here.
func (o *BlockOverrides) UnmarshalJSON(text []byte) error {
	type fields BlockOverrides
	return readOverrides(text, (*fields)(o))
}

func (o BlockOverrides) env(chainID uint64, h chain.Header) vm.Env {
	words := map[vm.Op]uint256.Int{}
	for op, word := range map[vm.Op]*larchain.Amount{vm.GASLIMIT: o.GasLimit, vm.PREVRANDAO: o.PrevRandao, vm.BASEFEE: o.BaseFee, vm.BLOBBASEFEE: o.BlobBaseFee} {
		if word != nil {
			words[op] = uint256.Int(*word)
		}
	}
	if o.FeeRecipient != nil {
		words[vm.COINBASE] = *new(uint256.Int).SetBytes20(o.FeeRecipient[:])
	}
	if o.Number != nil {
		h.Number = uint64(*o.Number)
	}
	if o.Time != nil {
		h.Time = uint64(*o.Time)
	}
	return vm.Env{ChainID: chainID, Number: h.Number, Time: h.Time, Simulated: &vm.Simulated{Overrides: words}}
}

func runCall(ctx context.Context, b Backend, q Question) (*Answer, error) {
	r, err := newRunner(ctx, b, q)
	if err != nil {
		return nil, err
	}
	defer r.close()
	tx := q.Call.Transaction()
	tx.Gas = min(tx.Gas, larchain.MaxTransactionGas)
	x, err := r.run(tx)
	var gas uint64
	if err == nil && x.Err == nil && q.Estimate {
		gas, err = r.estimate(x)
	}
	if errors.Is(err, vm.ErrBlockFull) {
		return nil, Refuse(TooLarge, "%v reads more state and code than a block may: %d MiB with proofs", q, larchain.MaxBlockWeight>>20)
	} else if err != nil && !errors.Is(err, vm.ErrInvalidTransaction) {
		return nil, err
	}
	a := answerFrom(r.state, q, r.proved)
	if a.Execution, a.Invalid, a.Gas = x, err, gas; x == nil {
		return a, nil
	}
	x.FirstLog = r.logs
	return a, budget.From(ctx).Take(x.Size())
}

// A Failure is the verified outcome of a call that has reverted, or has failed in another way.
type Failure struct {
	// Err has go-ethereum's text, such as "execution reverted" or "out of gas".
	Err error
	// Output is what the call reverted with.
	Output []byte
}

// Reason returns the text of Solidity's Error or Panic, or nothing.
func (f *Failure) Reason() string { return calltree.RevertReason(f.Output) }

func (f *Failure) Error() string {
	if reason := f.Reason(); reason != "" {
		return fmt.Sprintf("%v: %s", f.Err, reason)
	}
	return f.Err.Error()
}

func (f *Failure) Unwrap() error { return f.Err }

// Output returns what the answer's call returned, or else its [*Failure].
func (a *Answer) Output(ctx context.Context) (output []byte, err error) {
	if a.Invalid != nil {
		return nil, a.Invalid
	}
	task := budget.From(ctx)
	err = task.Run(a.Execution.Work, func() (err error) {
		if output, err = a.Execution.Output(vm.Hooks{Tick: task.Tick}); err != nil {
			return err
		}
		if a.Execution.Err == nil {
			return task.Take(len(output))
		}
		// A server cannot stream an error. It keeps two copies of the JSON: hex, and a reason in which a byte may take six.
		return task.Take(len(output) + 2*(2*len(output)+6*len(calltree.RevertReason(output))))
	})
	if err == nil && a.Execution.Err != nil {
		return nil, &Failure{a.Execution.Err, output}
	}
	return output, err
}

// WriteTrace streams the JSON that debug_traceCall gives for the answer's call.
func (a *Answer) WriteTrace(ctx context.Context, w io.Writer, t chain.Tracer) error {
	return (&Result{Block: &Block{Executions: []*chain.Execution{a.Execution.Plain(chain.Hash{})}}}).WriteTrace(ctx, w, t)
}
