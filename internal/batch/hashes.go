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

// hashHeading matches the heading of a column of transaction hashes.
var hashHeading = regexp.MustCompile(`(?i)^(tx|txn|transaction)?[ _-]?hash$`)

// parseHashes finds the hashes in a text, and drops repeats. No line is skipped
// silently, but for comments, lines without words, and headings before the first hash.
func parseHashes(text string) ([]query.Target, error) {
	var (
		targets []query.Target
		seen    = map[query.Target]bool{}
		in      column
	)
	for i, line := range textfile.Lines(text) {
		if line = withoutComment(line); !strings.ContainsFunc(line, inWord) {
			continue
		}
		found, err := hashesIn(in.cell(line))
		switch {
		case err != nil:
			return nil, fmt.Errorf("line %d: %w", i+1, err)
		case len(found) == 0 && (len(targets) > 0 || in.separator != 0):
			return nil, fmt.Errorf("line %d has no hash: %.80q; start a comment with #", i+1, line)
		case len(found) == 0:
			in = headedColumn(line)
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

// withoutComment drops a line that starts with # or //, and such an ending from
// a line that starts with a hash. Elsewhere they may be part of a link or a cell.
func withoutComment(line string) string {
	for _, mark := range []string{"#", "//"} {
		before, _, found := strings.Cut(line, mark)
		if found && (strings.TrimSpace(before) == "" || len(words(before)) == 1 && len(before) > hashDigits) {
			line = before
		}
	}
	return line
}

// hashesIn returns the hashes in a line or a cell.
func hashesIn(text string) ([]query.Target, error) {
	var found []query.Target
	all := words(text)
	for _, word := range all {
		digits := len(word)
		if strings.HasPrefix(word, "0x") || strings.HasPrefix(word, "0X") {
			digits -= 2
		}
		// Among others, a longer word may be a transaction's input, and a shorter one an address.
		if alone := len(all) == 1 && digits < len(word); !alone && (digits < nearlyAHash || digits > hashDigits+2) {
			continue
		}
		if digits == addressDigits {
			return nil, fmt.Errorf("%s is an address, not a transaction hash", word)
		} else if digits < nearlyAHash {
			return nil, fmt.Errorf("%s is too short for a hash, which has %d hex digits", word, hashDigits)
		}
		t, err := query.ParseTarget(word)
		if err != nil {
			return nil, err
		}
		found = append(found, t)
	}
	if len(found) > 1 && len(found) < len(all) {
		return nil, errors.New(`it has several hashes among other things; head the right column "hash", or keep only that one`)
	}
	return found, nil
}

func inWord(r rune) bool { return unicode.IsLetter(r) || unicode.IsDigit(r) }

func words(text string) []string {
	return strings.FieldsFunc(text, func(r rune) bool { return !inWord(r) })
}

// A column is where a spreadsheet's rows have their hash. The zero column is the whole line.
type column struct {
	separator byte
	index     int
}

// headedColumn returns the column of hashes, if a row of headings names one.
func headedColumn(line string) column {
	for _, separator := range []byte(",;\t|") {
		if row := cells(line, separator); len(row) > 1 {
			if i := slices.IndexFunc(row, hashHeading.MatchString); i >= 0 {
				return column{separator, i}
			}
		}
	}
	return column{}
}

func (c column) cell(line string) string {
	if c.separator == 0 {
		return line
	}
	if row := cells(line, c.separator); c.index < len(row) {
		return row[c.index]
	}
	return ""
}

// cells splits a row at each separator that is not in quotes.
func cells(line string, separator byte) []string {
	var row []string
	start, quoted := 0, false
	for i := 0; i <= len(line); i++ {
		if i == len(line) || line[i] == separator && !quoted {
			row, start = append(row, strings.Trim(line[start:i], "\" \u00a0")), i+1
		} else if line[i] == '"' {
			quoted = !quoted
		}
	}
	return row
}
