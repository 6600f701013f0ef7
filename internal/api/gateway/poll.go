package gateway

import (
	"mime"
	"net/http"
	"strconv"
	"time"

	"github.com/larchain/tracewell/internal/api/query"
)

// withSharedPoll has an HTTP request ask the peers for their checkpoints once, within the time that its sender has.
// That is a parameter of Accept, since a page may send that header to any gateway, through any proxy.
func withSharedPoll(h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, params, _ := mime.ParseMediaType(r.Header.Get("Accept"))
		ms, _ := strconv.ParseUint(params["timeout"], 10, 32) // 0 if it is no number
		h.ServeHTTP(w, r.WithContext(query.WithSharedPoll(r.Context(), time.Duration(ms)*time.Millisecond)))
	})
}
