package plan

import (
	"net/netip"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/lab/workload"
)

// Links is the part of a scenario that decides its lines and paths.
type Links struct {
	Seed                      uint64
	Network                   workload.Network
	MobileClients, UplinkMbit float64
}

// LinksOf returns a scenario's links.
func LinksOf(s *workload.Scenario) Links {
	return Links{s.Seed, s.Network, s.MobileClients, s.UplinkMbit}
}

// Model returns the model of the links. With no Network it adds nothing.
func (l Links) Model() netsim.Model {
	model := l.fixed()
	if l.MobileClients > 0 {
		model = l.mobile()
	}
	if l.UplinkMbit > 0 {
		model = sameUplinks{model, netsim.Rate(l.UplinkMbit * float64(netsim.Mbit))}
	}
	return model
}

// sameUplinks has every peer send at one rate.
type sameUplinks struct {
	netsim.Model
	rate netsim.Rate
}

func (m sameUplinks) AccessOf(addr netip.AddrPort, role netsim.Role) netsim.Access {
	access := m.Model.AccessOf(addr, role)
	if role == netsim.Peer {
		access.Up, access.Queue = m.rate, netsim.WANQueue
	}
	return access
}

func (l Links) fixed() netsim.Model {
	switch wan := (netsim.WAN{Seed: l.Seed}); l.Network {
	case workload.WAN:
		return wan
	case workload.Cities:
		return netsim.Cities{WAN: wan}
	}
	return netsim.LAN()
}

func (l Links) mobile() netsim.Mobile {
	return netsim.Mobile{Model: l.fixed(), Seed: l.Seed, Share: l.MobileClients, IsClient: IsClient}
}

// IsMobile reports whether one of the workload's clients is on a mobile line.
func (l Links) IsMobile(client int) bool { return l.mobile().Has(ClientAddr(client)) }

// Region returns the region of an address. A lan's hosts have those that they would have on wan.
func (l Links) Region(addr netip.AddrPort) netsim.Region {
	if cities, ok := l.fixed().(netsim.Cities); ok {
		return cities.SiteOf(addr).Region
	}
	return netsim.WAN{Seed: l.Seed}.SiteOf(addr).Region
}
