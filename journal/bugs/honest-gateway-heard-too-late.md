# A provider's `latest` was old beside an honest gateway

- **Found by:** a tester (a model), in two ways. Each took one dead peer, and a stale gateway in the list.
- **In a browser,** eight unknown hashes held its six connections to the honest gateway, so the call for the checkpoint never left. With no stale gateway, other requests were refused.
  The provider now shares the six out itself. Four serve calls in order of arrival. Two serve the most urgent: checkpoints, then reads, then hashes, and last hashes that have had no reply for a second.
- **With `timeout: 2500`,** the provider waited 1.25 s for a gateway that waited 1.5 s for the dead peer. The provider now names its timeout in `Accept`, and the gateway waits a fifth of that.
  Released gateways would refuse a parameter, and a header of our own needs the consent of every proxy's CORS rules.
- **Tests:** `TestACheckpointComesWithinItsCallersTime`, and "in a browser, hashes that a gateway does not find hold up no other request" in `test/clients`. The tester's are `browser_faults.py` and `dead_peer_lets_stale_gateway_win.py`.
- **Cost:** in a browser, a gateway behind HTTP/2 also gets only six calls at once. A call that loses its connection starts afresh. A short timeout leaves slow peers less time to be heard.
- **Left:** other tabs and providers share the browser's connections unseen.
