package fetch

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A light client keeps three things between runs, each as its own byte string.
// None is trusted: a false one costs time, and never changes an answer.

// The versions of the formats. Bans of version 1 have no keys, those of 2 an address for each, and those of 3 no counts of lies.
// Routes of versions 3 and 4 have more after their tokens. All still load.
const (
	bansVersion   = 4
	routesVersion = 5
	blobsVersion  = 1
)

func seal(version byte, body []byte) []byte {
	return codec.Seal(append(append(make([]byte, 0, 1+len(body)+codec.SealSize), version), body...))
}

// unseal returns a reader of the body, which has failed unless the version is one of those given.
func unseal(saved []byte, versions ...byte) *codec.Reader {
	r := codec.Unseal(saved)
	if !slices.Contains(versions, r.Byte()) {
		r.Fail("unknown version")
	}
	return r
}

func appendTime(b []byte, t time.Time) []byte {
	return binary.AppendUvarint(b, uint64(max(t.Unix(), 0)))
}

// readTime never returns a time in the future.
func readTime(r *codec.Reader) time.Time {
	seconds := min(r.Uvarint(), uint64(time.Now().Unix()))
	if seconds == 0 {
		return time.Time{}
	}
	return time.Unix(int64(seconds), 0)
}

// BansVersion changes whenever [Fetcher.SaveBans] has more to save than was loaded.
func (f *Fetcher) BansVersion() uint64 {
	f.bans.mu.Lock()
	defer f.bans.mu.Unlock()
	return f.bans.news
}

// SaveBans returns the bans of one scope: a count of keys, each as its ID and first 8 bytes. Then
// for each address that has lately lied, the last liar's contact, the times of the first and last lie, and their count.
func (f *Fetcher) SaveBans(scope Scope) []byte {
	f.bans.mu.Lock()
	defer f.bans.mu.Unlock()
	var keys []byte
	for id, list := range f.bans.keys {
		for _, entry := range list {
			if entry.scope == scope && !entry.surplus && !entry.unproved {
				keys = append(binary.BigEndian.AppendUint64(keys, uint64(id)), entry.key[:]...)
			}
		}
	}
	b := append(binary.AppendUvarint(nil, uint64(len(keys)/savedKeySize)), keys...)
	for addr, o := range f.bans.addrs.All {
		if o.scope == scope && o.worthSaving() {
			b = appendTime(appendTime(wire.AppendContacts(b, []transport.Contact{{ID: o.id, Addr: addr}}), o.first), o.last)
			b = binary.AppendUvarint(b, uint64(min(o.lies, savedLies)))
		}
	}
	return seal(bansVersion, b)
}

const savedKeySize = 8 + len(keyPrefix{})

// HasBans reports whether any key is banned in a scope.
func (f *Fetcher) HasBans(scope Scope) bool {
	f.bans.mu.Lock()
	defer f.bans.mu.Unlock()
	for _, list := range f.bans.keys {
		if slices.ContainsFunc(list, func(entry ban) bool { return entry.scope == scope }) {
			return true
		}
	}
	return false
}

// LoadBans adds saved bans to those in force.
func (f *Fetcher) LoadBans(scope Scope, saved []byte) error {
	f.bans.mu.Lock()
	defer f.bans.mu.Unlock()
	r := unseal(saved, 1, 2, 3, bansVersion)
	if r.Err() != nil {
		return r.Err()
	}
	version := saved[0]
	switch version {
	case 2:
		wire.ReadContacts(r, nil) // those that had been cleared
	case 3, bansVersion:
		for range r.Int(r.Len() / savedKeySize) {
			id, entry := transport.ID(r.Uint64()), ban{scope: scope}
			if r.Fill(entry.key[:]); r.Err() == nil && id != 0 {
				f.bans.addKey(id, entry)
			}
		}
	}
	for r.Len() > 0 {
		liars, first := wire.ReadContacts(r, nil), readTime(r)
		var key transport.PublicKey
		last, lies := first, 1
		switch version {
		case 2:
			r.Fill(key[:])
		case 3:
			last = readTime(r)
		case bansVersion:
			last, lies = readTime(r), r.Int(savedLies)
		}
		if r.Err() != nil || len(liars) != 1 || liars[0].ID == 0 {
			continue
		}
		if f.bans.addOffence(liars[0].Addr, offence{first, last, liars[0].ID, scope, lies}); version < 3 {
			f.bans.addKey(liars[0].ID, ban{key: keyPrefix(key[:]), scope: scope})
		}
	}
	return r.Finish()
}

