package history

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/larchain/tracewell/internal/base/textfile"
)

const (
	// A root file has version 2 if it anchors identities or is of an Ethereum chain, and version 1 if not. So a program
	// that would ignore those fields refuses the file, and every other file is as it always was.
	plainVersion, anchoredVersion = 1, 2
	// maxRootFile leaves room for another editor's spacing around 7 KB of content.
	maxRootFile  = 16 << 10
	maxShardBits = 24
)

// A Root is a root file: all that a client must trust, and where it starts.
// Get one from [LoadRoot], [ParseRoot] or [Builder.Root].
type Root struct {
	// ChainID is part of what attesters sign.
	ChainID uint64
	// ShardBits is the length of a shard's name.
	ShardBits uint8
	Hosts     HostRule
	// Ethereum is nil for a Larchain.
	Ethereum *Ethereum
	// Bootstrap holds untrusted addresses of peers, as HOST:PORT.
	Bootstrap []string

	given     int // how many of Bootstrap, from the first, are not from the file
	attesters []ed25519.PublicKey
	quorum    int
	pin       *checkpoint
	notaries  []string // only for Identity
	// unsignedID says that the file had no attesters. [Root.PinOnly] leaves it as it is.
	unsignedID bool
}

// Ethereum is what a root file says of an Ethereum chain. Each leaf commits to as much of it as is in force at that block,
// so a reader with other rules refuses the block. Nobody may change it.
type Ethereum struct {
	// Config is the "config" of the chain's genesis file.
	Config json.RawMessage `json:"config"`
	// Genesis is block 0's header, in RLP.
	Genesis []byte `json:"genesis_header"`
}

// Anchor returns the pinned checkpoint.
func (r *Root) Anchor() Anchor {
	return Anchor{&policy{r.ChainID, r.attesters, r.quorum, r.unsignedID}, r.pin}
}

// PinOnly returns the root without its attesters, which accepts only paths through the pin.
func (r *Root) PinOnly() *Root {
	only := *r
	only.attesters, only.quorum = nil, 0
	only.pin = &checkpoint{size: r.pin.size, peaks: r.pin.peaks}
	return &only
}

// Network names the chain and its sharding, so that a folder of one network is
// not taken for another's. A newer pin does not change it.
func (r *Root) Network() string {
	h := sha256.New()
	for _, key := range r.attesters {
		h.Write(key)
	}
	name := fmt.Sprintf("chain %d, %d shard bits, attesters %x", r.ChainID, r.ShardBits, h.Sum(nil)[:8])
	if r.Ethereum != nil { // whose ID its owner has chosen, and may have used before
		genesis := sha256.Sum256(r.Ethereum.Genesis)
		name += fmt.Sprintf(", Ethereum genesis %x", genesis[:8])
	}
	return name
}

type rootFile struct {
	Version   float64  `json:"version"`
	ChainID   uint64   `json:"chain_id"`
	ShardBits uint8    `json:"shard_bits"`
	Hosts     HostRule `json:"hosts"`
	// Only without anchoring. The default is left out, so that releases which lack the field can read the file.
	PeersPerHost *int `json:"peers_per_host,omitempty"`
	// Version 2 only.
	Positions       *int      `json:"positions_per_host,omitempty"`
	AnchorBits      *int      `json:"anchor_bits,omitempty"`
	CountUnanchored bool      `json:"count_unanchored,omitempty"`
	Ethereum        *Ethereum `json:"ethereum,omitempty"`

	Bootstrap []string `json:"bootstrap"`
	Notaries  []string `json:"notaries,omitempty"` // of the fourth release, and ignored
	Attesters []string `json:"attesters"`
	Quorum    int      `json:"quorum"`
	Pin       struct {
		Size       uint64 `json:"size"`
		Root       string `json:"root"`
		Checkpoint []byte `json:"checkpoint"`
	} `json:"pin"`
}

// Marshal returns the text of the root file.
func (r *Root) Marshal() []byte { return r.text(nil) }

// Identity tells this root file from every other. State is saved under it, so it is the same in every release.
func (r *Root) Identity() []byte {
	var notaries []string
	for _, typed := range r.notaries {
		digits, addr, _ := strings.Cut(typed, "@")
		key, _ := parseHex32(digits)
		notaries = append(notaries, fmt.Sprintf("%#x@%s", key, strings.TrimSpace(addr)))
	}
	return r.text(notaries)
}

