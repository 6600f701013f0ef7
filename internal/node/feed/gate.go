package feed

import (
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"net/http"
	"runtime"
	"slices"
)

// An attester's pass is its public key and its signature on passText, in hex.
const (
	passHeader = "Tracewell-Attester"
	passText   = "tracewell/feed\n"
)

// Pass returns what an attester shows with each request, for [Remote.ShowPass]. It cannot be made into a vote.
func Pass(key ed25519.PrivateKey) string {
	return hex.EncodeToString(slices.Concat(key.Public().(ed25519.PublicKey), ed25519.Sign(key, []byte(passText))))
}

const (
	// maxWaiting bounds the requests that wait in all lanes. The server closes no such connection, and has 1,024.
	maxWaiting = 896
	// AttesterReads is the most blocks that an attester may ask for at once.
	AttesterReads = 32
	// Others' votes may wait too, for attesters whose pass a proxy drops.
	attesterVotes, othersVotes = 4, 64
)

var errBusy = errors.New("the node has too many requests for blocks")

// A gate gives each attester a lane of its own, and everybody else one together.
type gate struct {
	attesters map[string]*lane // by public key
	strangers *lane
}

// A lane bounds the requests that take time. Each channel has a value for each request in that state.
type lane struct {
	held, queued, building chan struct{}
	// out is nil for an attester, which reads only as fast as it replays.
	out *outbox
}

func newLane(held, queued int, out *outbox) *lane {
	// A new block waits for all the builds that have begun, so no more begin than can run.
	return &lane{make(chan struct{}, held), make(chan struct{}, queued), make(chan struct{}, runtime.GOMAXPROCS(0)), out}
}

func newGate(attesters []ed25519.PublicKey) gate {
	d := gate{map[string]*lane{}, newLane(othersVotes, maxWaiting-othersVotes-len(attesters)*(attesterVotes+AttesterReads), &outbox{room: outboxBytes})}
	for _, key := range attesters {
		d.attesters[string(key)] = newLane(attesterVotes, AttesterReads, nil)
	}
	return d
}

func (d gate) laneOf(r *http.Request) *lane {
	if pass, err := hex.DecodeString(r.Header.Get(passHeader)); err == nil && len(pass) > ed25519.PublicKeySize {
		key, signature := pass[:ed25519.PublicKeySize], pass[ed25519.PublicKeySize:]
		if l := d.attesters[string(key)]; l != nil && ed25519.Verify(key, []byte(passText), signature) {
			return l
		}
	}
	return d.strangers
}

// hold returns the context in which a vote may wait for news. If too many wait, that has already ended.
func (l *lane) hold(ctx context.Context) (_ context.Context, release func()) {
	ctx, cancel := context.WithTimeout(ctx, holdVote)
	select {
	case l.held <- struct{}{}:
		return ctx, func() { cancel(); <-l.held }
	default:
		cancel()
		return ctx, cancel
	}
}

// build calls do when its turn comes. That must not wait for a caller, or one that pauses would stop the lane.
func (l *lane) build(ctx context.Context, do func() ([]byte, error)) ([]byte, error) {
	select {
	case l.queued <- struct{}{}:
		defer func() { <-l.queued }()
	default:
		return nil, errBusy
	}
	select {
	case l.building <- struct{}{}:
		defer func() { <-l.building }()
		return do()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
