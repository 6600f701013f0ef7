package workload

import (
	"slices"
	"strings"

	"github.com/larchain/tracewell/internal/lab/netsim"
)

// An Action is what an event does.
type Action string

// The actions that a scenario can name.
const (
	Kill        Action = "kill"
	PowerLoss   Action = "power_loss"
	Wipe        Action = "wipe"
	Rollback    Action = "rollback"
	Corrupt     Action = "corrupt"
	Pause       Action = "pause"
	Partition   Action = "partition"
	Bottleneck  Action = "bottleneck"
	Join        Action = "join"
	KillHolders Action = "kill_holders"
	Surround    Action = "surround"
	Forge       Action = "forge"
	Reorg       Action = "reorg"
	StopBridges Action = "stop_bridges"
)

// Actions lists every action that a scenario can name.
func Actions() []Action {
	return []Action{Kill, PowerLoss, Wipe, Rollback, Corrupt, Pause, Partition, Bottleneck, Join, KillHolders, Surround, Forge, Reorg, StopBridges}
}

// An Aim says which of a block's keys an event means.
type Aim string

// The aims.
const (
	AtBlock   Aim = "block"
	AtLocator Aim = "locator" // of the block's first transaction
)

// An Event is a timed fault.
type Event struct {
	At     Seconds   `json:"at_s"`
	Do     Action    `json:"do"`
	Share  float64   `json:"share,omitempty"`
	Region string    `json:"region,omitempty"`
	For    Seconds   `json:"for_s,omitempty"`
	Block  int64     `json:"block,omitempty"` // if negative, counted back as in a request
	Of     Aim       `json:"of,omitempty"`
	Keep   int       `json:"keep,omitempty"`
	Count  int       `json:"count,omitempty"`
	As     Behaviour `json:"as,omitempty"`
	Depth  int       `json:"depth,omitempty"`
	Mbit   float64   `json:"mbit,omitempty"`
	// CapacityMB has the least and the most that a newcomer offers, in place of the scenario's.
	CapacityMB []float64 `json:"capacity_mb,omitempty"`
}

// hostsField stands for share or region, of which an event takes one.
const hostsField = "share or region"

// eventFields lists the fields that each action needs, and those that it may have.
var eventFields = map[Action]struct{ needs, may []string }{
	Kill:        {[]string{hostsField}, []string{"for_s"}},
	PowerLoss:   {[]string{hostsField}, []string{"for_s"}},
	Wipe:        {[]string{hostsField}, nil},
	Rollback:    {[]string{hostsField}, nil},
	Corrupt:     {[]string{hostsField}, nil},
	Pause:       {[]string{hostsField, "for_s"}, nil},
	Partition:   {[]string{hostsField, "for_s"}, nil},
	Bottleneck:  {[]string{"mbit"}, nil},
	Join:        {[]string{hostsField}, []string{"capacity_mb"}},
	KillHolders: {[]string{"block"}, []string{"keep", "of"}},
	Surround:    {[]string{"block", "count", "as"}, []string{"of"}},
	Forge:       {[]string{"count"}, nil},
	Reorg:       {[]string{"depth"}, nil},
	StopBridges: {nil, []string{"for_s"}},
}

func (e *Event) validate(s *Scenario) problems {
	var p problems
	if spell(&p, "do", &e.Do, Actions()...); len(p) > 0 {
		return p
	}
	fields := eventFields[e.Do]
	for _, f := range []struct {
		name string
		set  bool
	}{
		{hostsField, e.Share != 0 || e.Region != ""}, {"for_s", e.For != 0}, {"block", e.Block != 0}, {"of", e.Of != ""},
		{"keep", e.Keep != 0}, {"count", e.Count != 0}, {"as", e.As != ""}, {"depth", e.Depth != 0},
		{"mbit", e.Mbit != 0}, {"capacity_mb", e.CapacityMB != nil},
	} {
		needed := slices.Contains(fields.needs, f.name)
		p.require(f.set || !needed, "%s needs %s", e.Do, f.name)
		p.require(!f.set || needed || slices.Contains(fields.may, f.name), "%s takes no %s", e.Do, f.name)
	}
	maxShare := 1.0
	if e.Do == Join {
		maxShare = 100
	}
	p.between("share", e.Share, 0, maxShare)
	p.between("at_s", float64(e.At), 0, maxSeconds)
	p.between("for_s", float64(e.For), 0, maxSeconds)
	p.between("keep", float64(e.Keep), 0, MaxPeers)
	p.between("count", float64(e.Count), 0, MaxPeers)
	p.between("mbit", e.Mbit, 0, 1e6)
	p.between("depth", float64(e.Depth), 0, 127)
	p.require(s.BlockIntervalMS > 0 || max(e.Block, -e.Block) <= int64(s.Blocks), "block %d is not among the %d that are stored", e.Block, s.Blocks)
	if e.CapacityMB != nil {
		p.capacity(e.CapacityMB)
	}
	if e.Of != "" {
		spell(&p, "of", &e.Of, AtBlock, AtLocator)
	}
	if e.Region != "" {
		e.Region = strings.ToLower(e.Region)
		_, known := netsim.ParseRegion(e.Region)
		p.require(known, "region %q is not one of eu, na, asia, south", e.Region)
		p.require(e.Share == 0, "give share or region, not both")
		p.require(e.Do != Join, "join takes a share, not a region")
	}
	return p
}
