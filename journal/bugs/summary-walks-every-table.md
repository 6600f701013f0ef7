# Summaries starved rescues and clients, with 16 shard bits

**Found by** a developer (a model), with `blackbox rescue -public -seed 575677516`: 60 peers on 4 cores.

**How it showed.** Of 3,558 scarce shards, 147 were seen to be rescued in two minutes. Clients were refused 1,375 of 4,739 requests, as `unavailable`. No answer was wrong.

**Cause.** With 16 shard bits and 60 peers, a peer has a table for nearly every locator: 12,000 here. Repair goes by groups, but the store made a group's
summary from each of its tables, and listed the groups from all of them. So one summary walked every table three times, and after deaths each partner asks every 5 s.
A profile gave that 46% of the peers' time.

**Fix.** Each page of the catalog keeps the sum of its 64 tables, the span of their blocks, and which of them have entries. A group of whole pages is summed from those.
A smaller group, or a range that cuts through a page's span, still goes table by table.

**Tests.** `TestASummaryOfGroupsVisitsNoTable`. The store's tests of its running sums now compare the pages with their tables too.

**Cost.** 48 bytes for each page, or 100 KB at most, and a pass over a table's recent entries when it is published.

**What is left.** On the same seed no request was refused and every shard was rescued, but the slowest took 102 s, for a limit of 45. The cores were still full.
The drill had changed too: it reads the folders at once, so the deaths came earlier in the backfill. The two changes were not timed apart.
What remains is the price of a file for each locator. In the rescue, `Dir.closeIdle` took 14 to 17% of the peers' time, since it looks at every open file while over 1,100 are unsynced.
`Dir.findOpenFiles` took 12 to 14%, since each write that makes a file has it stat all that are open. Whether the limit is kept with more cores is not known.

Seed 917725920 was worse, though its folders were in memory. A build shared the cores for the first 20 s of the rescue, and 13 of 3,345 requests were `unavailable`.
After two minutes, 147 of 3,284 scarce shards were still short, and 97 of those had gained no copy. Whether they were queued or stuck was not traced.
