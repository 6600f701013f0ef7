# Late answers narrowed a search for good, and hid a last copy

**Found by** a review, in the planner's model, before any release had it.

**Cause.** Two rules spare an overloaded network. One keeps a single peer in play if those outside the region are late or silent. The other asks only four peers a second beyond the region while two owners are late.
Neither ever ended. The first counted the dead as late once one answer was, and counted the pointers that a keeper invents. For the second, two liars had only to answer 300 ms late, and stall or be unsure.

**Fix.** Both end at four times the slowest answer, and after 4.5 s. Only three late owners keep the second up. Peers that a pointer or a holder names are not counted.

| refused, with the region dead and one copy among the 48 beyond | without the rules | with them | now |
| --- | --- | --- | --- |
| 30% of the others dead, and 20% late | 0 of 100 | 24 of 100 | 0 of 50 |
| 50% dead, and 3% late | 0 of 100 | 14 of 100 | 0 of 50 |
| one late keeper names 48 that are silent | 0 of 100 | 17 of 100 | 0 of 50 |
| two late owners stall, and the copy is the 33rd | 0 of 12 | 12 of 12 | 0 of 12 |

The first two columns had 10 s for the first three rows. All else had 7.5 s. The modelled overloads still take 40 and 70 calls.

| also tried | |
| --- | --- |
| count no silent peer | an overload takes 78 calls |
| count the silent for 2 or 3 s | 58 and 45 calls, and late keepers beside a silent crowd still refuse 17 of 50 |
| end the second rule however many owners are late | a late region takes 185 calls |
| keep it up while half of the item has come, or half of the owners are late | 45 and 41 calls in an overload |

**Left open** as `copy-beyond`: three liars that are late and stall look just like a late region. One that stays "busy" could hide such a copy before these rules too.

**Test.** `TestLateLiarsHideNoCopy`, in `internal/overlay/fetch/plan`.
