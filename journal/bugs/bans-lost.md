# A power loss, or an unreadable file, lifted every ban

- **Found by:** a tester (a model), on the released program.
- **How it showed:** the only ban file had 0 bytes after a power loss. A file that root had written was deleted unread. A client that opened during a merge could load none.
- **Cause:** the merged file was not synced before the old ones went, all that were listed were removed, and a reader listed the folder once.
- **Fix:** ban files are synced, and readable by the folder's owner. Only those that were taken in are removed. A reader lists until nothing is new.
- **Tests:** `TestBanFileThatCannotBeReadIsKept`, `TestClientThatOpensWhileOthersMergeHasTheirBans`. The power loss was shown on a loop device, and has no test here.
- **Cost:** two syncs for each save of bans. A damaged ban file stays.
