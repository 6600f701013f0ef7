# A bridge printed the key in a `--source` with no scheme

**Found by** a developer, which was a model.

**Cause.** A source with neither scheme nor port, such as `host/v2/KEY`, is taken for a file, and the error named that file. A port was also missed beside a login or a query.

**Fix.** The error gives the cause and leaves out the name. `url.Parse` finds the port. **Test:** `TestBridgeScripts/range`.
