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
	// minInput is the length of a selector and one argument.
	minInput   = 8 + hashDigits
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
	// comment matches the start of one.
	comment = regexp.MustCompile(`^\s*(#+|//)( |$)`)
	// marked matches the start of a line that its writer may have meant as a comment, and ticket one that begins with a ticket's number.
	marked, ticket = regexp.MustCompile(`^\s*(#|//)`), regexp.MustCompile(`^\s*#\d+\b`)
	// loneHashAndComment matches a line with a comment after its hash. Elsewhere # and // may be part of a link or a cell.
	loneHashAndComment = regexp.MustCompile(`^(\W*\w{64,66}\W*?)(#|//) `)
)

// parseHashes finds the hashes in a text, and drops repeats. It skips nothing but comments, lines without words,
// and titles before the first hash that have nothing like one. Whatever could be read in two ways is an error that names its line.
func parseHashes(text string) (*hashList, error) {
	l, lines := &hashList{lines: map[query.Target]int{}}, textfile.Lines(text)
	text = strings.Join(lines, "\n")
	err := checkJSON(text)
	if err == nil {
		err = l.readJSON(text)
	} else if !member.MatchString(text) {
		err = l.readLines(lines)
	}
	if err != nil {
		return nil, err
	} else if len(l.targets) == 0 {
		return nil, errors.New("no hash found: a hash is 0x and 64 hex digits")
	}
	return l, nil
}

func (l *hashList) readLines(lines []string) error {
	filled, headed := 0, false
	for _, line := range lines {
		if !isBlank(line) {
			filled++
		}
	}
	for i, line := range lines {
		if isBlank(line) && (len(l.targets) > 0 || !headsSheet(line)) {
			continue
		} else if m := loneHashAndComment.FindStringSubmatch(line); m != nil {
			line = m[1]
		}
		if len(l.targets) == 0 {
			if separator, columns := headings(line); len(columns) > 1 {
				return fmt.Errorf("line %d: several columns are headed as hashes; rename all but the right one", i+1)
			} else if len(columns) == 1 {
				return l.readRows(sheet{separator, columns[0]}, lines[i+1:], i+1)
			}
		}
		if marked.MatchString(line) && !ticket.MatchString(line) && remains.MatchString(line) {
			return fmt.Errorf("line %d may be a comment or a row; start a comment with # and a space, or head the column of hashes \"hash\"", i+1)
		}
		if headed || len(l.targets) > 0 || remains.MatchString(line) || marked.MatchString(line) {
			if err := l.add(line, i+1, filled == 1); err != nil {
				return err
			}
		}
		headed = hashHeading.MatchString(line)
	}
	return nil
}

func isBlank(line string) bool {
	return !strings.ContainsFunc(line, inWord) || comment.MatchString(line)
}

// headsSheet reports whether a line is a row of headings, of which the first may begin like a comment, as "# of calls" does.
func headsSheet(line string) bool {
	separator, columns := headings(line)
	return len(columns) > 0 && !sheet{separator, columns[0]}.isComment(line)
}

type hashList struct {
	targets []query.Target
	lines   map[query.Target]int // where each is first named
}

// add takes in the hash of a line, or of a cell on that line. Only a text that is the whole list may have several.
func (l *hashList) add(text string, line int, whole bool) error {
	found, err := hashesIn(text)
	switch {
	case err != nil:
		return fmt.Errorf("line %d: %w", line, err)
	case len(found) == 0:
		return fmt.Errorf("line %d has no hash, but %.80q; start a comment with # and a space", line, text)
	case len(found) > 1 && (!whole || len(found) < len(words(text))):
		return fmt.Errorf(`line %d: it has several hashes; head the right column "hash", or put one on each line`, line)
	}
	for _, t := range found {
		if l.lines[t] == 0 {
			l.lines[t], l.targets = line, append(l.targets, t)
		}
	}
	return nil
}

// readRows reads the rows of a spreadsheet, which start after some lines.
func (l *hashList) readRows(s sheet, lines []string, after int) error {
	rows := table(s.withoutComments(lines), s.separator)
	for {
		row, err := rows.Read()
		if errors.Is(err, io.EOF) {
			return nil
		} else if bad, ok := errors.AsType[*csv.ParseError](err); ok {
			return fmt.Errorf("line %d: %w", after+bad.StartLine, bad.Err)
		}
		if !slices.ContainsFunc(row, func(cell string) bool { return strings.ContainsFunc(cell, inWord) }) {
			continue
		}
		line, _ := rows.FieldPos(0)
		if slices.ContainsFunc(row, s.swallowsRow) {
			return fmt.Errorf("line %d: a quotation mark there makes one cell of the rows below; remove it", after+line)
		}
		if comment.MatchString(row[0]) && strings.Contains(lines[line-1], string(s.separator)+" ") && s.isRow(lines[line-1]) {
			return fmt.Errorf("line %d may be a comment or a row; delete it, or its #", after+line)
		} else if marked.MatchString(s.cell(row)) {
			return fmt.Errorf("line %d has no hash, but %.80q; to leave a row out, delete it", after+line, s.cell(row))
		}
		if err := l.add(s.cell(row), after+line, false); err != nil {
			return err
		}
	}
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

// isRow reports whether a line has a hash in the column.
func (s sheet) isRow(line string) bool {
	row, _ := table(line, s.separator).Read()
	found, _ := hashesIn(s.cell(row))
	return len(found) > 0
}

// isComment reports whether a line starts as a comment, and is no row whose first cell does. In a sentence, a space follows a separator.
func (s sheet) isComment(line string) bool {
	_, rest, divided := strings.Cut(line, string(s.separator))
	return comment.MatchString(line) && (s.column == 0 || !divided || strings.HasPrefix(rest, " ") && !s.isRow(line))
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
		if quotes%2 == 1 || !s.isComment(line) {
			text.WriteString(line)
			quotes += strings.Count(line, `"`)
		}
		text.WriteByte('\n')
	}
	return text.String()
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
		input := digits >= minInput && digits%hashDigits == minInput%hashDigits && !strings.ContainsAny(word[2:], "xX")
		if alone := len(all) == 1 && digits < len(word); !alone && (digits < nearlyAHash || input) {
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
