package workload

import (
	"errors"
	"fmt"
	"math/bits"
	"time"

	"github.com/larchain/tracewell/internal/larchain/ledger"
)

// Limits that the lab's addresses set.
const (
	MaxPeers        = 1 << 20
	MaxPeersPerHost = 100
	MaxClients      = 1 << 22
)

// A Network names the conditions between hosts.
type Network string

// The networks.
const (
	LAN    Network = "lan"
	WAN    Network = "wan"
	Cities Network = "cities"
)

// A Shape is that of a Weibull distribution. At 1 it has no memory.
type Shape float64

// IsZero keeps the default out of a scenario's file.
func (s Shape) IsZero() bool { return s == 1 }

// A Scenario is everything in a workload but its requests.
type Scenario struct {
	Seed            uint64      `json:"seed"`
	Blocks          uint64      `json:"blocks"`
	BlockScale      float64     `json:"block_scale"`
	StateScale      float64     `json:"state_scale"`
	Peers           int         `json:"peers"`
	PeersPerHost    int         `json:"peers_per_host"`
	CapacityMB      []float64   `json:"capacity_mb"` // least and most
	ShardBits       uint8       `json:"shard_bits,omitempty"`
	Network         Network     `json:"network"`
	UplinkMbit      float64     `json:"uplink_mbit,omitempty"` // 0: as the network has it
	MobileClients   float64     `json:"mobile_clients,omitempty"`
	Unreachable     float64     `json:"unreachable,omitempty"`
	FirstPacket     Seconds     `json:"first_packet_s,omitempty"`
	BlockIntervalMS float64     `json:"block_interval_ms,omitempty"`
	Dishonest       Shares      `json:"dishonest,omitempty"`
	SybilHosts      int         `json:"sybil_hosts,omitempty"`
	SybilsPerHost   int         `json:"sybils_per_host,omitempty"`
	HonestUntil     *Seconds    `json:"honest_until_s,omitempty"` // nil: dishonest from the load on
	ChurnPerHour    float64     `json:"churn_per_hour,omitempty"`
	ChurnShape      Shape       `json:"churn_shape,omitzero"`
	ChurnReturn     float64     `json:"churn_return,omitempty"`
	ReturnAfter     Seconds     `json:"return_after_s"`
	NoMirrors       bool        `json:"no_mirrors,omitempty"`
	MirrorFault     MirrorFault `json:"mirror_fault,omitempty"`
	NotaryFault     string      `json:"notary_fault,omitempty"` // of the fourth release, and ignored
	HeadStart       bool        `json:"head_start,omitempty"`
	LoadSettle      Seconds     `json:"load_settle_s,omitempty"` // 0: no limit
	ClientAge       Seconds     `json:"client_age_s,omitempty"`
	Overloaded      bool        `json:"overloaded,omitempty"`
	Roomless        bool        `json:"roomless,omitempty"`
	Warmup          Seconds     `json:"warmup_s,omitempty"`
	Deadline        Seconds     `json:"deadline_s"`
	Settle          Seconds     `json:"settle_s"`
	Events          []Event     `json:"events,omitempty"`
}

// DefaultScenario returns the values of the fields that a file may leave out.
func DefaultScenario() Scenario {
	return Scenario{
		BlockScale: 1, StateScale: 1, PeersPerHost: 1, CapacityMB: []float64{2000, 20000},
		Network: LAN, ChurnShape: 1, ReturnAfter: 120, Deadline: 10, Settle: 60,
	}
}

// ParseScenario reads and validates the text of a scenario.json.
func ParseScenario(data []byte) (Scenario, error) {
	file := struct {
		Scenario
		Seed *uint64 `json:"seed"`
	}{Scenario: DefaultScenario()}
	if err := decode(data, &file); err != nil {
		return Scenario{}, err
	}
	if file.Seed == nil {
		return Scenario{}, errors.New("seed is missing")
	}
	file.Scenario.Seed = *file.Seed
	err := file.Validate()
	return file.Scenario, err
}

