package abi

import (
	"strings"
	"testing"
)

// test/clients/foundry.test.mjs compares the bytes with those of cast.
func TestEncodedArgumentsDecode(t *testing.T) {
	for _, c := range []struct{ signature, arg, want string }{
		{"f(uint256)", " 1.5 ether", "1500000000000000000"},
		{"f(uint8)", "0xFF", "255"},
		{"f(uint)", "1_000e3", "1000000"},
		{"f(int8)", "-128", "-128"},
		{"f(ufixed32x2)", "1.25", "1.25"},
		{"function f(bool on) view returns (bool)", "true", "true"},
		{"f(string)(uint256)", ` a "b", c`, `" a \"b\", c"`},
		{"f(string)", `"gold"`, `"gold"`},
		{"f(string)", `'"gold"'`, `"\"gold\""`},
		{"f(string[])", `['"gold"']`, `["\"gold\""]`},
		{"f(string[])", `[it's, "a,]b", '']`, `["it's", "a,]b", ""]`},
		{"f(bytes2[][])", "[[], [0x0102]]", "[[], [0x0102]]"},
		{"f((uint8,bytes)[2])", "[(1,0x), (2, 0xaabb)]", "[(1, 0x), (2, 0xaabb)]"},

		{"f(uint8)", "256", "out of range"},
		{"f(uint8)", "-1", "out of range"},
		{"f(int8)", "128", "out of range"},
		{"f(uint256)", "1.5", "after the point"},
		{"f(uint256)", "1,000", "write it like"},
		{"f(string)", `"go"ld`, "does not end at the next"},
		{"f(string[])", `["a"b"]`, "does not end at the next"},
		{"f(uint256)", strings.Repeat("0", 62) + "10", "put 0x before it"},
		{"f(uint8 a uint8 b)", "1", "a comma is missing"},
		{"f(bool)", "yes", "true or false"},
		{"f(bytes2)", "0x01", "it has 1 bytes"},
		{"f(uint8[2])", "[1]", "1 values, not 2"},
		{"f(uint8[])", "1,2", "write it as [a,b]"},
		{"f(uint8[])", "[1],[2]", "write it as [a,b]"},
		{"f(uint7)", "1", "not an ABI type"},
		{"f()", "1", "takes 0 arguments, not 1"},
	} {
		d := NewDictionary()
		input, err := d.Encode(c.signature, []string{c.arg})
		if err != nil && !strings.Contains(strings.ReplaceAll(err.Error(), `"`+c.arg+`"`, ""), c.want) {
			t.Errorf("%+v: %v", c, err)
		} else if got := d.Call(input); err == nil && (got == nil || got.Args[0].Value != c.want || len(got.Extra) > 0) {
			t.Errorf("%+v: got %+v", c, got)
		}
	}
}

func FuzzEncode(f *testing.F) {
	f.Add("f((uint8,bytes,string[])[])", `[(1,0x01,["a"])]`)
	f.Add("f(int16)", "-1.2e2")
	f.Fuzz(func(_ *testing.T, signature, arg string) { _, _ = NewDictionary().Encode(signature, []string{arg}) })
}
