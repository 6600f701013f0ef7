#!/usr/bin/env python3
"""Prints a run of `collapse` in steps of 10 s: how clients fared, and each machine's packets a second by cause."""
import collections, glob, json, os, sys

NAMES = {0x01: "ping", 0x02: "nearest", 0x03: "slice", 0x04: "read", 0x05: "blobs", 0x06: "pass", 0x09: "changes", 0x10: "standby",
         0x30: "poll", 0x31: "list", 0x32: "pull", 0x33: "nudge", 0x34: "show", 0x40: "pointer", 0x41: "lookup"}
SENT = {0x21: "knock", 0x22: "more", 0x23: "done", 0x24: "reply", 0x25: "reply", 0x26: "working", 0x27: "busy", 0x28: "reset", 0x29: "retry"}
os.chdir(sys.argv[1])
zero, machines = int(open("zero").read()), len(open("machines.txt").readlines())
steps = collections.defaultdict(collections.Counter)
for line in open("counts") if os.path.exists("counts") else ():
    at, what, kind, _, n = line.split()
    step, kind, n = steps[(int(at) - zero) // 10 * 10], int(kind, 16), int(n) / 10 / machines
    who, _, act = what.partition("-")
    if act in ("ask", "sent"):
        step["ALL"] += n
        step[f"{who}:{(NAMES if act == 'ask' else SENT).get(kind, hex(kind))}"] += n
    if act in ("ask", "call"):
        step[f"{who}:REPEATS"] += n if act == "ask" else -n
    if not act:
        step[what] += n
for at, step in sorted(steps.items()):
    if at >= -10:
        print(at, *(f"{name} {n:.0f}" for name, n in step.most_common(15)), sep="  ")

requests = collections.defaultdict(list)
for path in glob.glob("data/*/life-*.jsonl"):
    for line in open(path):
        record = json.loads(line) if line.endswith("\n") else {}
        if "machine" in record:
            began = record["machine"]["zero"] / 1000 - zero
        if request := record.get("request"):
            request["took"] = record["at_ms"] - request["due_ms"]
            requests[int(began + request["due_ms"] / 1000) // 10 * 10].append(request)
print("from_s requests p50_ms p90_ms p99_ms at_deadline_% calls_each peers_each")
for at, some in sorted(requests.items()):
    n, took = len(some), sorted(r["took"] for r in some)
    row = (took[n // 2], took[n * 9 // 10], took[n * 99 // 100], 100 * sum(t > 9900 for t in took) / n,
           sum(r["spent"].get("asked", 0) for r in some) / n, sum(r.get("cost", {}).get("peers", 0) for r in some) / n)
    print(at, n, *map(round, row))
last = [r["took"] > 9900 for at in sorted(requests)[-3:] for r in requests[at]]
if sum(last) > len(last) / 10:
    sys.exit("the network has not recovered")
