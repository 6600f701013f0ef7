# The other units could not read the root file that the node's unit wrote

**Found by** a tester (a model), who ran the units together. The bridge, the gateway and the peer exited with "permission denied", and the attester could not sign.

**Cause.** The node's and the follower's units had `UMask=0077`, so the root file had mode 600, which the manual's `cp` kept. The units had only been tested one at a time, as root.

**Fix.** Those two units have `UMask=0022`. Neither program holds a key, and their folders still have mode 700. The manual copies the file with `install -m 644`, which also serves a file that was written before.

**Test.** `packaging/test-units` runs five units together, each as its own user with its own mask, until a gateway traces a block after the pin. It fails with the old mask. It runs neither systemd nor the follower's unit.
