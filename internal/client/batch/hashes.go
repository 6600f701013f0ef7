package batch

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/base/textfile"
)

const (
	hashDigits    = 64
	addressDigits = 40
	// nearlyAHash is the length from which any word is taken for a damaged hash.
	nearlyAHash = 48
	// leastInput is the length of a selector and one argument.
	leastInput = 8 + hashDigits
	separators = ",;\t|"
)

var (
	// hashHeading matches the heading of a column of transaction hashes.
	hashHeading = regexp.MustCompile(`(?i)^\PL*(tx|txn|transaction)?[ _-]?hash\PL*$`)
	// remains matches what may be left of a hash: some of its digits, its two ends, or what a spreadsheet has made of it.
	remains = regexp.MustCompile(`(?i)\b0x[0-9a-f]|[0-9a-f]{16}|[0-9a-f]{4}(…|\.\.\.)[0-9a-f]{4}|\de\+\d|#(N/A|(REF|VALUE|NUM|NULL|DIV/0)!|NAME\?)`)
	// fragment matches what is more likely part of a hash than anything else in a row: hex that is
	// shortened, or that is too long for a 64-bit number and is no address.
	fragment = regexp.MustCompile(`(?i)\b0x([0-9a-f]+(…|\.\.\.)|([0-9a-f]{17,39}|[0-9a-f]{41,47})\b)`)
	// markedCell matches the start of a row whose first cell begins with #.
	markedCell = regexp.MustCompile(`^\s*#([^\s,;|][^,;|\t]*)?[,;|\t]`)
	// markedValue matches a first cell that is a ticket's number, or a spreadsheet's error in any language.
	markedValue = regexp.MustCompile(`^\s*#[¡¿]?[\p{Lu}\d][\p{Lu}\d/_.]*[!?]? *([,;|\t]|$)`)
	// bareSeparator matches a separator as a spreadsheet writes it. In a sentence, a space follows.
	bareSeparator = regexp.MustCompile(`[,;|\t]([^ ]|$)`)
)

// parseHashes finds the hashes in a text, and drops repeats. No line is skipped
// silently, but for comments, lines without words, and titles before the first hash or heading that have nothing like one.
func parseHashes(text string) ([]query.Target, error) {
	l := hashList{seen: map[query.Target]bool{}}
	lines, headed := textfile.Lines(text), false
	for i, line := range lines {
		if line = withoutEnding(line); isComment(line) || !strings.ContainsFunc(line, inWord) {
			continue
		}
		if len(l.targets) == 0 {
			if separator, columns := headings(line); len(columns) > 1 {
				return nil, fmt.Errorf("line %d: several columns are headed as hashes; rename all but the right one", i+1)
			} else if len(columns) == 1 {
				return l.withColumn(sheet{separator, columns[0]}, lines[i+1:], i+1)
			}
		}
		if err := l.add(line, i+1, headed || len(l.targets) > 0 || remains.MatchString(line) || markedValue.MatchString(line)); err != nil {
			return nil, err
		}
		headed = hashHeading.MatchString(line)
	}
	return l.result()
}

type hashList struct {
	targets []query.Target
	seen    map[query.Target]bool
}

// add takes in the hashes of a line, or of a cell on that line.
func (l *hashList) add(text string, line int, required bool) error {
	found, err := hashesIn(text)
	if err != nil {
		return fmt.Errorf("line %d: %w", line, err)
	} else if len(found) == 0 && required {
		return fmt.Errorf("line %d has no hash, but %.80q; start a comment with # and a space", line, text)
	}
	for _, t := range found {
		if !l.seen[t] {
			l.seen[t], l.targets = true, append(l.targets, t)
		}
	}
	return nil
}

// withColumn reads the rows of a spreadsheet, which start after some lines.
func (l *hashList) withColumn(s sheet, lines []string, after int) ([]query.Target, error) {
	rows := table(s.withoutComments(lines), s.separator)
	for {
		row, err := rows.Read()
		if errors.Is(err, io.EOF) {
			return l.result()
		} else if bad, ok := errors.AsType[*csv.ParseError](err); ok {
			return nil, fmt.Errorf("line %d: %w", after+bad.StartLine, bad.Err)
		}
		if !slices.ContainsFunc(row, func(cell string) bool { return strings.ContainsFunc(cell, inWord) }) {
			continue
		}
		line, _ := rows.FieldPos(0)
		if slices.ContainsFunc(row, s.swallowsRow) {
			return nil, fmt.Errorf("line %d: a quotation mark there makes one cell of the rows below; remove it", after+line)
		}
		if err := l.add(s.cell(row), after+line, true); err != nil {
			return nil, err
		}
	}
}

func (l *hashList) result() ([]query.Target, error) {
	if len(l.targets) == 0 {
		return nil, errors.New("no hash found: a hash is 0x and 64 hex digits")
	}
	return l.targets, nil
}

