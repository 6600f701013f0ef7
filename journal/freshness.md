# Who vouches for the newest block

**Decision.** `status --check` passes only if it is told the chain's length (`--source`, `--newest`), or over a third of the hosts have been as far as a bridge since their processes started. Otherwise it says that freshness is unknown, and exits with 1. Peers' birth files are deleted.

## The problem

After all peers go back to old copies of their disks, the check [passed](bugs/check-passes-after-a-restore.md). Two rounds of patches had followed: a file that names its own inode, then a threshold for restored peers among empty ones, then a memory of earlier checks.
Snapshots of whole disks, copies from older releases, and four restored hosts among empty ones still passed. Each patch tried to have a disk show its own rollback.

**No disk can.** A network that was stopped at time T, and one that ran on and was put back to T, start from the same bytes, and so send the same packets. A check that hears only those peers must give both the same verdict. So it must not pass either, unless something else tells it the chain's length.

## Options

| option | verdict |
| --- | --- |
| birth files, as released | misses snapshots, which keep inodes |
| exit with 0, and print "freshness unknown" | an alert reads only the exit code, so this is the old bug with a note |
| always need `--source` | right, but it breaks every alert that exists, though nearly all run beside a bridge |
| pass if the checkpoint moves between two looks | a restored peer with a later snapshot, which comes up late, moves it too |
| **a flag in memory, which a bridge clears** | chosen. It is lost at every start, so no kind of copy carries it |

The flag had been weighed before, and turned down because an upgrade with no bridge running would fail the check. That is so, and it is the truth: nothing then tells the upgrade from a restore. `--source` answers it.

**A wrong first idea** was to clear the flag at any offer. An offer names only the history that its batch needs, so a bridge that ran over old blocks would have vouched for restored peers. A peer now asks the first bridge that makes it an offer for its checkpoint, which is one call in its life: `TestABridgeOverOldBlocksVouchesForNoRestoredPeer`.

**Why a third.** One honest peer that has run since a bridge is enough, since peers pass checkpoints on. Liars have at most a fifth of the hosts, and a third leaves slack. Most would be too many: a rolling restart would fail the check.

## False room

Seven full hosts and five that lie about room look like seven full hosts and five new ones. Only a write tells them apart. The check used to pass until a block went unstored. It now reports `full` when most hosts are, unless a block is stored between its two looks. The cost is an alert on a mostly full network whose chain stands still.

## Peers that name no network

Only the first two releases' do. They were told apart by their checkpoint's signers, which could not show other shard bits. They now count for nothing, and that code is gone.

## Checked

On real processes, once each: `tools/rollback_still_passes.py`, plain and with `HOW=old`, ends with exit 1 and "freshness is unknown". The second had passed on the release.

**Left.** Anyone can act as a bridge, and so vouch for restored peers with an old checkpoint. `--source` does not depend on that. A snapshot that includes a running machine's memory keeps the flag.
