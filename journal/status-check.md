# What `status --check` can know

With the bridge dead, `status` said that all was well: the newest checkpoint that peers know stops too, and every block under it is stored.

| source of the age | why not, or why |
| --- | --- |
| a block's timestamp | Larchain's count from 2020, whatever the clock says |
| the archive node | whoever checks a network often has only the root file |
| waiting to see a new block | every check would take as long as the longest pause that it allows |
| asking peers (chosen) | a median resists liars; restarts make it too low, never too high |

A bridge stores blocks out of order, and repair is seldom idle, so one census can find gaps in a sound network. The check
looks twice and reports only the blocks and shards that were wrong both times. A sound network pays for that only when the first look finds something.

Crowds are judged by repair's rule, `placement.FindCrowds`, so that `status` calls safe what repair leaves alone. That rule has
false alarms after deaths that are not random. Killing all holders of one shard among 24 peers left 15 so lopsided that
another shard's holders counted as one, until repair copies it elsewhere.

A guess that was wrong: that `--block` on `b6ef0fa` would miss holders behind a crowd of 200. Its crawl went past its 192, and found them.
