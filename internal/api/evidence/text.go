package evidence

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"unicode"
)

// MaxTextSize bounds a file as text: its base64, broken into lines, in a JSON-RPC response.
const MaxTextSize = 2 * MaxSize

// FromText returns the file in what tracewell_getEvidence gave: the whole JSON-RPC response, its
// result, or that without quotes. Anything else, such as a file itself, comes back as it is.
func FromText(text []byte) []byte {
	if bytes.HasPrefix(text, []byte(magic)) {
		return text
	}
	var (
		response struct{ Result []byte }
		file     []byte
	)
	// Mail and tickets break lines, and indent them.
	solid := bytes.Map(func(r rune) rune {
		if unicode.IsSpace(r) {
			return -1
		}
		return min(r, unicode.MaxASCII) // so that it does not grow
	}, text)
	if json.Unmarshal(solid, &response) == nil {
		file = response.Result
	} else if json.Unmarshal(solid, &file) != nil {
		file, _ = base64.StdEncoding.AppendDecode(nil, solid) // a part of a file fails its checksum
	}
	if !bytes.HasPrefix(file, []byte(magic)) {
		return text
	}
	return file
}
