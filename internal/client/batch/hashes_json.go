package batch

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"
)

// member matches a line that begins with a member of a JSON object.
var member = regexp.MustCompile(`(?m)^[ \t\[{]*"\w+" *:`)

// checkJSON returns nil if a text is one or more lists or objects.
func checkJSON(text string) error {
	for rest := text; ; {
		var value json.RawMessage
		values := json.NewDecoder(strings.NewReader(rest))
		err := values.Decode(&value)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err == nil && (value[0] == '[' || value[0] == '{') {
			rest = rest[values.InputOffset():]
			continue
		}
		at := len(text) - len(rest)
		if bad, ok := errors.AsType[*json.SyntaxError](err); ok {
			at += int(bad.Offset) - 1
		}
		return fmt.Errorf("line %d is not valid JSON: %w", 1+strings.Count(text[:at], "\n"), cmp.Or(err, errors.New("it begins no list or object")))
	}
}

// readJSON reads lists whose entries are hashes or objects, and objects that stand alone, as in JSON lines.
func (l *hashList) readJSON(text string) error {
	values, line, counted := json.NewDecoder(strings.NewReader(text)), 1, 0
	for inList := false; ; {
		start := len(text) - len(strings.TrimLeft(text[values.InputOffset():], ", \t\n"))
		line, counted = line+strings.Count(text[counted:start], "\n"), start
		if start == len(text) {
			return nil
		} else if text[start] == ']' || text[start] == '[' && !inList {
			_, _ = values.Token() // the text is valid
			inList = !inList
			continue
		}
		var entry any
		if err := values.Decode(&entry); err != nil {
			return fmt.Errorf("line %d: %w", line, err)
		}
		entries, where := []any{entry}, "an entry"
		if !inList {
			entries, where = unwrapEntries(entry)
		}
		for _, entry := range entries {
			hash, ok := hashOfEntry(entry)
			if !ok {
				return fmt.Errorf(`line %d: %s must be a hash, or an object with one member named "hash", "txHash" or "transactionHash"`, line, where)
			} else if err := l.add(hash, line, false); err != nil {
				return err
			}
		}
	}
}

// unwrapEntries opens a saved response: the "result" of JSON-RPC or of an explorer, and the "transactions" of a block, a history or
// Foundry's broadcast file. It returns the entries, and the words for one of them.
func unwrapEntries(value any) (entries []any, where string) {
	where = "an entry"
	if object, ok := value.(map[string]any); ok {
		result, has := object["result"]
		if _, isEntry := hashOfEntry(object); has && !isEntry {
			value, where = result, `what is in "result"`
		}
	}
	if object, ok := value.(map[string]any); ok {
		if list, ok := object["transactions"].([]any); ok {
			value, where = list, `each of "transactions"`
		}
	}
	if list, ok := value.([]any); ok {
		return list, where
	}
	return []any{value}, where
}

func hashOfEntry(entry any) (string, bool) {
	if object, ok := entry.(map[string]any); ok {
		var named []any
		for name, value := range object {
			if hashHeading.MatchString(name) {
				named = append(named, value)
			}
		}
		if len(named) == 1 {
			entry = named[0]
		}
	}
	hash, ok := entry.(string)
	return hash, ok
}
