package query

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/larchain/tracewell/internal/larchain"
)

// A Target is what someone asks about: a hash, or a position.
type Target struct {
	byHash   bool
	hash     larchain.Hash
	position Position
}

// ByHash names a transaction, or a whole block, by its hash.
func ByHash(hash larchain.Hash) Target { return Target{byHash: true, hash: hash} }

// ByPosition names a transaction by its block and its index, counted from 0.
func ByPosition(block uint64, index int) Target { return Target{position: Position{block, index}} }

// ByBlock names a whole block.
func ByBlock(block uint64) Target { return ByPosition(block, WholeBlock) }

// String returns the text that [ParseTarget] reads.
func (t Target) String() string {
	switch {
	case t.byHash:
		return t.hash.String()
	case t.position.Index == WholeBlock:
		return strconv.FormatUint(t.position.Block, 10)
	}
	return fmt.Sprintf("%d:%d", t.position.Block, t.position.Index)
}

// longestNumber is the length of 2^64 - 1 in decimal. Longer text is meant as a hash.
const longestNumber = 20

var (
	spacedNumber = regexp.MustCompile(`^\d{1,3}(\pZ\d{3})+$`)
	// startOfHash has more hex digits than the number of any block below 268 million.
	startOfHash = regexp.MustCompile(`^(?i)0x[1-9a-f][0-9a-f]{7,}$`)
)

// ParseTarget reads a hash, BLOCK:INDEX or BLOCK.
func ParseTarget(text string) (Target, error) {
	text = strings.TrimSpace(text)
	blockText, indexText, hasIndex := strings.Cut(text, ":")
	if !hasIndex && len(text) > longestNumber {
		var hash larchain.Hash
		if err := hash.UnmarshalText([]byte(text)); err != nil {
			return Target{}, fmt.Errorf("%.80q is not a transaction hash: %w", text, err)
		}
		return ByHash(hash), nil
	}
	block, err := ParseNumber(blockText)
	switch {
	case spacedNumber.MatchString(text):
		return Target{}, fmt.Errorf("%.80q could be a block or a position: write it with no space, or as BLOCK:INDEX", text)
	case CutHash(blockText) != nil && len(blockText) <= longestNumber:
		return Target{}, CutHash(blockText)
	case err != nil:
		return Target{}, fmt.Errorf("%.80q is not a transaction hash, BLOCK:INDEX or BLOCK", text)
	}
	if !hasIndex {
		return ByBlock(block), nil
	}
	index, err := ParseNumber(indexText)
	if err != nil || index >= 1<<31 {
		return Target{}, fmt.Errorf("%.80q is not BLOCK:INDEX: the index is a number, from 0", text)
	}
	return ByPosition(block, int(index)), nil
}

// CutHash returns an error for text that would pass for a block's number, and is more likely the start of a hash.
func CutHash(text string) error {
	if startOfHash.MatchString(strings.TrimSpace(text)) {
		return fmt.Errorf("%.80q looks like a hash that is cut off: give all 64 digits, or a block's number in decimal", text)
	}
	return nil
}

// ParseNumber reads a number in decimal, or in hex after 0x. A leading zero
// does not make it octal.
func ParseNumber(text string) (uint64, error) {
	text = strings.ToLower(strings.TrimSpace(text))
	if digits, isHex := strings.CutPrefix(text, "0x"); isHex {
		return strconv.ParseUint(digits, 16, 64)
	}
	return strconv.ParseUint(text, 10, 64)
}

// UnmarshalText reads a target as [ParseTarget] does.
func (t *Target) UnmarshalText(text []byte) (err error) {
	*t, err = ParseTarget(string(text))
	return err
}
