package fetch

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/base/panics"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

const (
	// A certificate is renewed at renewAge, so one that is saved has over half an hour left.
	renewAge = transport.CertificateLife / 3
	// notariesAsked at once, of whom the nearest that lives will answer first.
	notariesAsked = 3
	// Only peers can tell whether a certificate is good, and a notary's silence tells nothing. So a client
	// backs off, from firstNotaryPause to lastNotaryPause, until a peer takes its certificate.
	firstNotaryPause, lastNotaryPause = 5 * time.Second, 5 * time.Minute
)

// A renewal gets a light client its certificate for one family of addresses. It begins only with a fetch, and none waits for it.
type renewal struct {
	asked time.Time
	pause time.Duration
}

// due reports whether to ask the notaries now, and counts that as done.
func (r *renewal) due(held transport.HeldCertificate) bool {
	sound := held.Certificate != nil && !held.Doubted() && time.Since(held.Got) < renewAge
	if sound && held.Taken {
		r.pause = 0
	}
	if sound || time.Since(r.asked) < r.pause {
		return false
	}
	r.asked, r.pause = time.Now(), min(max(2*r.pause, firstNotaryPause), lastNotaryPause)
	return true
}

// renewCertificates asks for those that are missing, old or doubted. The caller holds d.mu.
func (d *directory) renewCertificates() {
	for family := range transport.Family(transport.Families) {
		if held := d.f.cfg.Endpoint.Held(family); len(d.f.cfg.Root.Notaries) > 0 && !d.closing && d.renewals[family].due(held) {
			d.tasks.Go(func() { d.f.certify(d.open, family, held) })
		}
	}
}

// certify holds the first certificate that a notary of one family sends. The signer of a doubted one is asked only if there is no other.
func (f *Fetcher) certify(ctx context.Context, family transport.Family, old transport.HeldCertificate) {
	notaries := slices.Clone(f.cfg.Root.Notaries)
	rand.Shuffle(len(notaries), func(i, j int) { notaries[i], notaries[j] = notaries[j], notaries[i] })
	ctx, stop := context.WithTimeout(ctx, firstNotaryPause)
	defer stop()
	var asking panics.Group
	defer asking.Wait()
	var first sync.Once
	asked := 0
	for _, n := range notaries {
		if old.Doubted() && n.Key[0] == old.Notary && len(notaries) > 1 || asked == notariesAsked {
			continue
		}
		if addr, err := netip.ParseAddrPort(n.Addr); err == nil && transport.FamilyOf(addr.Addr()) != family {
			continue
		}
		asked++
		asking.Go(func() {
			if c := f.askNotary(ctx, n.Key, n.Addr, family); c != nil {
				first.Do(func() { f.cfg.Endpoint.Hold(family, c, time.Now()) })
				stop()
			}
		})
	}
}

// askNotary returns nil unless the notary has an address in the family, and answers there.
func (f *Fetcher) askNotary(ctx context.Context, key transport.PublicKey, name string, family transport.Family) *transport.Certificate {
	addrs := routing.Resolve(ctx, []string{name})
	i := slices.IndexFunc(addrs, func(c transport.Contact) bool { return transport.FamilyOf(c.Addr.Addr()) == family })
	if i < 0 {
		return nil
	}
	ask := transport.Ask{Class: transport.Client, Key: key, Body: wire.Certify{Key: f.cfg.Endpoint.Key()}.Encode(), Limit: transport.MaxRequest}
	reply, err := f.Do(ctx, transport.Contact{ID: key.ID(), Addr: addrs[i].Addr}, ask)
	r := codec.NewReader(reply.Body)
	if c := transport.ReadCertificate(r); err == nil && r.Finish() == nil {
		return c
	}
	return nil
}

// appendCertificates appends the endpoint's key, and for each family when its certificate came, or 0, and that certificate.
func (f *Fetcher) appendCertificates(b []byte) []byte {
	key := f.cfg.Endpoint.Key()
	b = append(b, key[:]...)
	for family := range transport.Family(transport.Families) {
		if held := f.cfg.Endpoint.Held(family); held.Certificate == nil || held.Doubted() {
			b = appendTime(b, time.Time{})
		} else {
			b = held.Append(appendTime(b, held.Got))
		}
	}
	return b
}

// loadCertificates holds those that are for the endpoint's key, unless it has newer ones.
func (f *Fetcher) loadCertificates(r *codec.Reader) {
	key := transport.PublicKey(r.Hash())
	for family := range transport.Family(transport.Families) {
		if got := readTime(r); !got.IsZero() {
			if c := transport.ReadCertificate(r); r.Err() == nil && key == f.cfg.Endpoint.Key() && got.After(f.cfg.Endpoint.Held(family).Got) {
				f.cfg.Endpoint.Hold(family, c, got)
			}
		}
	}
}
