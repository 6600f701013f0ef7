# Anchoring identities to hosts

## The problem

A peer chose its key, and so its place. [Four attempts](bugs/captured-shards.md) widened the stretch that keeps a shard, and each only divided the loss.
They counted one instant, which gave 5.8 shards for an owner of 100 hosts. But an owner can wait until churn empties a stretch.
A model of that gives these shards lost in a year, of 65,536, at 15% churn an hour. Its liars pass every audit, never leave, and withhold a shard when its last honest holder goes.

| modelled | chosen keys | the same, full disks | anchored | anchored, full disks |
| --- | --- | --- | --- | --- |
| 100 hosts among 20,000 | 530 | 1,500 | 10⁻⁸ | 10⁻⁸ |
| 8 hosts among 200 | 5,800 | 8,200 | 0.0006 | 0.0007 |

## The choice

A peer counts only if its ID begins with 16 bits of a hash of its host, as in BitTorrent's BEP 42. Then a place is the owner's only by its share of the hosts. No message changes.
The rule lies in the table, beside the bound on a host's peers, so the planners, the bridge and the clients needed no change.

| option that lost | why (modelled) |
| --- | --- |
| four positions for each host | 8 hosts among 200 take 5 shards a year |
| seniority | honest holders leave anyway: eight aimed keys take any shard in 18 hours |
| a salt from later checkpoints, as in Tor | it needs an agreed register of earlier keys, and each salt moves all data |
| only a region of 16 | 2.7 shards, and still 1,500 on full disks |
| places drawn for each shard | holders lie where no walk, search or census looks |
| an erasure code, 4 of 32 | 0.3 even against bought addresses, but it needs a new store and repair |

Measured on the product's table: both owners grind as they like, at their positions and at one shard, and have the eight nearest hosts of no shard in 200 seeds. Without the rule the same keys take shards at the first seed.

Smaller choices, by reasoning:

- **A host counts as many peers as it has positions.** Four at one position would add no place, and would let an owner inflate the network's size and so shrink every radius. The price is that a second volunteer in a /24 is given nothing.
- **Unanchored peers stay in tables.** Leaving them out would be simpler. But peers of the last release would then be unreadable, and they leave no pointers, since they think that they are near.
- **One hash gives all positions.** The first draft hashed each, which with 20 positions is up to 400,000 hashes for a table of 20,000. A contact is tested once, as it enters.
- **The port picks the position.** Taking a free one from the table fails when a machine's peers all start at once.

## Changing the key

A peer learns its address from others, so it must be able to change its key while it runs. A new peer that is told an address grinds for it before it starts, which keeps a devnet's IDs fixed.

Restarting the whole peer was the least code. It would give back the router's port, reopen a store that may be faulty by then, and hold the election of the address again among the first three relays, where liars are strongest.
Each win of theirs would cause another restart. So only the socket, table and services are replaced, and the new key takes over the votes. Half of the seed stays, because the router knows the peer by a secret that follows from it.

Nothing proves an address, and a second check by dialers would pass for a liar's forwarder too. So the changes are paced: each makes the next wait four times as long, for a day.
Whoever could name the address at will gets six changes a day. A plain rate limit would give liars a change for every brief win, while a wait makes them hold the vote throughout.

In simulations on the `wan` model:

| case | result |
| --- | --- |
| a running peer's router gets a new address, among 64 peers | a new key after 126 s, of which 60 are the wait |
| the last holder of a block comes back at another address, and is then 40th by distance | a new client reads the block 5 s after the change; it is on five of its eight nearest 25 s later |
| all 64 peers change keys at once | sampled items read after 10 s; all are on five of their eight nearest 15 s after that |

A bound of one had a cost that I saw late. After a wipe, the old ID stayed in tables for its 90 s, and kept the host's one position whenever it ranked first: 7 of 10 wiped peers in one run.
Now a peer that finds a new key live at an address drops the old one at once.

My first test of a last copy showed nothing. Its holder stayed up, so repair had copied the block during the wait, before the key changed.

## Existing networks

One step would be to publish a root file with the rule. But the first peer to restart with it would count only itself, and so own every shard. The plan was for new peers to anchor under the old file.
That fails for two reasons: the old file does not say how many positions there will be, and a network without churn never gets there.
So the file has a third field for the time between, `count_unanchored`, and `tracewell anchor` removes it only once three quarters of the hosts have anchored.

The file's version rises with the rule. The last release refuses any unknown field anyway, and "it has version 2" tells its user what to do. Its programs keep working with the old file, since anchored IDs are ordinary ones to them.

On real processes, `anchor_whole_network.py` upgraded 40 peers of the fifth release while the chain grew from 176 to 624 blocks, and then took both steps, eight peers at a time. Five peers never anchored, and were killed at the end.
New clients of both programs traced every stored block twelve times over, and a gateway gave 1,395 answers meanwhile. Nothing was refused, and each peer changed its key once. A second run, to 721 blocks and 1,799 answers, went the same.

`blackbox faults -public -mode short -seed 440629304` has every honest peer begin under a provisional key. At a load of 200 to 330 on 32 cores it failed: one request of 638 was refused as overloaded, and peers had up to 67 MB resident, where 60 are allowed.
That run took ten minutes, and stored 201 blocks. At a lower load the same seed passed with 117 blocks and 57 MB, and the program without anchoring with 133 blocks and 55 MB. So the load may explain it, but that is not shown.

## The lab

Grinding a key for each of 20,000 peers would take every machine of a large run 100 s, even at 8 bits. So the lab draws keys in one stream, and gives each to any peer whose position it fits.
Attackers that surround a key, and the peers that liars invent, get addresses at which they count. So those workloads now show what an owner of any addresses can do.

## What remains

An owner that runs most hosts looks like an honest network, and without an authority nothing can tell (Douceur). One cloud region offers about 10,000 subnets, and an IPv6 /32 has 65,536 hosts, so an owner can also shop for addresses.

| modelled, shards lost in a year | a region of 16 | full disks |
| --- | --- | --- |
| 100 hosts at chosen addresses among 20,000, waiting | 0.5 | 360 |
| the same, moving about | under 180 | |
| 8 hosts at chosen addresses among 200 | 0 | 2,000 |
| the share of liars that costs under 0.1 | 22% | 4.7% |
