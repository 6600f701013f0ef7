# One host's pings kept a holder that had moved out of every table

- **Found by:** a tester (a model), on real processes.
- **How it showed:** one host sent each peer 500 pings a second, each asking for an invented peer to be known. A block whose last holder had a new address was refused for over 30 s.
- **Cause:** all pings shared one queue of 512, which silent peers drain at 14 a second. What did not fit was dropped.
- **Fix:** a host has four places, and its other peers wait in a line of its own. A repeat that it asks for goes through that line too.
  To drop what passes the share would have lost the honest peers of a machine that starts many at once.
- **Tests:** `TestOneHostsPingsKeepNoNewcomerOut` in `internal/overlay/membership`, and `reading/pings_keep_peers_out.py`.
- **Cost:** many peers of one host become known four in each round trip.
- **Left:** by calculation, eight such hosts keep all 64 pings busy, and each further one adds about 0.6 s to a newcomer's wait. About 64 fill the queue.
