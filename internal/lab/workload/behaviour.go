package workload

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
)

// A Behaviour is how a peer treats others.
type Behaviour string

// The behaviours.
const (
	Honest   Behaviour = "honest"
	Junk     Behaviour = "junk"     // answers at once with data that is wrong in one place
	Stall    Behaviour = "stall"    // routes promptly, and never sends data
	Drip     Behaviour = "drip"     // sends right data at 2 KB/s
	Deny     Behaviour = "deny"     // says that it holds nothing
	Misroute Behaviour = "misroute" // names only dishonest peers and dead addresses
	Forget   Behaviour = "forget"   // confirms writes, keeps nothing, claims everything
	Sly      Behaviour = "sly"      // serves upkeep, draws clients, and then stalls or drips to them
	Clog     Behaviour = "clog"     // stalls bridges, and pulls as much as it may from other peers
	// Sybil is the behaviour of the peers on [Scenario.SybilHosts]. They ignore their hosts' bound, and deny all that they took.
	Sybil Behaviour = "sybil"
)

// Dishonest lists every behaviour but [Honest].
func Dishonest() []Behaviour { return append(Mixed(), Sly, Clog) }

// Mixed lists the behaviours among which the reference workload splits its dishonest peers.
func Mixed() []Behaviour { return []Behaviour{Junk, Stall, Drip, Deny, Misroute, Forget} }

// PassesAudits reports whether such a peer hands what it holds to other peers,
// so that repair may count its copies: a sly peer's until its next audit. The sweep counts only an honest peer's.
func (b Behaviour) PassesAudits() bool { return b == Honest || b == Misroute || b == Sly || b == Clog }

// ParseBehaviour returns the behaviour with the given name.
func ParseBehaviour(name string) (Behaviour, error) {
	return oneOf("behaviour", name, append(Dishonest(), Sybil, Honest)...)
}

// UnmarshalText reads a behaviour's name.
func (b *Behaviour) UnmarshalText(text []byte) (err error) {
	*b, err = ParseBehaviour(string(text))
	return err
}

// Shares gives the share of peers with each dishonest behaviour.
type Shares map[Behaviour]float64

// Validate checks that the shares can all be met.
func (s Shares) Validate() error {
	var p problems
	var sum float64
	for _, b := range Dishonest() {
		p.between(fmt.Sprintf("the share of %s peers", b), s[b], 0, 1)
		sum += s[b]
	}
	const roundoff = 1e-9
	p.require(sum <= 1+roundoff, "the shares of dishonest peers add up to %.3g, which is over 1", sum)
	p.require(s[Sybil] == 0, "sybil peers take no share: give sybil_hosts and sybils_per_host")
	p.require(s[Honest] == 0, "honest peers take no share: they are the rest")
	return errors.Join(p...)
}

// Assign returns the behaviours of n peers in random order, with the [Count]
// of each share as far as there are peers.
func (s Shares) Assign(n int, random *rand.Rand) []Behaviour {
	var all []Behaviour
	for _, b := range Dishonest() {
		all = append(all, slices.Repeat([]Behaviour{b}, Count(s[b], n))...)
	}
	all = append(all, slices.Repeat([]Behaviour{Honest}, max(0, n-len(all)))...)
	random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	return all[:n]
}

// Draw returns the behaviour of one more peer.
func (s Shares) Draw(random *rand.Rand) Behaviour {
	x := random.Float64()
	for _, b := range Dishonest() {
		if x -= s[b]; x < 0 {
			return b
		}
	}
	return Honest
}

// A MirrorFault is what is wrong with every mirror, as clients find it. Audits pass, so the hints go on naming them.
type MirrorFault string

// The faults.
const (
	// MirrorsDeleted has a peer say that it lacks the items of its mirrors.
	MirrorsDeleted MirrorFault = "deleted"
	// MirrorsFalse has it offer them, and never send them.
	MirrorsFalse MirrorFault = "false"
)
