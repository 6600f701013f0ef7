# Journal

Each entry is one decision: the problem, the options with their numbers, and what failed. Its figures are of the code at that time.
[The docs](../docs/architecture.md) describe today's product. Where a design has been replaced, the last column says by what; the entry stays for its measurements and its reasons.

## Reading

| entry | decision | replaced |
| --- | --- | --- |
| [thorough-state-reads](thorough-state-reads.md) | A state read is hasty first, and then tells a full row, a denial and a lost page apart | |
| [refusals-that-did-not-repeat](refusals-that-did-not-repeat.md) | What was tried for two recorded refusals | |
| [standby-tokens](standby-tokens.md) | Standbys send tokens unasked, and a client that goes on meets its pushers beforehand | |
| [failed-pushes](failed-pushes.md) | A standby is read as soon as a push is late, and mirrors rank by their risk | |
| [certificates](certificates.md) | A notary vouches for a client's address, so every warm trace takes three legs. A challenge is the fallback | |
| [hot-items](hot-items.md) | Caches are asked, and named once they have the item. A locator's holder names its block's | |
| [dead-tables](dead-tables.md) | A silent line is tested on peers that are known to answer, and guides cannot outvote a fresh table | |
| [failed-holders](failed-holders.md) | After a failure, read the next holder unseen, and keep one peer of each list reading | |
| [warrants](warrants.md) | A client that goes on enlists with near peers, and a locator's holder has one of them send the bundle unasked | enlisting, by [certificates](certificates.md) |
| [slowest-traces](slowest-traces.md) | False slices of the table and third round trips make the tail. Asking twice does not cure it | |
| [near-bets](near-bets.md) | A client probes near peers whose hints do not list their copies yet. What the slowest 1% were on 500 machines | |
| [near-holders](near-holders.md) | Ask three near holders, for the parts at once. What each step gains | |
| [fetch-planner](fetch-planner.md) | A pure planner widens a search by one peer for each failure, so no crowd stops it | |
| [pointers](pointers.md) | A holder that growth has left behind tells keepers at four points, which draw lots when they are full | |
| [places](places.md) | Peers fit their own network coordinates, so clients can ask a few near ones | |
| [routing](routing.md) | Everyone keeps a table of all peers, copied in slices | |
| [routers](routers.md) | A peer counts only once a stranger gets through to it | |
| [false-reach](false-reach.md) | Those who count a copy have other peers call its holder | |
| [wide-crowds](wide-crowds.md) | In a small network, the rest of the key space shows a crowd up | all, by [identities](identities.md) |
| [anchoring](anchoring.md) | An ID begins with a hash of its host, and a peer changes its key to fit | |
| [identities](identities.md) | Four peers of a host count, and the core is wider and fixed | in new networks, by [anchoring](anchoring.md) |
| [bans-by-key](bans-by-key.md) | Bans are by whole key and for good, and a contact that only looks like a liar gets an appeal | |
| [crowds](crowds.md) | The holders of a hot item name enough caches at once. "Crowd" means clients here | its caches, by [hot-items](hot-items.md) |
| [refusal-reasons](refusal-reasons.md) | `invalid_proof` needs both lies and a network that answers | |
| [auditor-parallelism](auditor-parallelism.md) | A range of blocks steers its own parallelism | its turns on the line, by [one-queue](one-queue.md) |
| [unknown-hashes](unknown-hashes.md) | `not_found` needs denials from most of the nearest peers | its search, by [fetch-planner](fetch-planner.md); its reason, by [proved-refusals](proved-refusals.md) |
| [proved-refusals](proved-refusals.md) | `not_found` needs a proof. A hash that nobody delivers is `unavailable`, and the history of outages is deleted | |
| [racing](racing.md) | Race the holders, hedge, and send parity | by [fetch-planner](fetch-planner.md) and [paid-flights](paid-flights.md) |
| [round-trips](round-trips.md) | A locator's holders introduce a far client to the bundle's | by [paid-flights](paid-flights.md) |
| [overload](overload.md) | A client that sees signs of overload asks less | by [fetch-planner](fetch-planner.md) and [one-queue](one-queue.md) |

## Transport

