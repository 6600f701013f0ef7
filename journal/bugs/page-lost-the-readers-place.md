# The page lost the reader's place, and could not show a call's evidence

**Found by** using `tracewell.html` as an auditor would.

**Cause.** The page took an evidence file's subject for an address to visit, and a call's subject is JSON. It dropped the linked call whenever a file was chosen after a reload, since that might be another file.
Opening a picker empties it, so that the same path can be chosen again, and a cancel then started again with no file. An error took the place of the whole page, its form too.

**Fix.** `#call` shows the file's call, with its steps and any overrides. The tab remembers its last subject, and keeps the address if the next file has the same. A cancel puts the file back.
An error about an account keeps the form, and each refusal is explained. An address needs no `0x`, and "Latest" may have any case.

**Tests.** In `test/clients`: "the page shows the evidence of a call", "the page keeps its trace when a file picker is cancelled", and "an address needs no 0x". The test sends the picker's `cancel` event itself.
