# A stalled reader of the log stopped a service, and pipes blocked signals

**Found by** a tester, which is a model, on real processes.

**How it showed.** Once the pipe to its log was full, an attester signed nothing more, and SIGTERM did not end it. A bridge, a peer and a gateway hung too. `trace --hashes /dev/stdin` ignored Ctrl-C.

**Cause.** A line was written by the goroutine that had work to do. And the program catches signals to cancel a context, which no read or write of a pipe looks at.

**Fix.** Services write through a spool. It waits up to 250 ms for a line, so that a crash loses none, and not at all while the reader is behind. It keeps 1 MB, and counts the lines that it drops.
After a signal, a command that has not ended in its grace exits: 3 s, 20 s for a service, and 2 minutes for the devnet and the lab. Every file is made to survive a kill.

**Tests.** `TestServicesWorkAndStopWhileNobodyReadsTheirOutput`, `TestASignalEndsACommandThatWaitsForAPipe`, `TestASpoolWaitsOnceForAStalledReaderAndCountsWhatItLoses`.

**Cost.** Lines are lost past 1 MB. A service whose root file is a silent pipe takes the whole 20 s to end.

**Rejected.** Ending on a second signal: `timeout` sends two, and systemd only one. Catching signals only once a command uses its context: a service would then die by the signal just after it has logged its start.
