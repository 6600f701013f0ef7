# A peer that could not be told from a liar was banned for good

**Found by** [a review](../review-of-attesters.md), by a model. The author had named the first case as a doubt.

**How it showed.** With the attesters' signatures on two histories, a client still saved bans on honest peers of the second:

- on each one that was silent for the 2 s of its [hearing](second-history-bans-honest-peers.md), even when another had just proved the second history: 3 of 4 holders in the test;
- on each one that it asked to link old evidence to a pin past the fork: 16 of 16 peers. Links had no hearing at all.

A liar was also read again by every search that began during its hearing: 4 times in the test, where a ban at once allows one. The lab did not count those calls.

**Cause.** "Can't tell" was taken for "liar". And between a bad reply and its verdict, the sender was neither trusted nor barred.

**Fix.** A sender that shows no proof, or whose link misses the pin, is dropped and its address shunned, but its key's ban is not saved. The first signed conflict lifts such bans, and none is made after it.
A wrong or malformed proof at a hearing is banned for good, as before. Until a second history is proved, a peer is asked nothing else during its hearing; a search rests it as it does a silent one.

A liar gains nothing that it lacked. Once there is a second history, it can clear itself with that history's signatures. Before, stalling gets it what a new key would: a later run reads it again, after other peers, and as seldom as the address's lies allow.

| option | why not |
| --- | --- |
| never ban for silence | a liar would stall at every hearing, and never be dropped |
| hear it again later | it needs a timer, and calls to a dropped peer |
| a hearing for a link | no message gives a link with signatures, and a bare checkpoint of another size need share no peak with the pin |
| let a closing client cut hearings short | a quick command would then save no liar's key. So a liar that stalls still delays the exit by up to 2 s, though not the answer or the refusal |

**What remains.** A client that meets only silent peers of a second history cannot know of it, and keeps them dropped until it restarts.

**Tests.** `TestSilenceAtAForkCheckBansNobodyOnceASecondHistoryIsProved`, `TestABanForSilenceAtAForkCheckIsNotForGood`, `TestPeersThatLinkToASecondHistoryAreNotBannedForGood`, `TestAPeerIsAskedNothingElseDuringItsForkCheck` and `TestAnyCallButTheForkCheckCountsAsOneAfterABan`.
