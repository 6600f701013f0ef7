package record

import (
	"net/netip"

	"github.com/larchain/tracewell/internal/lab/workload"
)

// Why is what the lab knows of a slow request, and its client could not.
type Why struct {
	Region string `json:"region"`
	// Lost counts the packets that were lost on the way from the client and, in a simulation, to it.
	Lost int `json:"lost"`
	// Locator and Bundle are the round trips to the honest holders of each, shortest first.
	Locator []MS `json:"locator_holders_ms"`
	Bundle  []MS `json:"bundle_holders_ms"`
	// Peers is in the order in which the client first sent to them, or heard from them.
	Peers []Exchange `json:"peers"`
}

// An Exchange is what passed between a client and one peer during a request. Times count from its start.
type Exchange struct {
	Peer      netip.AddrPort     `json:"peer"`
	Behaviour workload.Behaviour `json:"behaviour,omitempty"`
	Running   bool               `json:"running"`
	// Locator and Bundle say what it has on its disk.
	Locator    bool    `json:"locator,omitempty"`
	Bundle     bool    `json:"bundle,omitempty"`
	RTT        MS      `json:"rtt_ms"`
	UplinkMbit float64 `json:"uplink_mbit"`

	Began     MS  `json:"began_ms"`
	SentBytes int `json:"sent_bytes"`
	// FirstHeard and LastHeard are zero if nothing came.
	FirstHeard MS  `json:"first_heard_ms"`
	LastHeard  MS  `json:"last_heard_ms"`
	HeardBytes int `json:"heard_bytes"`
}
