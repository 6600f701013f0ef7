# `verify --json` hid the end of the filter that it had proved

**Found by** changing a file's filter and mending its checksum, before any release had it.

**Cause.** Nothing signs a filter, so such a file can verify, as a true claim about the other filter. With `--json`, standard error is the only place that names it, and it was cut at 1,000 characters with no mark. An address repeated 23 times pushed the topics past the cut. The reader saw "0 matches" of that address, though only a made-up topic had none.

**Fix.** The filter is printed whole, as in the readable form. The same line now says that the list's completeness rests on the attesters.

**Test.** `history.txt` in `cmd/tracewell`.
