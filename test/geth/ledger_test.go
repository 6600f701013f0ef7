package geth

import (
	"fmt"
	"testing"

	"github.com/larchain/tracewell/internal/larchain/ledger"
)

func TestLedgerContracts(t *testing.T) {
	samples, err := Samples(t.Context(), ledger.Config{Seed: 1, BlockScale: 0.3, StateScale: 0.01}, 40)
	if err != nil {
		t.Fatal(err)
	}
	options := []string{
		`{"tracer":"callTracer","tracerConfig":{"withLog":true}}`,
		`{"tracer":"prestateTracer"}`,
		`{"tracer":"prestateTracer","tracerConfig":{"diffMode":true}}`,
		`{}`,
	}
	for _, s := range samples {
		t.Run(fmt.Sprint("block=", s.Env.Number), func(t *testing.T) {
			t.Parallel()
			runBoth(t, s.Env, s.Before, s.Transactions).compare(t, options)
		})
	}
}
