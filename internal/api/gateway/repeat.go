package gateway

import (
	"bytes"
	"net/http"
	"strconv"
	"time"
)

// longestFollowed bounds what is kept of a connection's requests. It is what net/http reads at once.
const longestFollowed = 4 << 10

// A repeater refuses a connection's requests without net/http, which is three quarters of a refusal's cost (journal/cheap-refusals.md).
//
// It parses no HTTP. It takes only a request whose head is, byte for byte, that of one which the server has turned
// away on this connection. So the body has the same length, and the same checks have passed.
type repeater struct {
	// unanswered is what net/http has read since the last request that it has answered. It is lost once a request is long or unusual.
	unanswered []byte
	lost       bool

	// These are of the last request that was turned away. again is nil until there is one.
	head, replyHead []byte
	bodyLength      int
	again           func(body []byte) (refusal []byte)
}

// passed takes bytes that net/http has read.
func (r *repeater) passed(p []byte) {
	if r.lost = r.lost || len(r.unanswered)+len(p) > longestFollowed; !r.lost {
		r.unanswered = append(r.unanswered, p...)
	}
}

// answered takes a request that net/http has handled, the header of its reply, and [jsonrpc.Visit.Again].
func (r *repeater) answered(request *http.Request, reply http.Header, again func([]byte) []byte) {
	lines, rest, ok := bytes.Cut(r.unanswered, []byte("\r\n\r\n"))
	// net/http also skips empty lines before a request, answers "OPTIONS *" by itself, and ends a line at a bare line feed.
	plain := ok && bytes.HasPrefix(lines, []byte(request.Method+" "+request.RequestURI+" ")) && bytes.Count(lines, []byte("\n")) == bytes.Count(lines, []byte("\r\n"))
	if r.lost = r.lost || !plain || request.ContentLength < 0 || request.ContentLength > int64(len(rest)); r.lost {
		*r = repeater{lost: true}
		return
	}
	if again != nil && request.ProtoAtLeast(1, 1) {
		head := bytes.NewBufferString("HTTP/1.1 200 OK\r\n")
		_ = reply.Write(head) // a buffer takes all
		r.head = append(r.head[:0], r.unanswered[:len(r.unanswered)-len(rest)]...)
		r.replyHead, r.bodyLength, r.again = head.Bytes(), int(request.ContentLength), again
	}
	r.unanswered = append(r.unanswered[:0], rest[request.ContentLength:]...)
}

// refuse returns the whole reply to some bytes that have just been read, or nil if they are for net/http. It writes over them.
func (r *repeater) refuse(read []byte) []byte {
	body, same := bytes.CutPrefix(read, r.head)
	if r.lost || r.again == nil || len(r.unanswered) > 0 || !same || len(body) != r.bodyLength {
		return nil
	}
	refusal := r.again(body)
	if refusal == nil {
		return nil
	}
	reply := time.Now().UTC().AppendFormat(append(append(read[:0], r.replyHead...), "Date: "...), http.TimeFormat)
	reply = strconv.AppendInt(append(reply, "\r\nContent-Length: "...), int64(len(refusal)), 10)
	return append(append(reply, "\r\n\r\n"...), refusal...)
}
