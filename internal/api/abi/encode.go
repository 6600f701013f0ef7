package abi

import (
	"errors"
	"fmt"
	"math/big"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/vm"
)

// Encode returns the input that calls a function, and adds the function to the dictionary. As in Foundry's cast, a
// signature may list what is returned in a second pair of parentheses, an array is written [a,b], and a tuple (a,b).
func (d *Dictionary) Encode(signature string, args []string) ([]byte, error) {
	spec, err := parseSignature(signature)
	if err == nil {
		err = d.addEntry(spec)
	}
	if err != nil {
		return nil, err
	}
	inputs, err := parseParams(spec.Inputs, 0)
	if err != nil {
		return nil, err
	}
	name := spec.Name + tupleOf(inputs).name
	if len(args) != len(inputs) {
		return nil, fmt.Errorf("%.200s takes %d argument%s, not %d", name, len(inputs), map[bool]string{true: "s"}[len(inputs) != 1], len(args))
	}
	data, err := encodeMembers(args, func(i int) *valueType { return inputs[i].typ })
	id := vm.Keccak([]byte(name))
	return append(id[:selectorSize:selectorSize], data...), err
}

// encodeMembers writes each value's head, and then the dynamic values at which heads point.
func encodeMembers(texts []string, typeAt func(int) *valueType) ([]byte, error) {
	var heads, tails []byte
	headsSize := 0
	for i := range texts {
		headsSize += typeAt(i).head
	}
	for i, text := range texts {
		value, err := encodeValue(typeAt(i), text)
		if err != nil {
			return nil, err
		}
		if typeAt(i).dynamic {
			value, tails = countWord(headsSize+len(tails)), append(tails, value...)
		}
		heads = append(heads, value...)
	}
	return append(heads, tails...), nil
}

func countWord(n int) []byte { return big.NewInt(int64(n)).FillBytes(make([]byte, wordSize)) }

func padRight(b []byte) []byte { return append(b, make([]byte, -len(b)&(wordSize-1))...) }

// unquote takes off the quotes that a value may have. As in cast, nothing escapes one.
func unquote(text string) (string, error) {
	if !strings.HasPrefix(text, `"`) && !strings.HasPrefix(text, "'") {
		return text, nil
	}
	inside, rest, closed := strings.Cut(text[1:], text[:1])
	if !closed || strings.TrimSpace(rest) != "" {
		return "", fmt.Errorf("%.80q begins with a quote, and does not end at the next: put the other kind of quotes around it", text)
	}
	return inside, nil
}

func encodeValue(t *valueType, text string) ([]byte, error) {
	text, err := unquote(text)
	if err != nil {
		return nil, err
	}
	if t.kind >= kindArray {
		return encodeList(t, text)
	}
	data, err := encodeElementary(t, text)
	if err != nil {
		return nil, fmt.Errorf("%.80q is no %s: %w", text, t.name, err)
	}
	return data, nil
}

func encodeList(t *valueType, text string) ([]byte, error) {
	brackets, count, typeAt := "[]", t.size, func(int) *valueType { return t.elem }
	if t.kind == kindTuple {
		brackets, count, typeAt = "()", len(t.fields), func(i int) *valueType { return t.fields[i].typ }
	}
	members, ok := split(strings.TrimSpace(text), brackets)
	if !ok {
		return nil, fmt.Errorf("%.80q is no %.80s: write it as %ca,b%c", text, t.name, brackets[0], brackets[1])
	} else if t.kind != kindSlice && len(members) != count {
		return nil, fmt.Errorf("%.80q is no %.80s: it has %d values, not %d", text, t.name, len(members), count)
	}
	data, err := encodeMembers(members, typeAt)
	if t.kind == kindSlice {
		data = append(countWord(len(members)), data...)
	}
	return data, err
}

// listToken matches a bracket or a comma, with any quoted string that follows it.
var listToken = regexp.MustCompile(`[\[(,]\s*(?:"[^"]*"|'[^']*')?|[\])]`)