| entry | decision | replaced |
| --- | --- | --- |
| [transport](transport.md) | Our own transport, and not QUIC | |
| [paid-flights](paid-flights.md) | A caller pays for a first flight with padding, and a token draws only one | |
| [peer-cpu](peer-cpu.md) | A peer counts the wait in its socket, and clients ask less of an overloaded network | |
| [overload-curve](overload-curve.md) | A peer sheds after 10 ms; goodput and recovery, past capacity | |
| [one-bottleneck](one-bottleneck.md) | A peer slows all of its upkeep at a line that many share | |
| [one-queue](one-queue.md) | A peer ranks all work in one queue, and a caller shares one measured line | |
| [pacing](pacing.md) | A peer keeps one estimate of its link, and one pace for all replies | in part, by [one-queue](one-queue.md) |
| [clients-first](clients-first.md) | A peer checks blocks one at a time, in a thread that any read displaces | |
| [cost-of-rest](cost-of-rest.md) | A peer copies only what has changed in a slice of its table | |
| [cost-of-a-machine](cost-of-a-machine.md) | What stands between a peer or a gateway and its floor | the slower pings, by [review-of-mirrors-and-cost](review-of-mirrors-and-cost.md) |
| [fewer-calls](fewer-calls.md) | Two holders while none fails, and five fewer calls in a first request. The musts for processor time stay missed | |
| [large-tables](large-tables.md) | A table of 20,000 is walked without sorting, and recounted without garbage. What stands in the way of each missed must | |
| [waking](waking.md) | Raw system calls and longer trains, so that a call wakes an idle process less | |
| [fewer-sends](fewer-sends.md) | Upkeep repeats its asks later, and rests while its peer works. Only the thread that waits for the socket keeps tight timers | |
| [what-tables-cost](what-tables-cost.md) | A table is kept at the cost of what changes in it, and a join copies it once | |

## Writing and repair

