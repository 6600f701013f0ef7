"""What a search must list. It is worked out from each block's receipts and traces, so none of the product's search is trusted."""
import hashlib, json
from collections import defaultdict

# `history` stands for the command of that name, and for History in Go.
METHODS = ("eth_getLogs", "trace_filter", "tracewell_getHistory", "history")
PAGE = 25
ANY = "*"  # As in go-ethereum, a null topic allows any value, but the log must have one there.


def digest(value):
    return hashlib.sha256(json.dumps(value, sort_keys=True).encode()).hexdigest()[:16]


def number(value):
    return int(str(value), 0)


def as_topic(address):
    return "0x" + address[2:].rjust(64, "0")


def log_digest(log):
    return digest([number(log[k]) for k in ("blockNumber", "transactionIndex", "logIndex")] + [log[k] for k in ("transactionHash", "address", "topics", "data")])


def row_digest(row):
    return digest([number(row["value"])] + [row[k] for k in ("block", "index", "hash", "from", "to", "failed")])


def entries(block, receipts, frames, states):
    """A block's logs, frames and transactions: each as its digest, and the terms that a filter can name it by."""
    for frame in frames:
        to = frame["action"].get("to") or (frame.get("result") or {}).get("address")
        yield digest(frame), [f"from {frame['action']['from']}"] + [f"to {to}"] * bool(to)
    for i, (tx, receipt, state) in enumerate(zip(block["transactions"], receipts, states, strict=True)):
        for log in receipt["logs"]:
            yield log_digest(log), [f"emitter {log['address']}"] + [f"topic{place} {topic}" for place, topic in enumerate(log["topics"])]
        logged = {"0x" + topic[-40:] for log in receipt["logs"] for topic in log["topics"] if topic == as_topic("0x" + topic[-40:])}
        row = tx | dict(block=number(block["number"]), index=i, failed=receipt["status"] == "0x0")
        yield row_digest(row), [f"account {address}" for address in sorted(logged | state.keys())]


def summary(method, answer):
    """What the record keeps of an answer."""
    more = method == "tracewell_getHistory" and answer["more"]
    of = {"eth_getLogs": log_digest, "trace_filter": digest}.get(method, row_digest)
    listed = [of(entry) for entry in (answer["transactions"] if method == "tracewell_getHistory" else answer)]
    return dict(count=len(listed), listed=digest([listed, more]))


def condition(method, params):
    """A search's first and last block, and lists of terms. An entry must have a term of each list."""
    if method in ("history", "tracewell_getHistory"):
        return number(params[1]) if method == "history" else 0, number(params[-1]), [[f"account {params[0]}"]]
    f = params[0]
    named = {"emitter": f.get("address"), "from": f.get("fromAddress"), "to": f.get("toAddress")} | {f"topic{i}": t or [ANY] for i, t in enumerate(f.get("topics", []))}
    return number(f["fromBlock"]), number(f["toBlock"]), [[f"{role} {value}" for value in values] for role, values in named.items() if values]


class Lists:
    def __init__(self):
        self.places = defaultdict(set)  # of each term: a block, a place in it, and a digest

    def add(self, block, entries):
        for place, (entry, terms) in enumerate(entries):
            for term in terms + [f"{term.split()[0]} {ANY}" for term in terms if term.startswith("topic")]:
                self.places[term].add((block, place, entry))

    def expected(self, method, params):
        first, last, clauses = condition(method, params)
        found = set.intersection(*(set().union(*(self.places.get(term, ()) for term in clause)) for clause in clauses))
        page = found = sorted(entry for entry in found if first <= entry[0] <= last)
        if method == "tracewell_getHistory":
            page = [entry for entry in reversed(found) if entry[0] >= found[-PAGE:][0][0]]
        return dict(count=len(page), listed=digest([[entry for _, _, entry in page], len(page) < len(found)]))
