package attester

import (
	"cmp"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/node/archive"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/storage/disk"
)

const (
	keyFile      = "attester.key"
	savedFile    = "history.json"
	savedVersion = 1
)

var errNotSaved = errors.New("the history could not be saved, so it is not signed")

// saved is what an attester has checked. It is durable before any of it is signed.
type saved struct {
	Version int `json:"version"`
	// ChainID is what the history is replayed and signed under. It is left out for [larchain.DefaultChainID].
	ChainID uint64           `json:"chain_id,omitempty"`
	History history.Frontier `json:"checkpoint"`
	// Newest is the last header's hash. While there is none, it is what block 0's must be. It is zero from the adoption of a checkpoint until the node has proved it.
	Newest larchain.Hash `json:"newest"`
	// Seal shows damage, which could otherwise be signed, and a history that is another key's.
	Seal []byte `json:"seal"`
	// LastVote is set if the history ends short of the size that was proposed, and so has not been signed.
	LastVote *history.Vote `json:"last_vote,omitempty"`
	// Published is the longest checkpoint that it has seen. It shows a restored node what it must have.
	Published []byte `json:"published,omitempty"`
}

func (s saved) chainID() uint64 { return cmp.Or(s.ChainID, larchain.DefaultChainID) }

func (s *saved) setChainID(id uint64) {
	if s.ChainID = id; id == larchain.DefaultChainID {
		s.ChainID = 0
	}
}

type folder struct {
	key ed25519.PrivateKey
	saved
	// adopted counts the times since the start that the history was replaced, and not extended.
	adopted int
}

func (f folder) seal() []byte {
	mac := hmac.New(sha256.New, f.key.Seed())
	text, _ := f.History.MarshalText() // it cannot fail
	mac.Write(append(text, f.Newest[:]...))
	if f.ChainID != 0 {
		mac.Write(binary.BigEndian.AppendUint64(nil, f.ChainID))
	}
	return mac.Sum(nil)
}

func (f folder) save(dir disk.FS) error {
	f.Version, f.Seal = savedVersion, f.seal()
	if err := disk.Replace(dir, savedFile, jsonLine(f.saved)); err != nil {
		return fmt.Errorf("%w: %w", errNotSaved, err)
	}
	return nil
}

func jsonLine(v any) []byte {
	text, _ := json.Marshal(v) // every field has a JSON form
	return append(text, '\n')
}

func (f folder) public() ed25519.PublicKey { return f.key.Public().(ed25519.PublicKey) }

func (f folder) hasKey(key ed25519.PublicKey) bool { return f.public().Equal(key) }

// Init gives a folder a key unless it has one, and returns the public half. With a nil key it makes one.
func Init(dir disk.FS, key ed25519.PrivateKey) (ed25519.PublicKey, error) {
	return initWith(dir, key, saved{})
}

// initWith is [Init] for a key that has already signed some history elsewhere.
func initWith(dir disk.FS, key ed25519.PrivateKey, signed saved) (ed25519.PublicKey, error) {
	if _, err := dir.Size(keyFile); errors.Is(err, fs.ErrNotExist) {
		if key == nil {
			_, key, _ = ed25519.GenerateKey(nil) // the system's randomness cannot fail
		}
		// The history comes first, so a key without one always means that it was lost.
		if err := (folder{key: key, saved: signed}).begin(dir); err != nil {
			return nil, err
		}
		if err := disk.Replace(dir, keyFile, archive.MarshalKey(key)); err != nil {
			return nil, err
		}
	}
	f, err := load(dir)
	if err != nil {
		return nil, err
	}
	if key != nil && !key.Equal(f.key) {
		return nil, errors.New("it already has another key")
	}
	return f.public(), nil
}

// begin gives a folder that has no key its first history, unless anything there says that blocks were checked.
func (f folder) begin(dir disk.FS) error {
	text, err := disk.ReadFile(dir, savedFile)
	var old saved
	if err == nil {
		old, err = parseSaved(text)
	}
	switch sealed := hmac.Equal(old.Seal, folder{key: f.key, saved: old}.seal()); {
	case disk.IgnoreMissing(err) != nil:
		return fmt.Errorf("without %s, this attester could sign a second history; restore the folder from a backup: %w", savedFile, err)
	case old.History.Size() == 0 && old.Newest == larchain.Hash{},
		sealed && f.History.Size() >= max(old.History.Size(), 1): // a move of keys that was cut short
		return f.save(dir)
	case !sealed:
		return fmt.Errorf("its %s is damaged or another key's; bring that key back with --key, or use another folder", savedFile)
	}
	return nil
}

func load(dir disk.FS) (f folder, err error) {
	text, err := disk.ReadFile(dir, keyFile)
	if errors.Is(err, fs.ErrNotExist) {
		return f, errors.New(`it has no key; make one with "tracewell attester init"`)
	} else if err == nil {
		f.key, err = archive.ParseKey(text)
	}
	if err != nil {
		return f, fmt.Errorf("%s: %w", keyFile, err)
	}
	if text, err = disk.ReadFile(dir, savedFile); err == nil {
		f.saved, err = parseSaved(text)
	}
	if err == nil && !hmac.Equal(f.Seal, f.seal()) {
		err = errors.New("it is damaged, or another key's")
	}
	if err != nil {
		return f, fmt.Errorf("without %s, this attester could sign a second history: %w", savedFile, err)
	}
	return f, nil
}

func parseSaved(text []byte) (s saved, err error) {
	err = json.Unmarshal(text, &s)
	if err == nil && s.Version != savedVersion || s.Version > savedVersion {
		err = fmt.Errorf("it has version %d, and this program reads version %d", s.Version, savedVersion)
	}
	return s, err
}
