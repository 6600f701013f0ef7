// Package workloads holds workloads for the lab, and the tests that run them.
// docs/lab.md says how to run them. Each shows:
//
//   - small/calm: no faults
//   - small/liars: all six behaviours from the load on, two peers to a host
//   - small/defectors: peers that pass audits, and then turn
//   - small/map: cities, mobile and aged clients, Weibull churn, sly and clog
//   - small/junk: 40% junk, and 1,000 clients that have banned nobody yet
//   - small/churn: hosts that leave and return, liars, and a flood of joins
//   - small/attrition: churn that replaces the network five times
//   - small/head-start: peers that start with full tables and disks, as in a simulation of 20,000
//   - small/false-mirrors: every mirror offers its items to clients, and never sends them
//   - small/state, small/history: reads of state, and histories, among liars, a wipe and a partition
//   - small/disks: power loss, corruption, wipes, rollbacks, kills and pauses, while the chain grows
//   - small/blackout: every peer loses power at once
//   - small/tip: reorgs, forgeries, a bridge's crash and partitions, while the chain grows
//   - small/aimed: identities ground around a key; all holders but one killed, of a block and of a locator
//   - small/tight: offers from 40 MB, together under twice what 8 copies need
//   - small/bottleneck: all packets share one line, which narrows for a while as hosts die
//   - small/processes: each fault that is done differently to a real process
//   - aimed/*: crowds around a key, many identities on a few hosts, last copies among liars, a network that has outgrown its holders, and peers behind routers
//   - crowd/*: 300 identities of each behaviour around a bundle, and around a locator
//   - long/bottleneck: the same trouble as small/bottleneck, among 200 peers
//   - long/kill-holders: 48 peers and 3,000 full-size blocks; all holders of one block but one are killed
//   - long/twelve-hours: 300 peers for 12 hours, with 15% churn an hour, 20% forget, and no bridge
package workloads
