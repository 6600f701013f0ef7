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