// SaveRoutes returns a light client's table, its tokens, and the round trips that it has measured.
func (f *Fetcher) SaveRoutes() []byte {
	b := f.table.Append(nil)
	f.directory.mu.Lock()
	for _, at := range f.directory.copied {
		b = appendTime(b, at)
	}
	f.directory.mu.Unlock()
	b = codec.AppendBytes(b, f.cfg.Endpoint.Tokens())
	f.experience.mu.Lock()
	defer f.experience.mu.Unlock()
	for _, t := range f.experience.timed {
		// A guide is marked in its hint, where only the place has a meaning.
		b = wire.AppendEntries(b, []hint.Entry{{Contact: t.Contact, Hint: hint.Hint{Place: t.claimed, Settled: t.guide}}})
		b = binary.AppendUvarint(b, uint64(min(t.rtt, time.Minute).Microseconds()))
	}
	return seal(routesVersion, b)
}

// LoadRoutes adds saved routes to a light client's.
func (f *Fetcher) LoadRoutes(saved []byte) error {
	r := unseal(saved, 3, 4, routesVersion)
	f.table.Load(r)
	f.directory.mu.Lock()
	for i := range f.directory.copied {
		f.directory.copied[i] = readTime(r)
	}
	f.directory.mu.Unlock()
	tokens := r.Bytes()
	if r.Err() == nil {
		skipRetiredRoutes(r, saved[0])
	}
	for r.Len() > 0 {
		if e, rtt := wire.ReadEntries(r, nil), r.Int(math.MaxInt32); r.Err() == nil && len(e) == 1 {
			f.experience.time(timing{e[0].Contact, time.Duration(rtt) * time.Microsecond, e[0].Place, e[0].Settled})
		}
	}
	if err := r.Finish(); err != nil {
		return err
	}
	return f.cfg.Endpoint.AddTokens(tokens)
}

// skipRetiredRoutes reads past what an earlier version kept after its tokens.
func skipRetiredRoutes(r *codec.Reader, version byte) {
	const certificateSize = 69
	switch version {
	case 3: // 12 bytes and two times
		_, _, _ = r.Take(12), r.Uvarint(), r.Uvarint()
	case 4: // a key, and for IPv4 and IPv6 a time, which has a certificate unless it is 0
		r.Hash()
		for range 2 {
			if r.Uvarint() != 0 {
				r.Take(certificateSize)
			}
		}
	}
}

// SaveBlobs returns the cached blobs.
func (f *Fetcher) SaveBlobs() []byte {
	f.blobs.mu.Lock()
	defer f.blobs.mu.Unlock()
	b := make([]byte, 0, f.blobs.limit+8*len(f.blobs.entries))
	f.blobs.rank()
	for _, blob := range f.blobs.best {
		b = codec.AppendBytes(binary.AppendUvarint(b, uint64(min(f.blobs.entries[blob.Hash()].uses, math.MaxInt16))), blob.Bytes())
	}
	return seal(blobsVersion, b)
}

// LoadBlobs adds saved blobs to the cache.
func (f *Fetcher) LoadBlobs(saved []byte) error {
	r := unseal(saved, blobsVersion)
	if r.Len() > 2*f.blobs.limit {
		return errors.New("saved blobs are larger than the cache")
	}
	var entries []cachedBlob
	for r.Len() > 0 {
		uses := r.Int(math.MaxInt16)
		entries = append(entries, cachedBlob{Blob: item.NewBlob(r.Bytes()), uses: uses})
	}
	if err := r.Finish(); err != nil {
		return fmt.Errorf("saved blobs: %w", err)
	}
	f.blobs.mu.Lock()
	defer f.blobs.mu.Unlock()
	for _, e := range slices.Backward(entries) { // of two that are worth the same, the one used last ranks first
		f.blobs.use(e.Blob, e.uses)
	}
	f.blobs.rank()
	return nil
}