func (r *Root) text(notaries []string) []byte {
	f := rootFile{
		Version: plainVersion, ChainID: r.ChainID, ShardBits: r.ShardBits, Hosts: r.Hosts,
		Bootstrap: append([]string{}, r.Bootstrap...), Notaries: notaries, Attesters: []string{}, Quorum: r.quorum,
	}
	if r.Hosts.Anchored() {
		f.Version, f.Positions, f.AnchorBits = anchoredVersion, new(r.Hosts.PeersPerHost()), new(r.Hosts.AnchorBits())
		f.CountUnanchored = r.Hosts.lenient
	} else if r.Hosts.peers != 0 {
		f.PeersPerHost = &r.Hosts.peers
	}
	if f.Ethereum = r.Ethereum; r.Ethereum != nil {
		f.Version = anchoredVersion
	}
	for _, key := range r.attesters {
		f.Attesters = append(f.Attesters, fmt.Sprintf("%#x", []byte(key)))
	}
	f.Pin.Size, f.Pin.Root, f.Pin.Checkpoint = r.pin.size, fmt.Sprintf("%#x", r.Anchor().Hash()), r.pin.marshal()
	text, err := json.MarshalIndent(f, "", "  ")
	if err != nil {
		panic(err) // every field has a JSON form
	}
	return append(text, '\n')
}

