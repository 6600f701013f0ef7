package census

import (
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/larchain/tracewell/internal/proof/index"
	"github.com/larchain/tracewell/internal/replica/audit"
)

const (
	overloadNote   = "nearly all peers tell clients that they are busy, as overloaded peers do, and liars too"
	besidePeerNote = "this machine has a peer's address, so routers may admit it and keep clients out; run this on a machine with no peer"
)

// uncounted describes the sound peers whose copies are left out.
func (c *Census) uncounted() (kinds []string) {
	if c.Slow > 0 {
		kinds = append(kinds, fmt.Sprintf("%s that sent under %d KiB a second", plural(uint64(c.Slow), "peer"), audit.MinSpeed>>10))
	}
	if c.Unconfirmed > 0 {
		kinds = append(kinds, plural(uint64(c.Unconfirmed), "peer")+
			" that no stranger has reached lately. This machine runs a peer, so it is no stranger: run this on one that does not")
	}
	return kinds
}

func (c *Census) freshnessNote() string {
	return fmt.Sprintf("freshness is unknown: %d of %d peers have not heard from a bridge since they started, so blocks after %d may be missing", c.Restarted, c.Peers, c.Newest)
}

// Print writes the census for a person to read.
func (c *Census) Print(w io.Writer) error {
	t := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintf(t, "Peers\t%d on %d hosts", c.Peers, c.Hosts)
	if c.Failing > 0 {
		fmt.Fprintf(t, "; %d failed an audit or are unreachable, and their copies are not counted", c.Failing)
	}
	for _, peers := range c.uncounted() {
		fmt.Fprintf(t, "\nNot counted\t%s", peers)
	}
	fmt.Fprintf(t, "\nHosts with room\t%d", c.HostsWithRoom)
	if c.full() {
		fmt.Fprintf(t, "; too few to store a new block")
	}
	fmt.Fprintf(t, "\nNewest final block\t%d, for at least %v\n", c.Newest, c.quiet())
	if c.Stored.Len() == 0 {
		fmt.Fprintf(t, "Stored blocks\tnone\n")
	} else {
		c.printStored(t)
	}
	if !c.fresh && c.told == 0 {
		fmt.Fprintf(t, "Note\t%s\n", c.freshnessNote())
	}
	if c.overloaded {
		fmt.Fprintf(t, "Note\t%s\n", overloadNote)
	}
	if c.besidePeer && c.Unconfirmed == 0 {
		fmt.Fprintf(t, "Note\t%s\n", besidePeerNote)
	}
	for _, p := range c.Problems {
		fmt.Fprintf(t, "Problem: %s\t%s\n", p.Kind, p.Message)
	}
	return t.Flush()
}

func (c *Census) printStored(t io.Writer) {
	fmt.Fprintf(t, "Stored blocks\t%v", c.Stored)
	if behind := c.behind().Len(); behind > 0 {
		fmt.Fprintf(t, "; %s behind", plural(behind, "block"))
	}
	fmt.Fprintln(t)
	for copies, shards := range c.Copies {
		if shards > 0 {
			fmt.Fprintf(t, "Shards on %s\t%d\n", plural(uint64(copies), "host"), shards)
		}
	}
	if len(c.Crowded) > 0 {
		fmt.Fprintf(t, "Crowded shards\t%s; a Sybil cluster counts as one host\n", some(uint64(len(c.Crowded)), c.Crowded))
	}
	if c.IndexItems > 0 {
		fmt.Fprintf(t, "Index\t%d of %d pages and tiles\n", c.IndexItems, index.PageCount(c.Newest+1)+index.Tiles)
	} else {
		fmt.Fprintf(t, "Index\tnone\n")
	}
	if c.LostIndexItems > 0 {
		fmt.Fprintf(t, "Lost pages and tiles\t%d\n", c.LostIndexItems)
	}
	if c.LostEpochs > 0 {
		fmt.Fprintf(t, "Lost epochs\t%d\n", c.LostEpochs)
	}
	if len(c.Unproven) > 0 {
		fmt.Fprintf(t, "Claimed, not shown in time\t%s\n", some(c.Unproven.Len(), c.Unproven))
	}
	fmt.Fprintf(t, "Lost blocks\t%s\n", some(c.Lost.Len(), c.Lost))
	fmt.Fprintf(t, "Shards that lost locators\t%s\n", some(uint64(len(c.LostLocators)), c.LostLocators))
	if c.Loading {
		fmt.Fprintf(t, "Note\ta bridge is writing, so what seems lost may be on its way\n")
	}
}

// MarshalJSON gives ranges of blocks by their first and last.
func (c *Census) MarshalJSON() ([]byte, error) {
	type span struct {
		First uint64 `json:"first"`
		Last  uint64 `json:"last"`
	}
	type rest Census
	all := struct {
		*rest
		Stored   *span  `json:"stored"`
		Lost     []span `json:"lost_blocks"`
		Unproven []span `json:"unproven_blocks,omitzero"`
	}{rest: (*rest)(c), Lost: []span{}}
	if c.Stored.Len() > 0 {
		all.Stored = &span{c.Stored.From, c.Stored.To - 1}
	}
	for _, r := range c.Lost {
		all.Lost = append(all.Lost, span{r.From, r.To - 1})
	}
	for _, r := range c.Unproven {
		all.Unproven = append(all.Unproven, span{r.From, r.To - 1})
	}
	return json.Marshal(all)
}

func plural(n uint64, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", n, noun)
}

// some gives a total, and the first few of a list.
func some[T any](total uint64, list []T) string {
	const shown = 10
	if total == 0 {
		return "none"
	}
	var names []string
	for _, v := range list[:min(len(list), shown)] {
		names = append(names, fmt.Sprint(v))
	}
	if len(list) > shown {
		names = append(names, "and more (see --json)")
	}
	return fmt.Sprintf("%d: %s", total, strings.Join(names, ", "))
}
