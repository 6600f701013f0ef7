# Earlier releases' scripts on copies, rescues and retiring

Each script once showed a bug on real processes. None had run since regions became 16 wide and identities anchored. A model that wrote none of [the bound on repair](one-bound-for-repair.md) ran them on builds of it as it changed.
Checks were left alone. "Before" is the program without the bound, and ran only where one failed or to compare. Scripts that are not in `test/system/cases` are kept outside the repository.

## What was ported

| scripts | set-up |
| --- | --- |
| all | `--anchor-bits 8`: with 16, two timed out as their peers joined on shared cores |
| `claims_limit_hides_shards`, `rebuild_misses_far_holders` | no anchoring, since they choose identities |
| `retire_last_holder`, `slow_recruit`, `stale_mirror` | a peer's ID comes from `/status` |
| `retire_cut_off`, `own_host_counted_twice` | `--peers-per-host 4` |
| `stale_mirror` | 45 newcomers without mirrors, not 30 with: 32 of 34 held the shard |
| `restored-peers-never-refilled` | attesters get `--root` |
| `returning_in_backfill` | nftables for iptables. `restarting_in_backfill` is a new form, in which the holder is stopped for 90 s |

## Without added load

Up to 12 ran at once on 4 cores, and those that time nothing on shared ones. The early builds had the bound's first form; the late ones both fixes below, or their trials.
A whole test suite ran over the late ones' cores, so they had little time to spare, and the two columns do not compare.

| script | early | late |
| --- | --- | --- |
| `regroup_forgets_loss` | 8 copies in 67 s | 5 in 31 s, but **fails twice**: 32 and 67 blocks under 8 after 331 and 341 s. Before, beside the second: 8 in 327 s |
| `rescue_not_passed_on` | 5 in 106 s | 106 s |
| `returning_last_holder` | 5 in 33 s | 51 s |
| `returning_in_backfill` | 5 in 16 s | |
| `default_shards_rescue` | 5 in 17 s; the slow form passes | 32 s and 15 s |
| `deaths_before_first_poll` | 5 in 11 s; once no last copy was left | 12 s, twice |
| `newest_blocks_not_rescued` | 8 in 10 s | 133 s |
| `stale_mirror` | 8 in 61 s | no verdict in 3 runs, as before in 1: no mirror came in 150 s |
| `retire_waits_for_newcomer` | 61 s | 111 s; then no verdict twice, as before once. In one, **10 shards were left** when it was cut short |
| `retire_last_holder` | passes in 369 s from the deaths (before: 206 s); once cut short after 355 s | |
| `away_when_epoch_closed`, `retire_cut_off` | pass | pass |
| `unprovable_blocks_pass`, `restored-peers-never-refilled` | no verdict, before too, until ported | pass |

These passed on early builds, and were not run again: `file_permissions`, `retire_after_eio` in both forms, `retires_over_damage`, `retire_never_ends`, `retire_blames_the_line`, `code_fails_audits`, `unprovable_copies_count`, `harmed_last_holder`,
`bad_contract_on_full_last_holder`, `damaged_contract_not_fetched`, `code_heavy_never_repaired`, `many_pages_never_repaired`, `locators_never_repaired`, `long_block_starts_over`, `slow_recruit`, `slow_recruits_hold_places`, `slow_replay_fails_audits`,
`default_shards_repair`, `default_shards_locators`, `lost_locators_unseen`, `rebuild_misses_far_holders`, `claims_limit_hides_shards`, `returning_holders`, `stubs_after_absence`, `holder_returns_under_a_newer_pin`, `dead_signer_hides_its_sibling`,
`settled_on_five`, `lowered_capacity`, `short_restart_causes_repair`, `no_union_after_partition`, `split_for_good`, `own_host_twice` and `own_host_counted_twice`. `few_hosts_hide_holder` was not run.

## On full cores

The scripts were written for idle cores, where the share hardly binds. So they also ran beside 4 to 16 spinning processes on 4 cores, or on a machine with a load of 100 to 400. Both bugs showed there.

| script | before | with the bound | with the fixes |
| --- | --- | --- | --- |
| `rescue_outlasts_full_disks` | no last copy alone after 15 s. 8 copies in 111 and 178 s; once **9 blocks on 4 hosts** after 304 s | **last copies alone for 260, 288 and 303 s**; twice 8 copies in 15 s. The first build left 38 alone for the 45 s that it ran, on cores of its own | 8 in 15, 15 and 30 s |
| `returning_in_backfill` | 5 in 101 s; once **24 blocks under 5** after 208 s | **142 to 150 blocks under 5** after about 200 s, in 4 runs of 4, nearly all on one host | 5 in 67 s and 75 s |
| `restarting_in_backfill` | **28 under 5** after 188 s | 5 in 54 s | |
| `regroup_forgets_loss` | 8 in 76 s | 23 s | |
| `deaths_before_first_poll` | 5 in 10 s | 25 s | |
| `returning_last_holder` | 5 in 101 s | 135 s | |
| `rescue_not_passed_on` | **400 of 800 under 5** after 173 s | **the same** after 161 s | |
| `newest_blocks_not_rescued` | **one block under 8** after 321 s | **the same** | |
| `no_union_after_partition` | **35 blocks under 8** after 323 s | **29 and 30** | |

The last two miss only the sixth to eighth copies, which full cores may delay. `rescue_not_passed_on` is a case of `late-rescue`.

## What it found

- [Regrouping forgot the dead](bugs/regrouping-forgets-the-dead.md), so a holder whose line had been down took its last copies for five.
- [New owners were not warned](bugs/new-owners-not-warned.md) of last copies once the loss was five minutes old. A first cause, that the table forgets the dead, was fixed with the bound.
The builds with the fixes also had later changes to the bound, and this bug showed in only half the runs, so three passes prove little by themselves. A dump of the holder's state showed the cause.

In both, a count that was learnt from deaths ran out while the danger had not. Neither showed in the simulator's test of the same story.

## On the finished program

67 scripts on copies, rescues, retiring and bridges ran once more, 11 at a time on 10 cores, on the program with every fix. Their checks were left alone. **All came to a pass,** 63 at the first try.

| script | first try | then |
| --- | --- | --- |
| `bridge-never-finds-moved-peers` | showed its symptom, for another cause: with every peer moved, the attesters could ask nobody, and signed nothing | passes once the attesters, and they alone, get a root file with the new addresses |
| `from_bridge_gains_no_index` | no verdict, twice: the port gave an old release new flags | passes |
| `unprovable_copies_count` | no verdict: its node had no attesters | its port in `test/system/cases` passes |
| `lost_locators_unseen` | no verdict | one pass, and no verdict again. In that run, every block was still there and nothing was rebuilt, so probably a spare copy had been made while the holders were being wiped |

`rescue_not_passed_on` took 121 s to five copies, and `long_block_starts_over` 200 s to eight. `returning_in_backfill` and `few_hosts_hide_holder` passed too. Scripts' further modes were not run.
