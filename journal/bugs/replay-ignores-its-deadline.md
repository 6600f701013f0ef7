# A Go request ignores its deadline while it replays

**Found by** a tester, which is a model, on real processes. With a limit of 0.3 s, a block of 270 million gas took over 3 s. Cancelling and closing did no better.

**Cause,** by reading. A replay looks at its context only through a budget's task, which a Go client lacks.

**It is open.** The script is `batches/go_request_passes_deadline.py`.
