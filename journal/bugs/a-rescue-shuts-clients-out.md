# A slow last holder refuses its clients while it is rescued

**Open.** Found by a tester (a model), on real processes. One peer with `--upload-limit 1Mbit/s` had the last copy of 45 MB, and 12 empty peers copied it.
One client at a time asked for a block that only that peer had, and 25 of 58 requests were refused, in four runs, often as "no peer has it". With no rescue, none of 92 was. At 2 Mbit/s, none of 30.

**Cause, by reading.** `Class.weight` gives a rescue four times a client's share of the line, which leaves 25 KB/s, and a trace of 200 KB then outlasts its timeout. The class of clients assumes that they have other holders to turn to.
The wrong words come from a verdict that ignores one busy peer.

**Not fixed.** Equal shares would make a rescue on a flooded line 1.6 times as slow, and it already takes up to 42 s of its 45 there. The holder could instead rank a read as a rescue when it has the only copy, with a bound on such reads.
That changes behaviour in an overload, so it needs a run on many machines.

**Test.** `test/system/cases/backfill/rescue_shuts_clients_out.py` is expected to fail.
