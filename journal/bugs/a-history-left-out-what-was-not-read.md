# On Ethereum, a history left out what changed or was called unread

**Found by** a tester (a model), on `a598475b`.

**How it showed.** Before Cancun, a contract set a slot to 42, destroyed itself, was made again, and set 7. The slot's history had 0→42 and 0→7, and said "Complete". The net changes of the destruction showed no storage.
Before Prague, an address's history also lacked a `CALLCODE` to it that had too few funds, and a `DELEGATECALL` of a precompile.

**Cause.** On Larchain nothing changes, or is called, without being read. A history went by what geth had read.

**Fix.** An execution now lists the accounts that it called and did not read, and marks those that it deleted. Net changes say that such an account's storage is all cleared.

The value of a slot that a deletion clears is in no proof of that block.

| option | result |
| --- | --- |
| put the contract's storage in the bundle | it changes the format, and has no bound |
| refuse each such history | sound, and it would refuse the usual case |
| carry the value forward in the list | it fails for a range that begins later, and for the gateway's pages, which go newest first |
| **replay earlier blocks until one shows the value** | any transaction that used the slot does, and so does the account's creation or an earlier deletion |

If none does, the value is from the genesis file, which clients lack, and the history is refused as `unsupported`.

**Cost.** The blocks back to the slot's last use are replayed, once more if they are in the range. A command takes as long as that needs. A gateway refuses if it cannot within its timeout.

**Tests.** `TestASlotsHistoryHasTheDestructionsThatClearedIt` and `TestAnAddressesHistoryHasCallsThatReadNoAccount`.
