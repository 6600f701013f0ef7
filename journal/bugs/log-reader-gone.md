# Services died when their log's reader went

- **Found by:** a tester (a model), on the released program.
- **How it showed:** a peer, a bridge and an attester were killed by SIGPIPE, which systemd takes for a clean exit.
- **Cause:** Go ends a program that writes to a broken standard output or error, unless it handles that signal.
- **Fix:** the commands that run for long handle it. Those that print a result still end with their reader.
- **Tests:** `TestServiceOutlivesTheReaderOfItsOutput`, `TestEveryServiceIsACommand`.
- **Cost:** lines that nobody reads are lost.
