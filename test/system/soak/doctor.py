"""Shows that the checker can fail: doctor.py FOLDER spoils a record in each way that should break a promise."""
import sys

from check import Check, load


def changed(events, test, **fields):
    """The events with the last that passes a test changed."""
    at = max(i for i, e in enumerate(events) if test(e))
    return events[:at] + [events[at] | fields] + events[at + 1:]


def answer_of(who, method=None):
    return lambda e: e["event"] == "request" and e["who"] == who and e["out"] == "ok" and method in (None, e["method"])


events, receipts, logs = load(sys.argv[1])
honest = next(e["id"] for e in events if e["event"] == "up" and e["id"] and e["kind"] == "honest")
newest = max(e["block"] for e in events if e["event"] == "final")
before = Check(events, receipts, logs).broken
for promise, *record in [
    ("an answer is the archive's", changed(events, answer_of("cli0", "debug_traceTransaction"), bytes="0"), receipts),
    ("an answer is the archive's", changed(events, answer_of("js0", "debug_traceTransaction"), value="0"), receipts),
    ("an answer is the archive's", changed(events, answer_of("gateway0", "eth_getStorageAt"), bytes="0"), receipts),
    ("an answer is the archive's", changed(events, answer_of("go0", "eth_call"), bytes="0"), receipts),
    ("an answer is the archive's", changed(events, answer_of("verify", "debug_traceTransaction"), bytes="0"), receipts),
    ("a list is that of a scan", changed(events, answer_of("cli0", "history"), listed="0"), receipts),
    ("a list is that of a scan", [e | dict(entries=e["entries"] * 2) if e["event"] == "final" and e["block"] == 64 else e for e in events], receipts),
    ("refusals are explicit", changed(events, answer_of("gateway0"), out="error -32603"), receipts),
    ("not_found is true", changed(events, answer_of("gateway0"), out="not_found"), receipts),
    ("not_found is true", changed(events, answer_of("gateway0", "debug_traceTransaction"), out="not_found", through=newest), receipts),
    ("replies come in time", changed(events, answer_of("gateway0"), began=0), receipts),
    ("no confirmed block is lost", changed(events, answer_of("gateway3"), out="unavailable"), receipts),
    ("every confirmed item is on a disk", changed(events, lambda e: e["event"] == "copies", items={"0": 1}), receipts),
    ("no honest peer is banned", changed(events, lambda e: e["event"] == "bans", ids=[honest]), receipts),
    ("stored means five receipts", events, [line for line in receipts if not line.startswith("bundle 7\t")]),
]:
    if len(Check(*record, logs).broken[promise]) <= len(before[promise]):
        sys.exit("the checker missed a break of: " + promise)
print("the checker noticed every doctored record")
