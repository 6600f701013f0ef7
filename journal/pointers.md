# Finding a holder that growth has left behind

## The problem

Eight peers held 720 blocks, 250 with no room joined, and seven of the eight left. New clients were told `not_found` for 89
of 128 stored hashes, while the last holder served them all. A search stopped at 88 hosts, and any fixed number has the
same fault at some growth. An unknown hash must also stay cheap, so the search cannot simply go on.

## What was chosen

The holder knows that it is far, so it speaks up: it tells keepers at four points, and a client asks about 13 of them.
`docs/protocol/pointers.md` has the rules.

**Points by XOR, not by hash.** The usual way to get independent points is to hash the key with a counter. A holder's shards
are neighbours, though, and hashing scatters them. `BenchmarkPoints` counts both:

| far shards | peers | keepers, hashed | keepers, XOR | runs a keeper, hashed | XOR |
| --- | --- | --- | --- | --- | --- |
| 26, one peer's share | 20,000 | 495 | 32 | 1.0 | 1.0 |
| 780, a share after 30-fold growth | 20,000 | 10,393 | 955 | 1.5 | 1.0 |
| 65,536 | 240 | 240 | 240 | 5,241 | 4 |

Hashing hides nothing from an attacker, who can compute either kind. It would make a crowd useless against neighbouring
shards, but choosing keepers by radius already makes it useless against the shard itself.

**One pointer for each holder, not for each shard.** With few runs, all that a keeper must know fits 26 to 30 bytes. So there
are no deltas, sequence numbers or separate renewals: each announcement replaces the last. A pointer may claim too much, since
it is a hint, which caps it at 16 runs and makes the keeper's limits simple counts. Pointers for each shard were not
built: the last row above would be 1.3 million of them for each holder.

**Refuse, don't evict.** Eviction by age or at random lets a flood push a true pointer out. Refusing newcomers lets an
early flood keep it out. So a full keeper takes from the host that has most, and never a host's only pointer.

**No signature.** A liar can announce another's identity, but only at an address that it has proved, and the call to that
address then fails. A signature would cost every keeper a verification and prevent nothing.

## Figures

All from simulated time. `TestALastHolderIsFoundAfterGrowth` grows 8 peers within a minute, with a fifth of the newcomers lying.

| run | shards hidden 10 s after the growth | 20 s after a restart on a new port | announcements by the 8 |
| --- | --- | --- | --- |
| 10-fold, with announcing taken out | 25 of 32 | 25 | 0 |
| 10-fold | 0 | 0 | 1,524 |
| 30-fold (`-growth 30`) | 0 | 0 | 2,618 |

A healthy network of 48 peers sent none at first. Once placement passed over crowds it sent 267, from holders that really were far: one
of its 32 shards had copies out to the 23rd nearest peer, where chance had put many together. A holder of all 65,536 shards made 3,371 calls in its first hour among 240 peers, and
44,502 among 20,000.

## Wrong guesses

- Planning looked free, and for a healthy peer it is: 30 µs. For a holder of everything among 240 peers it took 59 ms, and 14 ms once
  the nearer hosts were kept for each branch of the table and runs were merged as they were made. Among 20,000 it still takes 0.33 s, and
  that table changes all the time. The pause between plans now grows with the keepers. (Times from a busy machine.)
- The first growth test gave newcomers the least capacity that a store accepts. That left 2 MB free, so they took the
  shards, and the test's network was not the one it described. They now refuse all data.

## What is left

A liar can announce every shard to every keeper, at one pointer each. A search for an unknown hash then has as many false
holders to ask as there are such liars. They cannot hide a true one, but they cost time. Keepers name the nearest first,
which favours a holder that was once in place, though an identity in an announcement is unproved.

## Liars on the holder's own host

A keeper took 8 pointers from a host, so 8 liars behind the holder's router or in its subnet could keep it out by coming first. Reading an item from each would not tell them apart: a liar can serve keepers and not clients.
So a keeper has to keep them all. A host now gets 1,024, which is all that an answer can name, and hosts take turns in a reply so that one cannot bury the rest.

The price is that one host with 1,024 ports can make a search for an unknown hash ask them all, which took 128 hosts before. Any keeper could already name as many.
Some number must remain, since memory and a request's time are finite. It is now the size of crowd that any search is built for, and no longer a cheaper way in.

The same 8 liars could keep a *near* holder out of every table, by grinding their IDs into its bucket. A holder that sees its host's places there taken now announces all its shards.

## Lots, in place of first come

That still let liars hide a holder for good, in three ways: 1,024 ports on any machine in its subnet; a keeper that 4,000 hosts had filled with four pointers each; and 1,024 hosts that claim the nearest IDs, after which an answer was cut off.
The last was in no list of limits. All three were the same fault: where not all fit, the liars could decide who was left out.

| option | why not |
| --- | --- |
| keep every pointer | a /24 has 16 million ports, and a search could not ask them anyway |
| proof of work, rising when refused | not built. It moves the number from ports to processors, and honest holders are the small machines |
| keep the newest, or evict at random | not built. A flood then pushes a true pointer out within a second of each renewal |
| **equal shares by host and then by address, and secret lots among equals** | chosen |

A machine beside the holder now gains nothing by any number of ports (`TestAnotherMachineInAHoldersSubnetCannotKeepItOut`). With `n` liars at its very address, each keeper has it with a chance of 1,024 in `n`, drawn afresh every 5 minutes.
By that formula, a round of 13 keepers finds it 98 times in 100 among 4,000, and 19 among all 65,535 ports. `TestNoNumberOfLiarsHidesAPointerForGood` failed in all four of its cases before.

The price is that an early pointer is no longer safe from over 1,024 liars at its own address. That was worth little, since keepers come and go and a liar can be first at each new one.
No rule can do better than a chance: a search asks a bounded number of peers, and nothing tells these apart until they are asked. So liars cost time here, as stallers do.
