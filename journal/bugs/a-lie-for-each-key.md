# A liar gained one lie for each new key

**Found by** the project's own records.

**Cause.** [An appeal](../bans-by-key.md#appeals) cleared any key that was not banned, and keys are free. Each lie also added 16 bytes to the saved bans. And a lie from the path shunned a peer that had just served.

**Fix.** The lies from an address are counted, and the count is saved. Past three, each makes its appeals wait four times as long, though never past the shun itself. Past sixteen, its keys are not saved: a liar that has shown so many loses nothing by a key's ban.
A peer that has delivered a verified item before the lie is not shunned for another key's.

**What failed.** At first any delivery gave that standing, so a liar got it with each appeal that it won.

**Cost.** Whoever lies over three times from an address can keep its next owner unread for up to 10 minutes, or for as long as the lies went on. Bans have version 4, which earlier releases do not read.

**Tests.** `TestNewKeysBuyALiarFewLies`, `TestALiarThatWaitsForItsAppealsGainsFewLiesInThreeDays`, `TestALieFromThePathDoesNotShunAnHonestKey` and `TestSavedBansStopGrowing`.
The first had searches with no deadline, which outwait any shun that ends. They now have 10 s, and the second test covers the waiting.

## What cannot be fixed without trusted identities

- **A new address, or port, is a new liar.** Honest peers share hosts, so shunning a host would let one of them, or anyone on its path, shun the rest.
- **A new client cannot tell who owns an address.** It has only its peers' word, which liars give too. Someone on the path can also simply drop the packets.
- **A matched ID.** Once its owner has been away and forgotten, two keys have the same claim to it. Any rule for the returning one serves an attacker who arrives second. It takes about 2^50 tries to match some peer.
- **Junk with colliding references, and then silence.** With no true part to compare, it is just what an honest holder sends when the client's own code collides. A ban would [hit honest holders](ban-for-the-clients-own-code.md). Nothing of it is used, so it is worth as much as silence.

## Why two of the first release's bounds stay out of reach

Both would take a weaker promise to honest peers, so their tests are expected to fail.

- **Eleven lies in three days.** An honest peer must still be asked after three lies from its address, so a liar has four at once. After those it may be left out only for 10 minutes, or for as long as the lies went on, up to a day.
  That allows lies at 10, 20, 40, 80, 160, 320, 640, 1,280, 2,560 and 4,000 minutes: 14 in all. Dropping the early appeals would save about one, and make an honest heir wait 10 minutes in place of 10 s.
- **No ping.** The ping goes to a root file's address, which names no key, once a search has found nothing elsewhere. It could be left out when others say that the liar is still there.
  But those may be its accomplices, and the peer at that address the one honest peer that the client knows.

Both were then tried.

| change | result |
| --- | --- |
| an address is shunned for 3 times as long as its lies went on, or 16 times | 13 lies either way, where the limit is 11. And a liar could keep an honest heir unread for that many times longer than it had lied |
| no ping to a root file's address that has lied | the open test passes, and `TestAClientRejoinsThroughAnEntryWhoseAddressWasBorrowed` fails: a client whose entries' addresses were borrowed gets no block |

Each costs honest reads, to save a few refused replies or 65 bytes. Neither was kept.
