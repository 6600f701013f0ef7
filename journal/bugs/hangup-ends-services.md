# SIGHUP ended a service for good

Found by a tester (a model). The signal's default ends a process in silence, and systemd counts that end as clean, so `Restart=on-failure` did nothing.

**Fix.** The five commands that run until they are stopped ignore it. **Test.** `TestServiceOutlivesTheReaderOfItsOutput`.

**Cost.** One that was started in a terminal outlives that terminal.
