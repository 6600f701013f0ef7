package abi

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

var (
	// declaration matches the start of a signature as Solidity spells it.
	declaration = regexp.MustCompile(`^\s*(?:(function|event|error)\s+)?[A-Za-z_$][A-Za-z0-9_$]*\s*\(`)
	token       = regexp.MustCompile(`[(),]|[^\s(),;]+`)
	// modifiers may follow a parameter's type, and are not its name.
	modifiers = []string{"indexed", "memory", "calldata", "storage", "payable"}
)

// A signature is the tokens of a declaration that are still to be read.
type signature []string

// parseSignature reads the "human-readable ABI" form of ethers and viem, such as
// "function balanceOf(address owner) view returns (uint256)".
func parseSignature(text string) (entrySpec, error) {
	m := declaration.FindStringSubmatch(text)
	if m == nil {
		return entrySpec{}, fmt.Errorf("%.60q is not a function, event or error signature", text)
	}
	s := signature(token.FindAllString(text, -1))
	spec := entrySpec{Type: m[1]}
	if spec.Type != "" {
		s.next()
	}
	spec.Name = s.next()
	if slices.Contains(unnamed, spec.Name) && spec.Type == "" {
		spec.Type = spec.Name
	}
	var ok bool
	spec.Inputs, ok = s.params(0)
	spec.Anonymous = slices.Contains(s, "anonymous")
	if i := slices.Index(s, "returns"); ok && i >= 0 {
		s = s[i+1:]
		spec.Outputs, ok = s.params(0)
	} else if ok && s.peek() == "(" { // as Foundry writes them
		spec.Outputs, ok = s.params(0)
	}
	if !ok {
		return entrySpec{}, fmt.Errorf("the parentheses in %.60q do not match, or a comma is missing", text)
	}
	return spec, nil
}

func (s *signature) peek() string {
	if len(*s) == 0 {
		return ""
	}
	return (*s)[0]
}

func (s *signature) next() string {
	t := s.peek()
	*s = (*s)[min(1, len(*s)):]
	return t
}

// params reads a list in parentheses.
func (s *signature) params(depth int) (specs []paramSpec, ok bool) {
	if s.next() != "(" || depth > maxNesting {
		return nil, false
	}
	for s.peek() != ")" {
		spec, ok := s.param(depth)
		if !ok {
			return nil, false
		}
		if specs = append(specs, spec); s.peek() == "," {
			s.next()
		}
	}
	s.next()
	return specs, true
}

func (s *signature) param(depth int) (spec paramSpec, ok bool) {
	if s.peek() != "(" {
		spec.Type = s.next()
	}
	if s.peek() == "(" && (spec.Type == "" || spec.Type == "tuple") {
		if spec.Components, ok = s.params(depth + 1); !ok {
			return spec, false
		}
		if spec.Type = "tuple"; strings.HasPrefix(s.peek(), "[") {
			spec.Type += s.next()
		}
	}
	for s.peek() != "," && s.peek() != ")" {
		switch word := s.next(); {
		case word == "" || word == "(":
			return spec, false
		case slices.Contains(modifiers, word):
			spec.Indexed = spec.Indexed || word == "indexed"
		case spec.Name != "":
			return spec, false
		default:
			spec.Name = word
		}
	}
	return spec, true
}