| entry | decision | replaced |
| --- | --- | --- |
| [repair-planner](repair-planner.md) | Repair is a pure planner, and one ranking by copies orders all its work | |
| [epochs-as-items](epochs-as-items.md) | An epoch's header hashes are an item, which is repaired like any other | |
| [live-signers](live-signers.md) | A block is stored only if its signers answer after its last receipt, and a bridge takes stock before it ends | |
| [one-answer-to-stored](one-answer-to-stored.md) | A bridge's end, a rerun and `tally` compare the peers with exact counts for each shard, and no receipt outweighs that | |
| [places-outside-the-share](places-outside-the-share.md) | A busy peer fills its places one shard at a time, outside its share. That doubles repair, and the slowest traces' wait with it | |
| [repair-waited-for-calls](repair-waited-for-calls.md) | A recruit's nudge ranks with a loss, and copies go in a window that shrinks on a full core | |
| [admitted-losses-of-peers](admitted-losses-of-peers.md) | Which of a peer's recorded ways to lose data can be fixed | |
| [region](region.md) | A shard is kept on its whole region of 16, since no audit shows who will withhold it. What that costs, and why crowds are still detected | |
| [custody](custody.md) | One function decides every drop and retirement, and one changes a shard's custody. Only the operator gives data up | |
| [repair-by-change](repair-by-change.md) | In a load only a loss starts repair. Polls, the patrol and groups follow what changes and what is stored | |
| [exact-counts](exact-counts.md) | A claim gives the positions of its bundles, and a shard has as many copies as its rarest. Medians stay for locators | |
| [rescue-in-a-backfill](rescue-in-a-backfill.md) | Holders leave out only the items in flight, and leave a gap to the bridge until a peer dies | its rule for overload, by [backfill-and-repair](backfill-and-repair.md) |
| [partitions-and-floods](partitions-and-floods.md) | Fresh pings tell deaths from a partition, and a scarce shard goes ahead of a flood | |
| [late-rescues](late-rescues.md) | A test of heavy shards gives their lines time, and why rescues are late in a flood | |
| [rescue-on-new-seeds](rescue-on-new-seeds.md) | A line is ranked by what is known now, no one peer is trusted to rebuild locators, and `status` reports only plain crowds | |
| [mirrors](mirrors.md) | A mirror is surplus that is kept current, and follows two owners | its rule for room, by [mirror-levels](mirror-levels.md) |
| [mirror-levels](mirror-levels.md) | A hint says how many mirrors a peer has room for, and has filled | |
| [filled-mirrors](filled-mirrors.md) | Mirrors still pay beside the region. A hint says that they are being filled | what it deleted, by [review-of-mirrors-and-cost](review-of-mirrors-and-cost.md) |
| [placer](placer.md) | The bridge has a pure planner, and one window for each host | |
| [load-cpu](load-cpu.md) | One batch pull, code kept as it came, and one replay by bridges | its collector and its figures, by [load-roofline](load-roofline.md) |
| [load-roofline](load-roofline.md) | Holders leave the state root to attesters, owners fetch parcels when they have room, and bundles go by shard | its figures, by [load-half](load-half.md) |
| [load-half](load-half.md) | Owners leave replays to holders, and timers are slacker in a backfill | its timers, by [fewer-sends](fewer-sends.md) |
| [last-copies-yield](last-copies-yield.md) | While hosts are full, a slice holds back its copies beyond the first five | |
| [large-items](large-items.md) | A peer's audits and pulls of large items take turns | |
| [shuffle](shuffle.md) | Bridges that share a backfill each own a part of the key space | its handover, by [load-roofline](load-roofline.md) and [thousand-bridges](thousand-bridges.md) |
| [thousand-bridges](thousand-bridges.md) | Only new parcels wait their turn, farewells go early, and slow peers get first what lacks a quorum | its farewells and checks of signers, by [load-redesign](load-redesign.md) |
| [load-redesign](load-redesign.md) | Partners work in pairs and bear each other out, bundles wait on disk, and stand-ins are rationed. The tail is not cut | its tail, by [quorums-first](quorums-first.md); partners, by [slices](slices.md) |
| [referees](referees.md) | A third bridge tries each peer that an owner and its deputy leave out | all, by [slices](slices.md) |
| [slices](slices.md) | A bridge places a slice of the key space from any sources, and hears from no other. Sums show a missing locator | |
| [the-feed-for-slices](the-feed-for-slices.md) | A source gives the locators with some names, an epoch at a time. The lab counts their signers itself | |
| [first-copies-first](first-copies-first.md) | Why the same slices lag. First copies pass a full host's pauses, and last copies go on while they come quickly | |
| [sparse-regions](sparse-regions.md) | Where few peers own much, a bundle's quorum may be made by farther hosts | |
| [a-slow-machines-slice](a-slow-machines-slice.md) | A machine that reads slowly gives its slice to another. What else grew from 100 machines to 1,000 | |
| [quorums-first](quorums-first.md) | A backfill makes five copies of everything before the rest, on whichever hosts are free. A tenth loads in 372 s | |
| [receipts](receipts.md) | A crowd counts only once all of it has the item, and a partner is checked by whole quorums | |
| [newcomers](newcomers.md) | A shard is copied to every nearer newcomer | |
| [upkeep](upkeep.md) | Doubted peers stop copying, and newcomers beyond the radius wait in reserve | |
| [pull-bytes](pull-bytes.md) | A pull names its code by hash, and shares stubs | |
| [cost-of-a-sync](cost-of-a-sync.md) | Listings are not what repair sends after a load. Scattered locators cost several times their bytes, and that stays | |
| [status-check](status-check.md) | `status --check` takes the checkpoint's age from the peers | |
| [freshness](freshness.md) | A check passes only if a bridge or the node vouches for the newest block | |
| [status-beside-a-peer](status-beside-a-peer.md) | On a peer's machine, a copy counts only if dialers reach it and a stranger has | |
| [real-use](real-use.md) | The tools tried as a new user would: four faults, timings, and Windows | |
| [write-path](write-path.md) | One offer for each peer, and peers pass bundles on | its pacing, by [placer](placer.md) and [shuffle](shuffle.md) |
| [repair](repair.md) | Holders watch, audit and nudge, and the next peer pulls | its rules, by [repair-planner](repair-planner.md) |
| [calm-repair](calm-repair.md) | Repair waits by the copies left, and uses idle processor time | by [repair-planner](repair-planner.md) |
| [slow-holders](slow-holders.md) | A slow last copy has slots and turns of its own | by [repair-planner](repair-planner.md) |
| [tight-disks](tight-disks.md) | Shards spill to the nearest 88 hosts, and liars' receipts alone store nothing | that limit, by [repair-planner](repair-planner.md) |
| [backfill-and-repair](backfill-and-repair.md) | In a backfill only deaths are signs of danger. Peers that bridges passed over had stalled the load | by [spare-time-repair](spare-time-repair.md) |
| [lateness-and-silence](lateness-and-silence.md) | A ping's patience follows how late the answers are, those that come too late included | |
| [hundred-machines](hundred-machines.md) | The first whole run at full weight, and new clients that never asked a busy peer again | |
| [the-new-load-on-many-machines](the-new-load-on-many-machines.md) | Holding copies back stalled a tenth. Without that it loads in 988 s, and refuses requests after a partition | |
| [quorums-first-on-many-machines](quorums-first-on-many-machines.md) | A tenth loads in 372 s and keeps every promise. Half loads in 991 s, and refuses two traces at its sweep | |
| [the-last-percent](the-last-percent.md) | Deputies back up the last items of a wave. Three shards had held up half of the full test for 350 s | never released |
| [after-a-partition](after-a-partition.md) | Earlier deaths do not shorten the wait for a partition, and peers on a busy machine take turns at work that can wait | never released |
| [the-tails-on-many-machines](the-tails-on-many-machines.md) | A tenth loads in 343 s, with a p99 of 650 ms. Half's load crawls behind 15 overloaded machines, and is stopped at 75% | |
| [moving-parcels](moving-parcels.md) | A wave's slowest parcels move to other bridges, and a slow builder serves few at once | never released |
| [moved-parcels-on-many-machines](moved-parcels-on-many-machines.md) | A tenth has a p99 of 488 ms. Half stores every block in 1,388 s, but its bridges do not end in time for any traffic | |
| [the-stalled-tenth](the-stalled-tenth.md) | Repair's deadline fires on every peer at once, and a tenth no longer loads | |
| [partners-on-many-machines](partners-on-many-machines.md) | Every tenth and half that partner bridges ran | [slices](slices.md) |
| [tenths-of-today](tenths-of-today.md) | The tenth with repair's new rule, with partners and with slices | |
| [the-collapse](the-collapse.md) | The tenth's collapse on four cores: repair starts it, and clients' calls keep it up | |
| [one-bound-for-repair](one-bound-for-repair.md) | Urgency is an order within the share, and only last copies pass it | |
| [the-tenth-measured](the-tenth-measured.md) | Counters and profiles from inside a tenth: the load's tail, the missing mirrors and the collapse | |
| [three-hundred](three-hundred.md) | Three hundred machines load in 624 s, and the slowest refuses its own requests. A tenth on faster machines keeps every promise | |
| [late-answers](late-answers.md) | Repeats back off, neighbours share pings, and a search narrows when answers are late | |
| [spare-time](spare-time.md) | Why a tenth had no mirrors. The share leaves half of a core idle, and mirrors have a bolder one of their own | |
| [giving-way](giving-way.md) | Far mirrors fill in bulk, and optional repair slows further while clients wait for the core | |
| [where-the-time-goes](where-the-time-goes.md) | Each phase on 500 machines, and on 100 before and after the work on speed, beside the hardware's limit | |
| [time-on-three-hundred](time-on-three-hundred.md) | The same table for 300 machines | |
| [full-size](full-size.md) | Half of the full test loads in 919 s and loses nothing, but slow machines refuse their new clients | |
| [hard-tenth](hard-tenth.md) | Three waves of deaths on 100 machines, with places filled outside the share | |
| [cheaper-tenths](cheaper-tenths.md) | Five tenths before and after the work on speed: the load is a quarter shorter, a surge refuses nothing, and a restarted peer reaches 133 MB | |
| [beside-the-sixth-release](beside-the-sixth-release.md) | 500 real processes take a quarter less processor time, with more memory and fewer mirrors. Small runs of repair and a load show no difference | |
| [spare-time-repair](spare-time-repair.md) | A loss is urgent, and every other gap gets a share of the peer's time that follows its queues | |
| [nudges-in-a-load](nudges-in-a-load.md) | Nudges had bypassed that share, and stalled a load on full cores. They now wait for the bridge, and say what they are for | |
| [resting-shards](resting-shards.md) | A plan assesses only the shards whose inputs have changed | |
| [one-width](one-width.md) | Every test of repair runs at the shipped width, and two late rescues that it showed are mended | |
| [small-machines](small-machines.md) | Bulk senders watch queues, and repair stands aside for a backfill | by [placer](placer.md), [one-queue](one-queue.md) and [repair-planner](repair-planner.md) |

