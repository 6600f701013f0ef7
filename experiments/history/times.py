"""Prints the times and sizes of each kind of request in a history.jsonl, after the warm-up and each client's first request."""
import collections
import json
import math
import sys

kinds = collections.defaultdict(list)
for line in open(sys.argv[1]):
    r = json.loads(line).get("request")
    if r and not (r.get("probe") or r.get("first")):
        kinds[r.get("selector", "unknown" if r["by"] == "unknown" else "trace")].append(r)
start = min(r["due_ms"] for requests in kinds.values() for r in requests)
for kind, requests in sorted(kinds.items()):
    warm = [r for r in requests if r["due_ms"] >= start + 10_000]
    if not warm:
        continue
    ms = sorted(math.inf if r.get("refusal") and "through" not in r else sum(v for k, v in r["spent"].items() if k.endswith("_ms")) for r in warm)
    kb = sorted(r["spent"]["bytes"] / 1000 for r in warm)
    print(f"  {kind:11} n {len(ms):5}  refused {ms.count(math.inf)}  p50 {ms[len(ms) // 2]:5.0f}  p99 {ms[math.ceil(len(ms) * .99) - 1]:5.0f}  worst {ms[-1]:5.0f}"
          f"  KB: mean {sum(kb) / len(kb):5.0f}  median {kb[len(kb) // 2]:5.0f}  most {kb[-1]:5.0f}")
