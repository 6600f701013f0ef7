package geth

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/big"
	"math/rand/v2"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"

	gethabi "github.com/ethereum/go-ethereum/accounts/abi"

	"github.com/larchain/tracewell/internal/api/abi"
)

// A parameter is one as an ABI file spells it.
type parameter struct {
	Name       string      `json:"name"`
	Type       string      `json:"type"`
	Components []parameter `json:"components,omitempty"`
}

func randomParameters(r *rand.Rand, depth int) []parameter {
	params := make([]parameter, 1+r.IntN(3))
	for i := range params {
		size := 1 + r.IntN(32)
		types := []string{"address", "bool", "bytes", "string", "function", fmt.Sprint("bytes", size), fmt.Sprint("uint", 8*size), fmt.Sprint("int", 8*size), "tuple", "tuple"}
		p := parameter{Name: fmt.Sprint("p", i), Type: types[r.IntN(len(types)-2*(depth/2))]}
		if p.Type == "tuple" {
			p.Components = randomParameters(r, depth+1)
		}
		for range max(r.IntN(5)-2, 0) {
			p.Type += []string{"[]", "[1]", "[2]"}[r.IntN(3)]
		}
		params[i] = p
	}
	return params
}

// fill gives v, which has the Go type of t, a random value.
func fill(r *rand.Rand, t gethabi.Type, v reflect.Value) {
	noise := func(n int) []byte {
		b := make([]byte, n)
		for i := range b {
			b[i] = byte(r.Uint32())
		}
		return b
	}
	switch t.T {
	case gethabi.BoolTy:
		v.SetBool(r.IntN(2) == 0)
	case gethabi.StringTy:
		v.SetString(string(noise(r.IntN(70))))
	case gethabi.BytesTy:
		v.SetBytes(noise(r.IntN(70)))
	case gethabi.AddressTy, gethabi.FixedBytesTy, gethabi.FunctionTy:
		copy(v.Bytes(), noise(v.Len()))
	case gethabi.UintTy, gethabi.IntTy:
		n := new(big.Int).SetBytes(noise(t.Size / 8))
		if t.T == gethabi.IntTy {
			n.Sub(n, new(big.Int).Lsh(big.NewInt(1), uint(t.Size-1)))
		}
		switch {
		case v.CanInt():
			v.SetInt(n.Int64())
		case v.CanUint():
			v.SetUint(n.Uint64())
		default:
			v.Set(reflect.ValueOf(n))
		}
	case gethabi.TupleTy:
		for i, field := range t.TupleElems {
			fill(r, *field, v.Field(i))
		}
	default:
		if n := r.IntN(3); t.T == gethabi.SliceTy {
			v.Set(reflect.MakeSlice(v.Type(), n, n))
		}
		for i := range v.Len() {
			fill(r, *t.Elem, v.Index(i))
		}
	}
}

// show returns one of geth's values as Tracewell prints it.
func show(t gethabi.Type, v reflect.Value) string {
	var members []string
	switch t.T {
	case gethabi.StringTy:
		return strconv.Quote(v.String())
	case gethabi.BytesTy, gethabi.AddressTy, gethabi.FixedBytesTy, gethabi.FunctionTy:
		return fmt.Sprintf("0x%x", v.Interface())
	case gethabi.TupleTy:
		for i, field := range t.TupleElems {
			members = append(members, t.TupleRawNames[i]+": "+show(*field, v.Field(i)))
		}
		return "(" + strings.Join(members, ", ") + ")"
	case gethabi.SliceTy, gethabi.ArrayTy:
		for i := range v.Len() {
			members = append(members, show(*t.Elem, v.Index(i)))
		}
		return "[" + strings.Join(members, ", ") + "]"
	}
	return fmt.Sprint(v.Interface())
}

// FuzzABIAgainstGeth has geth encode random values of a random function, and then sets some of the bytes.
// Tracewell must decode what geth encodes. It is stricter about padding, but what it decodes, geth must decode alike.
func FuzzABIAgainstGeth(f *testing.F) {
	for seed := range uint64(1000) {
		r := rand.New(rand.NewPCG(seed, 1))
		f.Add(seed, []byte{byte(r.Uint32()), 31, byte(32 * r.Uint32()), byte(r.Uint32()), byte(r.Uint32()), 1}[:3*(seed%3)], uint8(0))
	}
	f.Fuzz(func(t *testing.T, seed uint64, edits []byte, cut uint8) {
		r := rand.New(rand.NewPCG(seed, 0))
		file, _ := json.Marshal([]any{map[string]any{"type": "function", "name": "f", "inputs": randomParameters(r, 0)}})
		theirs, err := gethabi.JSON(bytes.NewReader(file))
		ours := abi.NewDictionary()
		if ourErr := ours.Add(file); err != nil || ourErr != nil {
			t.Fatalf("%s: %v, %v", file, err, ourErr)
		}
		method := theirs.Methods["f"]
		var values []any
		for _, input := range method.Inputs {
			v := reflect.New(input.Type.GetType()).Elem()
			fill(r, input.Type, v)
			values = append(values, v.Interface())
		}
		encoded, err := method.Inputs.Pack(values...)
		if err != nil {
			t.Fatalf("%s: %v", method.Sig, err)
		}
		data := bytes.Clone(encoded)
		for ; len(edits) >= 3; edits = edits[3:] { // a word, a byte of it, and its value
			data[(32*int(edits[0])+int(edits[1])%32)%len(data)] = edits[2]
		}
		data = data[:max(len(data)-int(cut), 0)]
		got := ours.Call(slices.Concat(method.ID, data))
		if got == nil {
			if bytes.Equal(data, encoded) {
				t.Fatalf("%s: geth's encoding %x is refused", method.Sig, data)
			}
			return
		}
		if !bytes.Equal(data, encoded) {
			if values, err = method.Inputs.Unpack(data); err != nil {
				t.Fatalf("%s: %x is %v, and geth says: %v", method.Sig, data, got.Args, err)
			}
		}
		for i, input := range method.Inputs {
			if want := (abi.Arg{Name: input.Name, Type: input.Type.String(), Value: show(input.Type, reflect.ValueOf(values[i]))}); got.Args[i] != want {
				t.Fatalf("%s: %x has %v, want %v", method.Sig, data, got.Args[i], want)
			}
		}
	})
}
