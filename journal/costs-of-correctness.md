# What the fixes cost in speed

Each benchmark ran the second release (`6f055cd`) and the fixed code in turns, three times each, on a machine of its own with 32 AMD EPYC threads.

## Loading

`cd experiments && taskset -c 0-7 go run ./load -program PATH`, at `78b0f93`.

| | the release | fixed |
| --- | --- | --- |
| stored after, s | 22.0, 15.1, 17.8 | 22.5, 21.4, 21.4 |
| processor time, s | 154, 113, 121 | 129, 130, 129 |
| of which the peers' | 107, 79, 86 | 93, 95, 92 |
| the worst peer's memory, MB | 52, 53, 53 | 53, 55, 55 |

The medians are 20% and 7% higher. Both lie inside the release's range, whose first run was its slowest. The likely causes are the second parity, the timers' slack that no longer changes, and the spot checks of every signer.

## Reading

Not timed. Six runs of a shortened reference workload were each cut off at 130 s, before their reports, on both builds.