## A peer's disk and memory

| entry | decision |
| --- | --- |
| [store](store.md) | Two append-only files for each shard and a shared journal, and not Pebble |
| [deleting](deleting.md) | Code is never collected, no file name is used twice, and a manifest names what is missing |
| [disk-faults](disk-faults.md) | Never check a write by reading it back, and check the folder before each receipt |
| [write-once](write-once.md) | Only large batches of bundles skip the journal |
| [peer-footprint](peer-footprint.md) | Two processors, and about 6 MB of garbage at any size |
| [cost-of-upkeep](cost-of-upkeep.md) | The collector gets room by the network's size, and the store reads small items together | |

## Proofs and the chain

| entry | decision |
| --- | --- |
| [asking-the-peers](asking-the-peers.md) | An attester asks the peers for their checkpoint before it signs, since no disk can show its own rollback |
| [bundle-shape](bundle-shape.md) | The witness is a tape in touch order, cut at transactions |
| [code-placement](code-placement.md) | A peer keeps each contract once, and sends it with the bundle |
| [locator-form](locator-form.md) | A locator is a full proof |
| [header-proofs](header-proofs.md) | A header is proved to one of the asker's own peaks |
| [skipping-proofs](skipping-proofs.md) | Earlier transactions' proofs are not skipped: it would save 6% |
| [replay-speed](replay-speed.md) | What made replay faster, pass by pass, beside geth |
| [translation](translation.md) | A translator to registers lost to the interpreter; what else replay had left |
| [state-tree](state-tree.md) | The full tree is immutable, and made of Go pointers |
| [vm-gas-and-weight](vm-gas-and-weight.md) | Ethereum's gas prices, and a separate limit on a block's weight |
| [ethereum-bundles](ethereum-bundles.md) | Ethereum as a second chain: the seam, the leaf, blocks past the limits, and never a zero for what is missing |
| [ethereum-network](ethereum-network.md) | The follower and its attesters: signing the config in force, what a crash costs, and peers that miss a fork |
| [bounding-geths-tracers](bounding-geths-tracers.md) | Why two of Ethereum's tracers are not geth's code |
| [settings-that-come-later](settings-that-come-later.md) | Why a root file keeps its first `depositContractAddress`, and the fork hash stays as it is |
| [ethereum-clients](ethereum-clients.md) | Reading an Ethereum chain: one code for both chains, senders in the leaf, and where a trace's bytes go |
| [the-programs-pages](the-programs-pages.md) | A peer gives back the pages that only its start has touched, which is 5 MB | |
| [attesters](attesters.md) | Each replays every block, and saves its history before it signs |
| [keyless-node](keyless-node.md) | A node with a folder holds no key, and no key follows from a seed |
| [two histories](two-histories.md) | A block below the pin verifies only through the pin, and the link is published first |
| [ledger](ledger.md) | A model beside the contracts lets a small machine start at any block |
| [index-format](index-format.md) | Signed tables of terms, cut into pages, give state, histories and absence at any block |
| [histories](histories.md) | A history, logs and an absence are one search, checked by excerpts. Rows prove their own chain |
| [events](events.md) | A filter or a subscription is a cursor over the final blocks, and its ID holds the filter |
| [events-without-loss](events-without-loss.md) | A cursor is a log's position, kept on disk. A slow replay outlasts its poll, and a stream that stops names its block |
| [searches-on-a-slow-line](searches-on-a-slow-line.md) | A search's later fetches give way to its earliest |
| [otterscan](otterscan.md) | A creator or a nonce is found by reading the account at 8 blocks at once |
| [storage-names](storage-names.md) | A slot is named from the hashes that its transaction computed |
| [state-and-calls](state-and-calls.md) | A question goes to one holder at a time, and a call runs again on guesses whenever more is known |
| [index-wiring](index-wiring.md) | The index is signed, placed and served beside the chain, and nothing waits for it |

