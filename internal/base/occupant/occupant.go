// Package occupant tells which kind of program a folder belongs to, so that none writes in another's.
//
// It goes by the names of files alone. Damage cannot reach those, every release has them, and any one is enough.
package occupant

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
)

// A Kind is a kind of program that keeps a folder.
type Kind string

// Each is named as a message names it.
const (
	Peer     Kind = "a peer"
	Bridge   Kind = "a bridge"
	Node     Kind = "an archive node"
	Follower Kind = "a follower"
	Attester Kind = "an attester"
	Client   Kind = "a client"
	Devnet   Kind = "a devnet"
)

// ErrTaken says that a folder belongs to another kind of program.
var ErrTaken = errors.New("give each program a folder of its own")

// A mark is files that only some kinds write.
type mark struct {
	of []Kind
	// names are patterns for [path.Match], at most one folder deep.
	names []string
}

var clientFolder = strings.Repeat("[0-9a-f]", 16)

// marks has those of a single kind first, since they make the clearer message.
var marks = []mark{
	{[]Kind{Peer}, []string{"identity", "*.v[0-9]*-*-*.data", "*.v[0-9]*-*-*.index", "measured", "unreachable", "retire", "rebuild"}},
	{[]Kind{Bridge}, []string{"progress.json", "receipts.[0-9]*"}},
	{[]Kind{Node}, []string{"chain.jsonl", "attester-[1-4].key"}},
	{[]Kind{Follower}, []string{"bundles/MANIFEST-*"}},
	{[]Kind{Attester}, []string{"attester.key", "history.json"}},
	{[]Kind{Devnet}, []string{"layout.json", "devnet.json", "peers/peer-[0-9][0-9][0-9]", "logs/archive.log"}},
	{[]Kind{Client}, []string{clientFolder + "/*"}},
	{[]Kind{Peer, Bridge}, []string{"history.tip", "history.roots", "history.[0-9]*", "addresses"}},
}

// Check returns [ErrTaken] if the folder at dir is another kind's. It changes nothing. A folder
// that does not exist is free, and so is one with only files that no program writes.
//
// A folder that two kinds have written stays open to both, so that neither loses its data. But
// a bridge never joins a peer, whose history it would overwrite.
func Check(dir string, k Kind) error {
	entries, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var taken error
	for _, m := range marks {
		switch file := m.find(dir, entries); {
		case file == "":
		case slices.Equal(m.of, []Kind{k}):
			return nil
		case taken == nil && !slices.Contains(m.of, k):
			if taken = fmt.Errorf("%s is the folder of %s, since it has %q; %w", dir, m.owners(), file, ErrTaken); k == Bridge && m.of[0] == Peer {
				return taken
			}
		}
	}
	return taken
}

// find returns the name of a file that has the mark, or "".
func (m mark) find(dir string, entries []fs.DirEntry) string {
	for _, pattern := range m.names {
		top, below, nested := strings.Cut(pattern, "/")
		for _, e := range entries {
			if matches, _ := path.Match(top, e.Name()); !matches || e.IsDir() != nested {
				continue
			}
			if !nested {
				return e.Name()
			}
			if found, _ := fs.Glob(os.DirFS(filepath.Join(dir, e.Name())), below); len(found) > 0 {
				return filepath.Join(e.Name(), found[0])
			}
		}
	}
	return ""
}

func (m mark) owners() string {
	names := make([]string, len(m.of))
	for i, k := range m.of {
		names[i] = string(k)
	}
	return strings.Join(names, " or ")
}