// Validate reports everything that is wrong with the scenario, and puts the
// names in it into their usual spelling.
func (s *Scenario) Validate() error {
	var p problems
	p.between("blocks", float64(s.Blocks), 1, 1<<32)
	p.between("peers", float64(s.Peers), 1, MaxPeers)
	p.between("peers_per_host", float64(s.PeersPerHost), 1, MaxPeersPerHost)
	p.between("sybils_per_host", float64(s.SybilsPerHost), float64(min(s.SybilHosts, 1)), MaxPeersPerHost)
	p.between("sybil_hosts", float64(s.SybilHosts), 0, float64(max(s.Peers-1, 0)/max(s.SybilsPerHost, 1)))
	p.between("block_scale", s.BlockScale, 0.001, ledger.MaxScale)
	p.between("state_scale", s.StateScale, 0.001, ledger.MaxScale)
	p.between("shard_bits", float64(s.ShardBits), 0, 24)
	p.between("block_interval_ms", s.BlockIntervalMS, 0, maxSeconds)
	p.between("churn_per_hour", s.ChurnPerHour, 0, 1000)
	p.between("churn_shape", float64(s.ChurnShape), 0.3, 10)
	p.require(s.UplinkMbit == 0 || s.UplinkMbit >= 0.01 && s.UplinkMbit <= 1e5, "uplink_mbit is %v, and must be from 0.01 to 100000", s.UplinkMbit)
	p.between("mobile_clients", s.MobileClients, 0, 1)
	p.between("unreachable", s.Unreachable, 0, 1)
	p.between("client_age_s", float64(s.ClientAge), 0, 24*3600)
	p.between("churn_return", s.ChurnReturn, 0, 1)
	p.between("return_after_s", float64(s.ReturnAfter), 0, maxSeconds)
	p.between("first_packet_s", float64(s.FirstPacket), 0, 60)
	p.between("load_settle_s", float64(s.LoadSettle), 0, maxSeconds)
	p.between("warmup_s", float64(s.Warmup), 0, maxSeconds)
	p.between("deadline_s", float64(s.Deadline), 0.001, maxSeconds)
	p.between("settle_s", float64(s.Settle), 0, maxSeconds)
	if s.HonestUntil != nil {
		p.between("honest_until_s", float64(*s.HonestUntil), 0, maxSeconds)
	}
	p.capacity(s.CapacityMB)
	spell(&p, "network", &s.Network, LAN, WAN, Cities)
	if s.MirrorFault != "" {
		spell(&p, "mirror_fault", &s.MirrorFault, MirrorsDeleted, MirrorsFalse)
	}
	p.add(s.Dishonest.Validate())
	for i := range s.Events {
		for _, err := range s.Events[i].validate(s) {
			p.add(fmt.Errorf("event %d: %w", i+1, err))
		}
	}
	return errors.Join(p...)
}

func (p *problems) capacity(mb []float64) {
	p.require(len(mb) == 2 && mb[0] > 0 && mb[0] <= mb[1] && mb[1] <= 1e9, "capacity_mb is %v, and must be [least, most], both above 0", mb)
}

// ParseEvents reads and validates a JSON list of more events for the scenario.
func (s Scenario) ParseEvents(data []byte) ([]Event, error) {
	s.Events = nil
	if err := decode(data, &s.Events); err != nil {
		return nil, err
	}
	return s.Events, s.Validate()
}

// Sybils returns how many of the first peers share the few hosts of one dishonest owner.
func (s *Scenario) Sybils() int { return s.SybilHosts * s.SybilsPerHost }

// BlockInterval returns the pace at which the chain grows, or 0.
func (s *Scenario) BlockInterval() time.Duration { return Seconds(s.BlockIntervalMS / 1000).Duration() }

// Sharding returns the network's shard bits. Unless the scenario sets them
// there are three to six shards for each peer, as at full scale, and at least 64.
func (s *Scenario) Sharding() uint8 {
	if s.ShardBits != 0 {
		return s.ShardBits
	}
	return uint8(max(6, bits.Len(uint(3*s.Peers))))
}
