# The operator's page did not wait for a restarted node

**How it showed.** `TestTheOperatorsPage` failed on 4 cores, at the restore: `curl` could not connect twice, and `tracewell trace` was then given block -128.

**A wrong guess** was that the node had refused a folder that was copied while it ran. Of 80 such copies, made while it mined, every one started.

**Cause.** The page's `mine` piped `curl` into `jq -er .result`. With no input, jq 1.6 exits with 0, so `retry mine 30` returned at once. The page worked only if the node listened before the second `curl`.

**Fix.** `jq -ner input.result` fails on no input. With every start of the node delayed by 1 s, the page ran to its end, and `retry mine 30` waited 4 s.

**Margins.** In that run, on 4 cores, the longest waits were 77 s for `status --check` after the full disks, and 57 s for the lost block. `retry` allows 120 s.
