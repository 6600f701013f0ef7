package evidence

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
)

// MaxTextSize bounds a file as text: its base64, broken into lines, in a JSON-RPC response.
const MaxTextSize = 2 * MaxSize

// FromText returns the file in what tracewell_getEvidence gave: the whole JSON-RPC response, its
// result, or that without quotes. Anything else, such as a file itself, comes back as it is.
func FromText(text []byte) []byte {
	var (
		response struct{ Result []byte }
		file     []byte
	)
	if json.Unmarshal(text, &response) == nil {
		file = response.Result
	} else if json.Unmarshal(text, &file) != nil {
		file, _ = base64.StdEncoding.AppendDecode(nil, bytes.TrimSpace(text)) // a part of a file fails its checksum
	}
	if !bytes.HasPrefix(file, []byte(magic)) {
		return text
	}
	return file
}
