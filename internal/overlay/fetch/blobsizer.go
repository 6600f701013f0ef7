package fetch

import (
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
)

const (
	// askedBytes is about how many bytes of blobs one source is asked for at a time. fewestAsked of the largest contracts come to that.
	askedBytes, fewestAsked = 128 << 10, 6
	// maxAsks at once name 560 blobs, and stay within the places that a peer has for one host.
	maxAsks = 16
)

// A blobSizer sizes requests for blobs by their bytes, which only replies tell. It expects the next
// blobs to be like the last, and large ones at first. The zero blob sizer is ready for use.
type blobSizer struct {
	each int // bytes in a reply
	more int // requests beyond the first
}

// note takes a reply, and the blobs in it.
func (a *blobSizer) note(blobs []item.Blob, replyBytes int) {
	if len(blobs) > 0 {
		a.each = max(replyBytes/len(blobs), a.each/2, 1)
		a.more = max(min(a.more+2, askedBytes/(a.each*wire.MaxBlobsAsked)-1, maxAsks-1), 0)
	}
}

// perAsk returns how many blobs will fit one reply.
func (a *blobSizer) perAsk() int {
	if a.each == 0 {
		return fewestAsked
	}
	return min(max(askedBytes/a.each, fewestAsked), wire.MaxBlobsAsked)
}

// perAskOf is perAsk for a reply of some bytes, which may be fewer than usual.
func (a *blobSizer) perAskOf(bytes int) int {
	if bytes >= askedBytes {
		return a.perAsk()
	}
	return min(max(bytes/max(a.each, 1), 1), a.perAsk())
}

// atOnce returns how many requests one source should have at a time, which is 1 at least.
func (a *blobSizer) atOnce() int { return 1 + a.more }
