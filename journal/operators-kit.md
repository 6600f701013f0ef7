# A dashboard and an image that can be tested without Grafana or a daemon

**The problem.** Operators had metrics and alerts, but no graphs and no container image. The test machines have no Grafana and no container engine.

| the image is built by | outcome |
| --- | --- |
| a Dockerfile | not taken: it needs a daemon, so no test could build it |
| `tar` and `jq` | not taken: it would write the format by hand |
| ko, or any base image | not taken: it pulls from a registry, and the programs are static |
| **go-containerregistry, in a module of its own** | about 100 lines, and nothing is added to the programs' dependencies |

An HTTPS `--node` needs CA certificates. The building machine's would make the image differ between machines, so they come from a pinned Go module.
The test packs the image a second time, from the unpacked archive, and compares the bytes. It then runs a devnet from the layer, as process 1 and as the image's user. Once, skopeo and umoci also unpacked it.

**The dashboard** is plain JSON. A test checks each metric and label against what the programs write, and promtool parses each query. Once, the strict decoder of Grafana's Foundation SDK read it.
Once, Prometheus 2.42 scraped the network of `docs/operating.md` with 10 peers: 30 of the 35 queries gave series. The others are the follower's four, and the list of damaged peers.

## Against running networks

Neither Debian nor the conda-forge cache had Grafana. So Prometheus 2.42 scraped a Larchain devnet of 12 peers and an Ethereum one of 8, and each panel's queries were plotted with matplotlib.
Six peers, an attester and geth were then ended, and the panels and the pending alerts showed each. Two panels misled:

| panel | on a healthy network | change |
| --- | --- | --- |
| Fewest copies of a shard | 1 for about 100 s on the Ethereum devnet. Peers were still counting the copies of shards that had just got their first block | such peers have a line of their own. The other line stayed at 5 or more |
| Data that a peer cannot serve | empty, like a broken query | it also has the sum, which is 0 |

The alert for few copies took the same lower bound. It now goes by `scarce_shards`, which has only shards that have been counted. A count that never ends must not silence it, so the lower bound has a warning of its own, after an hour.

Podman 4.3.1 loads the image. It could not run it: the machine refuses Podman's default limit of open files, and with a lower one crun 1.8 refuses the machine's hybrid cgroups.
In a chroot, as the image's user, the manual's `peer --data peer` joined the Larchain devnet and became a holder.
