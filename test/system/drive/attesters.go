package drive

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	"github.com/larchain/tracewell/test/system/machine"
)

// Attesters is a folder that has four attesters' folders, named as "larchain move-keys" names them.
type Attesters string

// Folder returns one attester's folder. They count from 1.
func (a Attesters) Folder(i int) string { return filepath.Join(string(a), fmt.Sprint("attester-", i)) }

// List is the file for the node's --attesters.
func (a Attesters) List() string { return string(a) + ".txt" }

// Init makes the folders and their list. The keys are new, unless from names attesters whose keys to copy.
func (a Attesters) Init(ctx context.Context, p Program, from Attesters) error {
	var list []byte
	for i := 1; i <= 4; i++ {
		args := []string{"attester", "init", "--data", a.Folder(i)}
		if from != "" {
			args = append(args, "--key", filepath.Join(from.Folder(i), "attester.key"))
		}
		r := p.Run(ctx, args...)
		if r.Code != 0 {
			return fmt.Errorf("attester init: %v", r)
		}
		list = append(list, r.Stdout...)
	}
	return os.WriteFile(a.List(), list, 0o644)
}

// Start runs the attesters of a node's chain. They log into the folder out. root is where the node writes its root file.
func (a Attesters) Start(p Program, out, root string, source Node, seed uint64) (started []*machine.Process, err error) {
	for i := 1; i <= 4; i++ {
		log := filepath.Join(out, fmt.Sprintf("%s-%d.log", filepath.Base(string(a)), i))
		process, err := p.Start(log, "attester", "run", "--data", a.Folder(i), "--source", string(source), "--seed", fmt.Sprint(seed), "--root", root)
		if err != nil {
			return started, err
		}
		started = append(started, process)
	}
	return started, nil
}