// isComment reports whether a line starts with # or //, and is not a spreadsheet's row or its headings.
func isComment(line string) bool {
	if text := strings.TrimSpace(line); !strings.HasPrefix(text, "#") {
		return strings.HasPrefix(text, "//")
	}
	if commentsOutHash(strings.TrimSpace(line)) {
		return true
	}
	_, columns := headings(line)
	hasCells := len(columns) > 0 || remains.MatchString(line) || bareSeparator.MatchString(line)
	return !markedValue.MatchString(line) && (!hasCells || !markedCell.MatchString(line))
}

// commentsOutHash reports whether a line that starts as a comment has a hash before any separator.
func commentsOutHash(line string) bool {
	if end := strings.IndexAny(line, separators); end > 0 {
		line = line[:end]
	}
	found, _ := hashesIn(line)
	return len(found) > 0
}

// A sheet is the layout of a spreadsheet that has a column of hashes.
type sheet struct {
	separator rune
	column    int
}

func (s sheet) cell(row []string) string {
	if s.column < len(row) {
		return row[s.column]
	}
	return ""
}

// isRow reports whether a line has a hash in the column, that no comment's mark begins.
func (s sheet) isRow(line string) bool {
	row, _ := table(line, s.separator).Read()
	found, _ := hashesIn(s.cell(row))
	return len(found) > 0 && !isComment(s.cell(row))
}

// hasCells reports whether a line that starts as a comment is divided as a row is, and not as a sentence.
func (s sheet) hasCells(line string) bool {
	first, rest, divided := strings.Cut(line, string(s.separator))
	return divided && !commentsOutHash(first) && (markedCell.MatchString(line) || !strings.HasPrefix(rest, " "))
}

// swallowsRow reports whether a cell of several lines has a row among its later ones.
func (s sheet) swallowsRow(cell string) bool {
	return slices.ContainsFunc(strings.Split(cell, "\n")[1:], func(line string) bool {
		return strings.ContainsRune(line, s.separator) && s.isRow(line)
	})
}

// withoutComments joins a spreadsheet's lines, with empty ones in place of comments.
func (s sheet) withoutComments(lines []string) string {
	var text strings.Builder
	quotes := 0 // odd within a cell of several lines
	for _, line := range lines {
		if quotes%2 == 1 || !isComment(line) || s.isRow(line) || s.hasCells(line) {
			text.WriteString(line)
			quotes += strings.Count(line, `"`)
		}
		text.WriteByte('\n')
	}
	return text.String()
}

// withoutEnding drops a comment that follows a lone hash. Elsewhere # and // may be part of a link or a cell.
func withoutEnding(line string) string {
	for _, mark := range []string{"#", "//"} {
		if before, _, found := strings.Cut(line, mark); found && len(words(before)) == 1 && len(before) > hashDigits {
			line = before
		}
	}
	return line
}

// hashesIn returns the hashes in a line or a cell.
func hashesIn(text string) ([]query.Target, error) {
	var found []query.Target
	all, list := words(text), strings.HasPrefix(strings.TrimSpace(text), `["`)
	for _, word := range all {
		digits := len(word)
		if strings.HasPrefix(word, "0x") || strings.HasPrefix(word, "0X") {
			digits -= 2
		}
		// Among others, a longer word may be a transaction's input, and a shorter one an address.
		input := digits >= leastInput && digits%hashDigits != 0 && !strings.ContainsAny(word[2:], "xX")
		if alone := (len(all) == 1 || list) && digits < len(word); !alone && (digits < nearlyAHash || input) {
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
	if len(found) > 0 && len(found) < len(all) && fragment.MatchString(text) {
		return nil, fmt.Errorf(`%s may be part of a hash; if it is not, head the right column "hash"`, fragment.FindString(text))
	}
	return found, nil
}

func inWord(r rune) bool { return unicode.IsLetter(r) || unicode.IsDigit(r) }

func words(text string) []string {
	return strings.FieldsFunc(text, func(r rune) bool { return !inWord(r) })
}

// headings returns the columns of hashes, if a line heads a spreadsheet that has any. A line with a hash heads none.
func headings(line string) (separator rune, columns []int) {
	if slices.ContainsFunc(words(line), func(word string) bool { return len(word) >= nearlyAHash && remains.MatchString(word) }) {
		return 0, nil
	}
	for _, separator := range separators {
		row, _ := table(line, separator).Read()
		for i, cell := range row {
			if len(row) > 1 && hashHeading.MatchString(cell) {
				columns = append(columns, i)
			}
		}
		if len(columns) > 0 {
			return separator, columns
		}
	}
	return 0, nil
}

func table(text string, separator rune) *csv.Reader {
	r := csv.NewReader(strings.NewReader(text))
	r.Comma, r.FieldsPerRecord, r.ReuseRecord = separator, -1, true
	r.TrimLeadingSpace = separator != '\t'
	return r
}
