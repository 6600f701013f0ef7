# Three faults of a journal that is put back

**Found by** a tester, which is a model, on real processes.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Put back as root's, and then given to the peer, it overwrote 12 of 40 newer blocks | The search for newer frames ran once, at the start, and took an error for "none" | Each try of the replay searches. Bytes that cannot be read count as another frame's, if the manifest has seen them written | `TestAnOldJournalThatCannotBeComparedAtFirstOverwritesNothing` |
| One of 24 small blocks took 9 MB, and the peer was full | Its frames went to a new file at their old offsets, so that was as long as the file that it stood in for | They begin at its start. Its name follows from the first of them, so a second such journal gets another | `TestAnOldJournalTakesOnlyTheRoomOfItsWrites` |
| One of the third release, away at the upgrade, was never missed, and the peer retired over 30 last copies | Only a folder of the present version was expected to have a journal, and only under that version's name | Any folder with data is, and the journal may return under any version's name | `TestAJournalThatIsAwayAtAnUpgradeIsMissedUntilItIsBack` |

**Cost.** A folder that the second release took over from the first, and never wrote to, has no journal. It now retires only with `--abandon`.
