# A node whose root file was gone wrote a pin with no link

Found in [a review](../review-of-replaced-tests.md). `tracewell pin` publishes the link before it writes a pin. But a node that found no file at `--root-out` pinned its newest checkpoint, and told no peer.
Under that file, blocks whose holders could not link to it were refused. The node's own messages advise removing the file, for one that is damaged or has other rules.

**Cause.** A missing file was taken for a network that never had one.

**Fix.** The node keeps a copy in its folder, `published.json`, which it writes before the root file. If the root file is gone and the attesters are the same, it writes that pin again.
The copy is from the last start, so it may have an older pin than the lost file. That is safe: an older pin needs no link.

| not this | why |
| --- | --- |
| the node publishes the link itself | it cannot tell peers that are down from a network that has none yet |
| refuse to start | a lost root file would stop the chain, and the node cannot tell that case from new attesters |

**Left.** A folder of an earlier release has no copy until it has started once with its root file.

**Test.** `TestARemovedRootFileComesBackWithItsPin`.