// LoadRoot reads a root file, as any editor saves it.
func LoadRoot(path string) (*Root, error) {
	text, err := textfile.Read(path, maxRootFile)
	if err != nil {
		return nil, fmt.Errorf("reading the root file: %w", err)
	}
	r, err := ParseRoot(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return r, nil
}

// DecodeRoot is [LoadRoot] for the bytes of such a file.
func DecodeRoot(file []byte) (*Root, error) {
	text, err := textfile.Decode(bytes.NewReader(file), "the root file", maxRootFile)
	if err != nil {
		return nil, err
	}
	return ParseRoot(text)
}

// ParseRoot reads the text of a root file, and checks the pin's signatures.
func ParseRoot(text []byte) (*Root, error) {
	f, err := parseRootJSON(text)
	r := &Root{ChainID: f.ChainID, ShardBits: f.ShardBits, Hosts: f.Hosts, Ethereum: f.Ethereum, notaries: f.Notaries}
	for _, step := range []func(rootFile) error{r.readNetwork, r.readAttesters, r.readPin} {
		if err == nil {
			err = step(f)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("not a usable root file: %w", err)
	}
	return r, nil
}

func parseRootJSON(text []byte) (f rootFile, err error) {
	if len(bytes.TrimSpace(text)) == 0 {
		return f, errors.New("it is empty")
	}
	// The version comes first, since a later one may have other fields.
	var head struct{ Version any }
	err = textfile.UnmarshalJSON(text, &head)
	number, _ := head.Version.(json.Number)
	version, _ := number.Float64() // JSON has one kind of number, so 1.0 is 1
	switch _, syntax := errors.AsType[*json.SyntaxError](err); {
	case syntax:
		return f, err
	case number == "":
		return f, errors.New(`it has no "version" number`)
	case version != plainVersion && version != anchoredVersion:
		return f, fmt.Errorf("it has version %.20s, and this program reads versions %d and %d", number, plainVersion, anchoredVersion)
	}
	if err := textfile.CheckNames(text); err != nil {
		return f, err
	}
	dec := json.NewDecoder(bytes.NewReader(text))
	dec.DisallowUnknownFields()
	var mistyped *json.UnmarshalTypeError
	if err = dec.Decode(&f); errors.As(err, &mistyped) {
		err = fmt.Errorf("%q cannot be this %s", mistyped.Field, mistyped.Value)
	}
	return f, err
}

func (r *Root) readNetwork(f rootFile) (err error) {
	if f.ShardBits < 1 || f.ShardBits > maxShardBits {
		return fmt.Errorf(`"shard_bits" is %d, but must be from 1 to %d`, f.ShardBits, maxShardBits)
	}
	if f.Ethereum != nil {
		if f.Version == plainVersion {
			return errors.New(`"ethereum" belongs in a file of version 2, and this one has version 1`)
		} else if f.Positions == nil && f.AnchorBits == nil && !f.CountUnanchored {
			f.Version = plainVersion // its version says nothing of anchoring
		}
	}
	for _, field := range []struct {
		name    string
		value   *int
		version float64
		most    int
	}{
		{"peers_per_host", f.PeersPerHost, plainVersion, maxPeersPerHost},
		{"positions_per_host", f.Positions, anchoredVersion, maxPeersPerHost},
		{"anchor_bits", f.AnchorBits, anchoredVersion, maxAnchorBits},
	} {
		switch {
		case field.value == nil:
		case field.version != f.Version:
			return fmt.Errorf(`%q belongs in a file of version %v, and this one has version %v`, field.name, field.version, f.Version)
		case *field.value < 1 || *field.value > field.most:
			return fmt.Errorf(`%q is %d, but must be from 1 to %d`, field.name, *field.value, field.most)
		}
	}
	switch {
	case f.Version == anchoredVersion:
		r.Hosts = r.Hosts.WithAnchoring(*cmp.Or(f.Positions, new(DefaultPositions)), *cmp.Or(f.AnchorBits, new(DefaultAnchorBits)))
		r.Hosts.lenient = f.CountUnanchored
	case f.CountUnanchored:
		return errors.New(`"count_unanchored" belongs in a file of version 2, and this one has version 1`)
	case f.PeersPerHost != nil:
		r.Hosts = r.Hosts.WithPeersPerHost(*f.PeersPerHost)
	}
	return r.addBootstrap(f.Bootstrap)
}

func parseHex32(s string) ([]byte, bool) {
	b, err := hex.DecodeString(strings.TrimPrefix(strings.ToLower(strings.TrimSpace(s)), "0x"))
	return b, err == nil && len(b) == 32
}

// ParseAttesters reads up to 16 distinct public keys, each in hex.
func ParseAttesters(texts []string) (keys []ed25519.PublicKey, err error) {
	if len(texts) > maxAttesters {
		return nil, fmt.Errorf("it has %d attesters, and the limit is %d", len(texts), maxAttesters)
	}
	for i, text := range texts {
		key, ok := parseHex32(text)
		if !ok {
			return nil, fmt.Errorf("attester %d is not 64 hex digits", i+1)
		}
		if slices.ContainsFunc(keys, func(k ed25519.PublicKey) bool { return bytes.Equal(k, key) }) {
			return nil, fmt.Errorf("attester %d is listed twice", i+1)
		}
		keys = append(keys, key)
	}
	return keys, nil
}

// Attesters returns the attesters' keys, in order. The caller must not change them.
func (r *Root) Attesters() []ed25519.PublicKey { return r.attesters }

// HasAttesters reports whether these are the root file's attesters, in its order.
func (r *Root) HasAttesters(keys []ed25519.PublicKey) bool {
	return slices.EqualFunc(r.attesters, keys, func(a, b ed25519.PublicKey) bool { return a.Equal(b) })
}

func (r *Root) readAttesters(f rootFile) (err error) {
	n := len(f.Attesters)
	if r.attesters, err = ParseAttesters(f.Attesters); n == 0 || err != nil {
		return err
	}
	if r.quorum = f.Quorum; r.quorum < MinQuorum(n) || r.quorum > n {
		return fmt.Errorf(`"quorum" is %d, but with %d attesters it must be from %d to %d`, r.quorum, n, MinQuorum(n), n)
	}
	return nil
}

func (r *Root) readPin(f rootFile) error {
	o, err := decode(f.Pin.Checkpoint, formCheckpoint, 0)
	if err != nil {
		return errors.New("the pin's checkpoint is missing or damaged")
	}
	r.pin = o.checkpoint
	if root, ok := parseHex32(f.Pin.Root); !ok || [32]byte(root) != r.Anchor().Hash() || f.Pin.Size != o.size {
		return errors.New("the pin is damaged: its size and root differ from its checkpoint")
	}
	if r.unsignedID = len(r.attesters) == 0; r.unsignedID {
		r.pin.signers, r.pin.signatures = 0, nil // unchecked, so never to be passed on
	} else if err := r.Anchor().policy.check(r.pin); err != nil {
		return fmt.Errorf("the pin, the attesters or the chain ID is damaged: %w", err)
	}
	return nil
}
