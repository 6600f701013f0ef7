package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/holiman/uint256"

	"github.com/larchain/tracewell/internal/api/abi"
	"github.com/larchain/tracewell/internal/api/gateway"
	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/larchain"
)

func init() {
	register("state", "Read an account or a storage slot at any block, through the peers.", &stateCmd{})
	register("call", "Call a contract at any block, through the peers. Nothing is sent or changed.", &callCmd{})
}

type stateCmd struct {
	Address larchain.Address `arg:"" help:"The account."`
	Slot    amount           `arg:"" optional:"" help:"A storage slot, in decimal or hex. Without it: the balance, nonce and code."`

	askFlags
}

func (c *stateCmd) Run(ctx context.Context) error {
	out, err := c.output()
	if err != nil {
		return err
	}
	return c.ask(ctx, out, query.Question{Address: c.Address, Slot: c.Slot.word, WithCode: c.Slot.word == nil})
}

type callCmd struct {
	To   larchain.Address `arg:"" help:"The contract."`
	Data string           `arg:"" help:"The input in hex, or a signature such as 'balanceOf(address)(uint256)'."`
	Args []string         `arg:"" optional:"" sep:"none" help:"The signature's arguments. An array is [a,b], and a tuple (a,b). Put -- before a negative number."`

	From  larchain.Address `placeholder:"ADDRESS" help:"The caller (default: the zero address)."`
	Value amount           `placeholder:"N" help:"Coins to send along."`
	askFlags
}

func (c *callCmd) Run(ctx context.Context) error {
	out, err := c.output()
	if err != nil {
		return err
	}
	call, names := &query.Call{From: c.From, To: &c.To}, abi.NewDictionary()
	if c.Value.word != nil {
		(*uint256.Int)(&call.Value).SetBytes32(c.Value.word[:])
	}
	if out.text != nil {
		names = out.text.ABI
	}
	if strings.Contains(c.Data, "(") {
		call.Input, err = names.Encode(c.Data, c.Args)
	} else if err = call.Input.UnmarshalText([]byte(c.Data)); err != nil {
		err = fmt.Errorf("%.80q is neither hex nor a signature such as 'name()(string)': %w", c.Data, err)
	} else if len(c.Args) > 0 {
		err = errors.New("arguments go with a signature, and not with input in hex")
	}
	if err != nil {
		return codedError{err, exitUsage}
	}
	return c.ask(ctx, out, query.Question{Call: call})
}

// An amount is a number of 256 bits that may be left out.
type amount struct{ word *larchain.Hash }

func (a *amount) UnmarshalText(text []byte) error {
	word, err := abi.ParseAmount(string(text))
	a.word = &word
	return err
}

// A blockFlag is a [gateway.BlockTag], whose number may be in decimal.
type blockFlag struct{ tag gateway.BlockTag }

func (b *blockFlag) UnmarshalText(text []byte) error {
	tag := []byte(strings.ToLower(strings.TrimSpace(string(text))))
	if number, err := query.ParseNumber(string(text)); err == nil {
		if err := query.CutHash(string(text)); err != nil {
			return err
		}
		tag = larchain.AppendQuantity(nil, number)
	}
	if b.tag.UnmarshalText(tag) != nil {
		return fmt.Errorf("%.80q is not a block's number, its hash, or latest", text)
	}
	return nil
}

// askFlags are those that state and call share.
type askFlags struct {
	Client   clientFlags   `embed:""`
	Block    blockFlag     `placeholder:"N" help:"Use the state after this block, by number or hash (default: the newest final block)."`
	JSON     bool          `help:"Print the JSON that the gateway would return."`
	Timeout  time.Duration `default:"10s" help:"Refuse what is not verified in this time."`
	Evidence string        `type:"path" placeholder:"OUT" help:"Also write a file that 'tracewell verify' checks offline."`

	Names nameFlags `embed:"" group:"Readable output"`
	Full  bool      `group:"Readable output" help:"Do not shorten addresses and long values."`

	openedClient
}

// Validate finds wrong usage before anything is opened.
func (f *askFlags) Validate() error {
	if f.Timeout <= 0 {
		return errTimeoutFlag
	}
	return nil
}

func (f *askFlags) output() (*output, error) {
	return outputFlags{JSON: f.JSON, Names: f.Names, Full: f.Full}.prepare(&f.Client.Root)
}

func (f *askFlags) ask(ctx context.Context, out *output, q query.Question) (err error) {
	var against string
	if f.opened, against, err = f.Client.open(); err != nil {
		return err
	}
	answer, err := f.answer(ctx, q)
	if ctx.Err() != nil {
		return context.Cause(ctx)
	} else if err == nil {
		err = out.printAnswer(ctx, answer, against)
	}
	return withExitCode(err)
}

// answer writes the evidence too, if that is wanted.
func (f *askFlags) answer(ctx context.Context, q query.Question) (*query.Answer, error) {
	ctx, cancel := context.WithTimeout(ctx, f.Timeout)
	defer cancel()
	block, err := f.Block.tag.Resolve(ctx, f.opened)
	if q.Block = larchain.Quantity(block); err != nil {
		return nil, err
	} else if f.Evidence == "" {
		return query.Ask(ctx, f.opened, q)
	}
	answer, err := query.Prove(ctx, f.opened, q)
	if err != nil {
		return nil, err
	}
	file, err := answer.Evidence()
	if err != nil {
		return nil, err
	}
	return answer, saveEvidence(f.Evidence, file)
}

// printAnswer fails for a call that has failed, as eth_call does.
func (o *output) printAnswer(ctx context.Context, a *query.Answer, against string) error {
	if o.text != nil {
		err := o.text.WriteAnswer(ctx, os.Stdout, a, against)
		if errors.As(err, new(*query.Failure)) {
			return errors.New("the call failed")
		}
		return err
	}
	var result any = a.AccountInfo()
	if a.Call != nil {
		output, err := a.Output(ctx)
		if failure, ok := errors.AsType[*query.Failure](err); ok {
			return fmt.Errorf("the call failed: %.300q, with the data %v", failure.Error(), larchain.Bytes(failure.Output))
		} else if result = larchain.Bytes(output); err != nil {
			return err
		} else if a.Estimate {
			result = larchain.Quantity(a.Gas)
		}
	} else if a.Slot != nil {
		result = a.Word
	}
	return json.NewEncoder(os.Stdout).Encode(result)
}
