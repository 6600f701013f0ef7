package batch

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/larchain/tracewell/internal/query"
	"github.com/larchain/tracewell/internal/textfile"
)

const (
	hashDigits    = 64
	addressDigits = 40
	// nearlyAHash is the length from which a word is taken for a damaged hash.
	nearlyAHash = 48
)

// hashColumn matches the heading of a column of transaction hashes.
var hashColumn = regexp.MustCompile(`(?i)^(tx|txn|transaction)?[ _-]?hash$`)

// parseHashes finds the hashes in a text, and drops repeats. No line is skipped
// silently, but for comments, lines without words, and headings before the first hash.
func parseHashes(text string) ([]query.Target, error) {
	var (
		targets []query.Target
		seen    = map[query.Target]bool{}
		column  = -1
	)
	for i, line := range textfile.Lines(text) {
		if line = strings.TrimSpace(line); strings.HasPrefix(line, "#") || strings.HasPrefix(line, "//") {
			continue
		}
		found, err := hashesIn(line, column)
		switch {
		case err != nil:
			return nil, fmt.Errorf("line %d: %w", i+1, err)
		case len(found) == 0 && len(targets) == 0:
			column = slices.IndexFunc(cells(line), hashColumn.MatchString)
		case len(found) == 0 && len(words(line)) > 0:
			return nil, fmt.Errorf("line %d has no hash: %.80q; start a comment with #", i+1, line)
		}
		for _, t := range found {
			if !seen[t] {
				seen[t], targets = true, append(targets, t)
			}
		}
	}
	if len(targets) == 0 {
		return nil, errors.New("no hash found: a hash is 0x and 64 hex digits")
	}
	return targets, nil
}

// hashesIn returns a line's hashes. In a row with several among other things,
// only a heading can say which is the transaction's.
func hashesIn(line string, column int) ([]query.Target, error) {
	var found []query.Target
	all := words(line)
	for _, word := range all {
		digits := len(strings.TrimPrefix(strings.ToLower(word), "0x"))
		prefixed := digits < len(word)
		// Among other words, a longer one may be a transaction's input, and a shorter one an address.
		if digits >= nearlyAHash && digits <= hashDigits+2 || len(all) == 1 && prefixed {
			var t query.Target
			if digits == addressDigits {
				return nil, fmt.Errorf("%s is an address, not a transaction hash", word)
			} else if err := t.UnmarshalText([]byte(word)); err != nil {
				return nil, err
			} else if digits != hashDigits {
				return nil, fmt.Errorf("%s is too short for a hash, which has %d hex digits", word, hashDigits)
			}
			found = append(found, t)
		}
	}
	if row := cells(line); len(found) > 1 && column >= 0 && column < len(row) && len(row) > 1 {
		return hashesIn(row[column], -1)
	}
	if len(found) > 1 && len(found) < len(all) {
		return nil, errors.New(`it has several hashes among other things; head the right column "hash", or keep only that one`)
	}
	return found, nil
}

func words(line string) []string {
	return strings.FieldsFunc(line, func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) })
}

var cell = regexp.MustCompile(` *(?:"([^"]*)"|([^,;\t|]*)) *(?:[,;\t|]|$)`)

// cells splits a spreadsheet's row, whichever separator it was saved with.
func cells(line string) []string {
	var row []string
	for _, m := range cell.FindAllStringSubmatch(line, -1) {
		row = append(row, strings.TrimSpace(m[1]+m[2]))
	}
	return row
}
