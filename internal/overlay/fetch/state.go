package fetch

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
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

// The versions of the formats. Bans of version 1 have no keys, and still load.
const (
	bansVersion   = 2
	routesVersion = 2
	blobsVersion  = 1
)

func seal(version byte, body []byte) []byte {
	b := append(append(make([]byte, 0, 1+len(body)+4), version), body...)
	return binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(b))
}

// unseal returns a reader of the body, which has failed unless the version is one of those given.
func unseal(saved []byte, versions ...byte) *codec.Reader {
	r := codec.NewReader(saved)
	body := r.Take(len(saved) - 4)
	if r.Uint32() != crc32.ChecksumIEEE(body) {
		r.Fail("wrong checksum")
		return r
	}
	if r = codec.NewReader(body); !slices.Contains(versions, r.Byte()) {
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

// SaveBans returns the bans of one scope: the cleared namesakes as a list of
// contacts, and then for each ban its contact, time and key.
func (f *Fetcher) SaveBans(scope Scope) []byte {
	f.bans.mu.Lock()
	defer f.bans.mu.Unlock()
	var cleared []transport.Contact
	for c := range f.bans.cleared.All {
		cleared = append(cleared, c)
	}
	b := wire.AppendContacts(nil, cleared)
	for id, list := range f.bans.ids.All {
		for _, entry := range list {
			if entry.scope == scope {
				b = appendTime(wire.AppendContacts(b, []transport.Contact{{ID: id, Addr: entry.addr}}), entry.at)
				b = append(b, entry.key[:]...)
			}
		}
	}
	return seal(bansVersion, b)
}

// LoadBans adds saved bans to those in force.
func (f *Fetcher) LoadBans(scope Scope, saved []byte) error {
	f.bans.mu.Lock()
	defer f.bans.mu.Unlock()
	r := unseal(saved, 1, bansVersion)
	hasKeys := r.Err() == nil && saved[0] == bansVersion
	if hasKeys {
		for _, c := range wire.ReadContacts(r, nil) {
			f.bans.cleared.Put(c, struct{}{})
		}
	}
	for r.Len() > 0 {
		liars, entry := wire.ReadContacts(r, nil), ban{at: readTime(r), scope: scope}
		if hasKeys {
			r.Fill(entry.key[:])
		}
		if r.Err() == nil && len(liars) == 1 && liars[0].ID != 0 {
			entry.addr = liars[0].Addr
			f.bans.add(liars[0].ID, entry)
		}
	}
	return r.Finish()
}

// SaveRoutes returns a light client's table, its tokens and the round trips that it has measured.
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
	r := unseal(saved, routesVersion)
	f.table.Load(r)
	f.directory.mu.Lock()
	for i := range f.directory.copied {
		f.directory.copied[i] = readTime(r)
	}
	f.directory.mu.Unlock()
	tokens := r.Bytes()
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

// SaveBlobs returns the cached blobs.
func (f *Fetcher) SaveBlobs() []byte {
	f.blobs.mu.Lock()
	defer f.blobs.mu.Unlock()
	b := make([]byte, 0, f.blobs.limit+8*len(f.blobs.entries))
	for _, e := range f.blobs.entries {
		b = codec.AppendBytes(binary.AppendUvarint(b, uint64(e.uses)), e.Bytes())
	}
	return seal(blobsVersion, b)
}

// LoadBlobs replaces the cache of blobs.
func (f *Fetcher) LoadBlobs(saved []byte) error {
	r := unseal(saved, blobsVersion)
	if r.Len() > 2*f.blobs.limit {
		return errors.New("saved blobs are larger than the cache")
	}
	var entries []cachedBlob
	for r.Len() > 0 {
		uses := r.Int(math.MaxInt16)
		entries = append(entries, cachedBlob{item.NewBlob(r.Bytes()), uses})
	}
	if err := r.Finish(); err != nil {
		return fmt.Errorf("saved blobs: %w", err)
	}
	f.blobs.mu.Lock()
	defer f.blobs.mu.Unlock()
	f.blobs.entries = entries
	return nil
}