## The gateway and the command line

| entry | decision | replaced |
| --- | --- | --- |
| [javascript](javascript.md) | The gateway's methods run in WebAssembly, on other gateways' evidence | |
| [exact-estimates](exact-estimates.md) | An estimate keeps every effect, or is all the gas | |
| [gateway-overload](gateway-overload.md) | Searches begin as there is room, and an overload is refused before it is started | |
| [cheap-refusals](cheap-refusals.md) | A connection's repeated refusals bypass `net/http` | |
| [gateway-budget](gateway-budget.md) | Requests share one budget of cores and memory, the smallest first | |
| [verdicts](verdicts.md) | A comparison names what it passes over, a timeout is an error, and keys are secret | |
| [gateway-cpu](gateway-cpu.md) | A trace's roofline for a client; its own waste goes, and replay gets no compiler | |
| [long-parts](long-parts.md) | A very long part's code comes by hash from all holders; a full line hedges less | |
| [client-timing](client-timing.md) | Responses stream behind a hold-back of 1 MiB | |
| [gateway-requests](gateway-requests.md) | Long bodies share a fixed room, and connections are bounded | that room, by [gateway-budget](gateway-budget.md) |

## Measuring and checking

| entry | decision or finding | replaced |
| --- | --- | --- |
| [lab-design](lab-design.md) | One runner for real and simulated worlds, and a checker that does not use the verifier | |
| [harder-lab](harder-lab.md) | The lab fails on refusals, and has subtler liars, cities and routers | |
| [simulator](simulator.md) | An overlay of Go's runtime lets a simulation use many cores, or repeat | |
| [lab-simulation-speed](lab-simulation-speed.md) | What made twelve simulated hours affordable | in part, by [simulator](simulator.md) |
| [stock-dht](stock-dht.md) | The comparison with go-libp2p-kad-dht | |
| [outside-check](outside-check.md) | A checker written from the docs alone, and what it found | |
| [names](names.md) | The words that the code used to have, and the usual terms that replaced them | |
| [review](review.md) | Faults that readings of the code found, and verdicts on tests that were changed | |
| [upgrade-drill](upgrade-drill.md) | Two probes that did not fit the second release | |
| [review-of-replaced-tests](review-of-replaced-tests.md) | Which changed tests are as strict, and the strict forms of those that were eased | |
| [withheld-item-test](withheld-item-test.md) | Why a test of retries was flaky, and what replaced it | |
| [review-of-corrected-tests](review-of-corrected-tests.md) | Which tests the corrections made looser, why, and the bounds that were put back | |
| [outside-check-of-slices](outside-check-of-slices.md) | Records of slices, searches, events and an Ethereum chain amid faults, and what they found | |
| [earlier-scripts-on-copies](earlier-scripts-on-copies.md) | Old bugs' scripts against the bound on repair, on idle and full cores, and the two stranded last copies that they found | |
| [last-outside-check](last-outside-check.md) | Each promise and how a record is held to it, what the soak had excused, and the last records | |
| [review-of-the-operators-fixes](review-of-the-operators-fixes.md) | What a tester tried against the follower, the feed, anchoring and the root file | |
| [review-of-the-clients-fixes](review-of-the-clients-fixes.md) | A late block ended subscriptions, and a cut trace could say that it was whole. The rest held | |
| [review-of-stored](review-of-stored.md) | A tally of following slices passed blocks without their pages. The rest held | |
| [review-of-the-bounds](review-of-the-bounds.md) | Our own tracers of Ethereum equal geth's, and one precompile ran on after a stop | |
| [review-of-places](review-of-places.md) | A false alarm tied a recruit to a slow holder | |
| [tests-that-failed-once](tests-that-failed-once.md) | Each test that failed in a full run, with its rate and its cause | |
| [review-of-answers](review-of-answers.md) | An outside check of overloads, estimates and lists of hashes, and why refusals are held back | |
| [review-of-deleting](review-of-deleting.md) | An outside check of the rule for deleting and of the bound on a host, and what left the store | |
| [review-of-shuffle-and-certificates](review-of-shuffle-and-certificates.md) | An outside check of those, of what `retire --abandon` lists, and of the tests that changed with them | |
| [review-of-attesters](review-of-attesters.md) | An outside check of asking the peers and of chain IDs: the upgrade, bans on a second history, and the tests that changed | |
| [review-of-chains](review-of-chains.md) | An outside check of the seam, of Ethereum's bundles, and of the tests that changed with them | |
| [review-of-ethereum](review-of-ethereum.md) | An outside check of the follower, attesters and clients on a real geth: full disks, reorgs, oversized blocks and the page | |
| [review-of-anchoring](review-of-anchoring.md) | An outside check of anchored identities: moves, kills and retirements on real processes, and the tests that changed | |
| [review-of-live-signers](review-of-live-signers.md) | An outside check of the roll call and stocktake, of epochs as items, and of freshness, with verdicts on the changed tests | |
| [review-of-region](review-of-region.md) | An outside check of keeping shards on whole regions: what the narrower tests hide, and a workload that had been eased | |
| [review-of-spare-time](review-of-spare-time.md) | Attempts to leave a last copy alone under repair's one rule, and the tests that changed with it | |
| [review-of-repair-in-a-load](review-of-repair-in-a-load.md) | True deaths behind false ones, two rare failures, and the tests that moved to one width | |
| [review-of-slices](review-of-slices.md) | What a tally can and cannot know, liars' counts, and the tests that changed with slices | |
| [review-of-mirrors-and-cost](review-of-mirrors-and-cost.md) | Three eased tests of mirrors put back, the slower pings undone, and what the figures of cost can claim | |
| [review-of-searches](review-of-searches.md) | Searches and proofs of absence among liars, and the checkers that changed with them | |
| [review-of-reading](review-of-reading.md) | Forged reads, lying carriers, colluding tables and mixed releases; what the wider search costs; and the tail on 100 machines | |
| [review-of-the-last-changes](review-of-the-last-changes.md) | Spread quorums among fast liars, calls that give way, a slice's hand-over, and the tests that changed | |
| [review-of-events](review-of-events.md) | Filters, subscriptions and JavaScript's hashes as users meet them, the timer in a search by hash, and floods of unread answers | |
| [four-sites](four-sites.md) | Today against the first release on 100 machines, and against the first version | |
| [fewer-parts](fewer-parts.md) | One copier of tables. The size of the core, what stopped a newcomer, and where the tests' time goes | |
| [old-programs](old-programs.md) | No probe or fallback is kept for an earlier release's processes | |
| [first-version](first-version.md) | The baseline | |
| [versions](versions.md) | Old against new, up to the first release | |
| [upkeep-at-weight](upkeep-at-weight.md) | 102 real peers of 1.4 GB under churn, and how upkeep was told from the first fill of mirrors | |
| [first-release-at-scale](first-release-at-scale.md) | Its runs on many machines | |
| [first-release](first-release.md) | The figures of the first release | |
| [fifth-release](fifth-release.md) | The figures of the fifth | |
| [operators-kit](operators-kit.md) | An image from a library, and a dashboard whose queries are tested | |
| [a-shorter-manual](a-shorter-manual.md) | The manual drops the topics that `--help`, the code or the journal has | |
| [a-first-reading](a-first-reading.md) | A script makes the README's Ethereum chain; what the five releases' users keep | |

## Corrections to the fourth release

| entry | subject |
| --- | --- |
| [a-rota-beside-the-window](a-rota-beside-the-window.md) | A rota beside the window |
| [cost-of-the-rota](cost-of-the-rota.md) | What it costs to keep asking |
| [final-record](final-record.md) | Half an hour of faults after the last fix, with every answer checked |
| [load-with-partners](load-with-partners.md) | Two recorded loads with partner bridges |
| [overdue-copies](overdue-copies.md) | Nothing is left to a bridge for good |
| [roll-call](roll-call.md) | A node calls the roll before it leads attesters on, and an attester can leave a fork |
| [steady-ci](steady-ci.md) | Tests that go by a real clock get cores of their own |
| [quick-tests](quick-tests.md) | The README runs the core packages and three whole networks; CI runs the rest |

## Bugs

Each file in [bugs](bugs) is one bug: who found it, how it showed, its cause, its fix, its test, and what that cost. The testers were models.
[costs-of-correctness](costs-of-correctness.md) times the fixes together, and [open-finds](open-finds.md) has the causes of faults that are still open.
