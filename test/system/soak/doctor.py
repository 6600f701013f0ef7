"""Shows that the checker can fail: doctor.py FOLDER spoils a record in each way that should break a promise."""
import multiprocessing, sys

from check import Check, kind, load

events, receipts, logs = load(sys.argv[1])
sound = Check(events, receipts, logs)


def changed(test, **fields):
    """The record with the last event that passes a test changed."""
    at = max(i for i, e in enumerate(events) if test(e))
    return events[:at] + [events[at] | fields] + events[at + 1:], receipts, logs


def added(*more):
    return events + list(more), receipts, logs


def kept(test):
    return list(filter(test, events)), receipts, logs


def of(name):
    return lambda e: e["event"] == name


def answer_of(who, what=None):
    return lambda e: e["event"] == "request" and e["who"] == who and e["out"] == "ok" and what in (None, kind(e)) and e["block"] in sound.stored


def refusal_in_a_partition(missing):
    """A trace of block 7 is refused, while the peers in reach hold every confirmed item but one."""
    t = sound.phases["walk"]
    return added(dict(event="request", who="gateway0", began=t, t=t + 1, block=7, method="debug_traceBlockByNumber", question='["", ["0x7"]]', out="unavailable"),
                 dict(event="in reach", t=t, requests=[["gateway0", t]], since=dict.fromkeys(sound.confirmed.keys() - {missing}, t - 1)))


def copies(item, n):
    disks, = sound.events["copies"]
    return changed(of("copies"), honest={k: v for k, v in (disks["honest"] | {item: n}).items() if v}, audited={})


honest = next(e["id"] for e in sound.events["up"] if e["id"] and e["kind"] == "honest")
event = [e for e in sound.events["events"] if e["stream"].startswith("gateway0 subscribe")][50]
SPOILED = [
    ("an answer is the archive's", lambda: changed(answer_of("cli0"), bytes="0")),
    ("an answer is the archive's", lambda: changed(answer_of("gateway1", "trace"), bytes="0")),
    ("an answer is the archive's", lambda: changed(answer_of("gateway0", "search"), bytes="0", page=[[0, "0"]], more=False)),
    ("every answer is compared", lambda: changed(answer_of("gateway0"), question="another")),
    ("refusals are explicit and true", lambda: changed(answer_of("gateway0"), out="not_found", why="")),
    ("refusals are explicit and true", lambda: changed(answer_of("gateway0"), out="not_found", block=7, why="no transaction or block up to block 7")),
    ("refusals are explicit and true", lambda: changed(answer_of("gateway0"), out="conflicting_checkpoints")),
    ("nothing is refused with a holder in reach", lambda: changed(answer_of("gateway0", "trace"), out="unavailable", block=7)),
    ("nothing is refused with a holder in reach", lambda: refusal_in_a_partition(missing="bundle 8")),
    ("evidence gives its command's outcome", lambda: changed(answer_of("verify"), out="invalid_proof")),
    ("replies come in time", lambda: changed(answer_of("gateway0"), began=0)),
    ("no confirmed block is lost", lambda: changed(answer_of("gateway3"), out="unavailable", why="")),
    ("no confirmed item is lost", lambda: copies("locator " + sound.final[7]["hash"], 0)),
    ("five copies come back", lambda: copies("bundle 7", 4)),
    ("new blocks arrive", lambda: kept(lambda e: e["event"] != "stored" or e["t"] < sound.phases["calm"] - 60)),
    ("each event comes once", lambda: kept(lambda e: e is not event)),
    ("each event comes once", lambda: added(event)),
    ("events go on after a fault", lambda: kept(lambda e: e["event"] != "events" or e["t"] < event["t"])),
    ("no honest peer is banned", lambda: changed(of("bans"), ids=[honest])),
    ("liars are banned", lambda: kept(lambda e: e["event"] != "bans")),
    ("an ID follows from its address", lambda: changed(of("identity"), ip="127.99.0.1")),
    ("no attester meets a second history", lambda: (events, receipts, logs | {"attester0.log": "refusing"})),
    ("a tally adds up the slices", lambda: kept(lambda e: e["event"] != "tally" or not e["ended"])),
    ("stored means five receipts", lambda: (events, [line for line in receipts if not line.startswith("bundle 7\t")], logs)),
] + bool(sound.indexed) * [
    ("an answer is the archive's", lambda: changed(answer_of("js0"), value="0")),
    ("an answer is the archive's", lambda: changed(answer_of("gateway0", "call"), why="another failure")),
    ("an answer is the archive's", lambda: changed(lambda e: e["event"] == "request" and len(e.get("page", [])) > 1, page=[], more=False)),
    ("no confirmed item is lost", lambda: copies("tile 0x00000000", 0)),
]


def missed(i):
    promise, spoil = SPOILED[i]
    return len(Check(*spoil()).broken[promise]) <= len(sound.broken[promise])


with multiprocessing.get_context("fork").Pool(8) as pool:
    if misses := [f"{promise} (number {i})" for i, ((promise, _), miss) in enumerate(zip(SPOILED, pool.map(missed, range(len(SPOILED))))) if miss]:
        sys.exit("the checker missed a break of: " + "; ".join(misses))
print(f"the checker noticed all {len(SPOILED)} doctored records")
