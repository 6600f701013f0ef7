package devnet

import (
	"context"
	"fmt"
	"net/netip"
	"os/exec"
	"path/filepath"
)

// Ethereum names a chain for a devnet to follow, in place of a Larchain of its own.
type Ethereum struct {
	Genesis, Node string
	// Depth is nil if the node says which blocks are final.
	Depth *uint64
}

const followerProgram = "tracewell-follow"

// flags are the same for the follower and the attesters.
func (e *Ethereum) flags() []string {
	flags := []string{"--genesis", e.Genesis, "--node", e.Node}
	if e.Depth != nil {
		flags = append(flags, "--depth", fmt.Sprint(*e.Depth))
	}
	return flags
}

func findFollower(program string) (string, error) {
	if beside, err := exec.LookPath(filepath.Join(filepath.Dir(program), followerProgram)); err == nil {
		return beside, nil
	}
	found, err := exec.LookPath(followerProgram)
	if err != nil {
		return "", fmt.Errorf(`an Ethereum chain needs %s, beside %s or on the PATH. In a clone, "go install ./cmd/%[1]s" builds it`, followerProgram, program)
	}
	return found, nil
}

// watchFollower returns a check that fails once the follower refuses the node's chain, and that passes on any other trouble once.
func (n *Net) watchFollower(ctx context.Context, page netip.AddrPort) func() error {
	told := false
	return func() error {
		s, _ := statusAt[struct{ State, Advice string }](ctx, page) // it may not listen yet
		if s.State == "refusing" {
			return fmt.Errorf("the follower: %s", s.Advice)
		} else if s.Advice != "" && !told {
			told = true
			fmt.Fprintf(n.config.Progress, "The follower keeps trying: %s\n", s.Advice)
		}
		return nil
	}
}

// sampleEthereum picks a call of a contract among the newest blocks, or else any transaction, or else none. It needs no debug methods of the node.
func sampleEthereum(ctx context.Context, node string, newest uint64) (sample string, _ error) {
	const searched = 256
	for number := newest; number > 0 && newest-number < searched; number-- {
		var block struct {
			Transactions []struct{ Hash, To, Input string }
		}
		if err := call(ctx, node, &block, "eth_getBlockByNumber", fmt.Sprintf("%#x", number), true); err != nil {
			return "", fmt.Errorf("choosing a sample transaction: %w", err)
		}
		for _, tx := range block.Transactions {
			if tx.To != "" && tx.Input != "0x" {
				return tx.Hash, nil
			} else if sample == "" {
				sample = tx.Hash
			}
		}
	}
	return sample, nil
}
