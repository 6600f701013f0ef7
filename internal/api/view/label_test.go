package view

import (
	"strings"
	"testing"

	"github.com/larchain/tracewell/internal/api/abi"
	"github.com/larchain/tracewell/internal/larchain"
)

func TestLabelsReachIntoStructsButNotIntoStrings(t *testing.T) {
	alice := larchain.Address{1}
	p := printer{Text: Text{Names: Names{Labels: map[larchain.Address]string{alice: "Alice"}}, Full: true}}
	value := strings.ReplaceAll(`[(to: A, note: "\" A", id: Aff)]`, "A", alice.String())
	want := strings.Replace(value, alice.String(), "Alice", 1)
	if got := p.args([]abi.Arg{{Type: "(address,string,bytes21)[]", Value: value}}); got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}
