# Logs from a block that is not final were a bad argument

- **Found by:** a tester (a model), on the released program.
- **How it showed:** `eth_getLogs` from the block after the newest up to `latest` gave -32602.
- **Cause:** the range was checked after `latest` had become a number.
- **Fix:** a light client's gateway says `too_recent`.
- **Tests:** `TestLogsFromABlockThatIsNotFinalAreTooRecent`.
- **Cost:** none.