// split returns the members of a list in brackets.
func split(text, brackets string) (members []string, ok bool) {
	if len(text) < 2 || text[0] != brackets[0] || text[len(text)-1] != brackets[1] {
		return nil, false
	} else if strings.TrimSpace(text[1:len(text)-1]) == "" {
		return nil, true
	}
	depth, start := 0, 1
	for _, token := range listToken.FindAllStringIndex(text, -1) {
		at, mark := token[0], text[token[0]]
		if mark == '[' || mark == '(' {
			depth++
			continue
		}
		if depth == 1 {
			members, start = append(members, strings.TrimSpace(text[start:at])), at+1
		}
		if mark != ',' {
			if depth--; depth == 0 {
				return members, at == len(text)-1
			}
		}
	}
	return nil, false
}

func encodeElementary(t *valueType, text string) ([]byte, error) {
	switch t.kind {
	case kindString:
		return append(countWord(len(text)), padRight([]byte(text))...), nil
	case kindAddress:
		var address larchain.Address
		err := address.UnmarshalText([]byte(text))
		return slices.Concat(make([]byte, wordSize-len(address)), address[:]), err
	case kindBool:
		if truth, err := strconv.ParseBool(strings.TrimSpace(text)); err != nil {
			return nil, errors.New("write true or false")
		} else if truth {
			return countWord(1), nil
		}
		return countWord(0), nil
	case kindUint, kindInt:
		return encodeNumber(t, text)
	}
	var data larchain.Bytes
	switch err := data.UnmarshalText([]byte(text)); {
	case err != nil:
		return nil, err
	case t.kind == kindBytes:
		return append(countWord(len(data)), padRight(data)...), nil
	case len(data) != t.size:
		return nil, fmt.Errorf("it has %d bytes", len(data))
	}
	return padRight(data), nil
}

var (
	number = regexp.MustCompile(`^([+-]?)(?:0x([0-9a-f]+)|(\d+(?:\.\d+)?(?:e\d{1,2})?))\s*(|wei|gwei|ether)$`)
	units  = map[string]int{"gwei": 9, "ether": 18}
)

// ParseAmount reads a number from 0 to 2^256 - 1, such as 12, 0x0c, 1e18 or 1.5ether.
func ParseAmount(text string) (word larchain.Hash, err error) {
	data, err := encodeValue(&valueType{kind: kindUint, name: "number of 256 bits", size: wordSize}, text)
	copy(word[:], data)
	return word, err
}

func encodeNumber(t *valueType, text string) ([]byte, error) {
	m := number.FindStringSubmatch(strings.ReplaceAll(strings.ToLower(strings.TrimSpace(text)), "_", ""))
	if m == nil {
		return nil, errors.New("write it like 12, 0x0c, 1e18 or 1.5ether")
	} else if len(m[3]) == 2*wordSize && strings.HasPrefix(m[3], "00") {
		return nil, errors.New("it looks like a word in hex: put 0x before it")
	}
	value := new(big.Rat)
	if whole, isHex := new(big.Int).SetString(m[1]+m[2], 16); isHex {
		value.SetInt(whole)
	} else {
		value.SetString(m[1] + m[3])
	}
	scale, _ := new(big.Rat).SetString(fmt.Sprint("1e", t.places+units[m[4]]))
	if !value.Mul(value, scale).IsInt() {
		return nil, errors.New("it has too many digits after the point")
	}
	n, bits := value.Num(), value.Num().BitLen()
	if n.Sign() < 0 {
		bits = new(big.Int).Not(n).BitLen()
	}
	if t.kind == kindInt && bits >= 8*t.size || t.kind == kindUint && (bits > 8*t.size || n.Sign() < 0) {
		return nil, errors.New("it is out of range")
	}
	return n.Mod(n, new(big.Int).Lsh(big.NewInt(1), 8*wordSize)).FillBytes(make([]byte, wordSize)), nil
}
