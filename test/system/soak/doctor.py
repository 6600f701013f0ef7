"""Shows that the checker can fail: doctor.py FOLDER spoils a record in each way that should break a promise."""
import sys

from check import Check, load


def changed(events, test, **fields):
    """The events with the last that passes a test changed."""
    at = max(i for i, e in enumerate(events) if test(e))
    return events[:at] + [events[at] | fields] + events[at + 1:]


def answer_of(who):
    return lambda e: e["event"] == "request" and e["who"] == who and e["out"] == "ok"


events, receipts, logs = load(sys.argv[1])
honest = next(e["id"] for e in events if e["event"] == "up" and e["id"] and e["kind"] == "honest")
event = [e for e in events if e["event"] == "events" and e["stream"].startswith("gateway0 subscribe")][50]
before = Check(events, receipts, logs).broken
for promise, *record in [
    ("an answer is the archive's", changed(events, answer_of("cli0"), bytes="0"), receipts),
    ("an answer is the archive's", changed(events, answer_of("js0"), value="0"), receipts),
    ("refusals are explicit and true", changed(events, answer_of("gateway0"), out="not_found"), receipts),
    ("refusals are explicit and true", changed(events, answer_of("gateway0"), out="not_found", block=7, why="no transaction or block up to block 7"), receipts),
    ("replies come in time", changed(events, answer_of("gateway0"), began=0), receipts),
    ("no confirmed block is lost", changed(events, answer_of("gateway3"), out="unavailable"), receipts),
    ("each event comes once", [e for e in events if e is not event], receipts),
    ("each event comes once", events + [event], receipts),
    ("events go on after a fault", [e for e in events if e["event"] != "events" or e["t"] < event["t"]], receipts),
    ("an answer is the archive's", changed(events, lambda e: e["event"] == "request" and len(e.get("page", [])) > 1, page=[], more=False), receipts),
    ("no honest peer is banned", changed(events, lambda e: e["event"] == "bans", ids=[honest]), receipts),
    ("stored means five receipts", events, [line for line in receipts if not line.startswith("bundle 7\t")]),
]:
    if len(Check(*record, logs).broken[promise]) <= len(before[promise]):
        sys.exit("the checker missed a break of: " + promise)
print("the checker noticed every doctored record")
