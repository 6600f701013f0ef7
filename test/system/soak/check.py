"""Checks a soak's record against the promises: check.py FOLDER. It exits with 1 if any is broken."""
import hashlib, json, math, re, socket, sys
from collections import Counter, defaultdict
from pathlib import Path

REASONS = ("too_recent", "unavailable", "invalid_proof", "too_large", "not_found")
DEADLINES = {"gateway": 8.5, "js": 8, "go": 10.5, "cli": 11, "verify": 11}  # each with some time for the driver
PEAK_BYTES = {"memory is bounded": {"peer": 128e6, "anchor": 128e6, "gateway": 512e6}, "a peer meets the target for memory": {"peer": 60e6, "anchor": 60e6}}


def absent_only_before(q):
    """`not_found` is true of a hash that nothing has, and of the blocks before a hash's own."""
    through = re.search(r"no transaction or block up to block (\d+)", q.get("why", ""))
    return through and (kind(q) == "absence" or int(through[1]) < q["block"])


def role(who):
    return who.rstrip("0123456789")


def kind(request):
    if request["method"] in ("eth_getLogs", "tracewell_getHistory"):
        return "search"
    if request["block"] == 0 and "Transaction" in request["method"]:
        return "absence"
    return "read" if request["method"].startswith("eth_get") else "trace" if re.match("debug_trace(Block|Transaction)", request["method"]) else "call"


def compared(request):
    """The field that must be the archive's. JavaScript keeps no bytes, and Go's failed estimate has only a message."""
    if role(request["who"]) == "go" and request["method"] == "eth_estimateGas" and "why" in request:
        return "why"
    return "value" if role(request["who"]) == "js" else "bytes"


def same(q, truth):
    if "page" in q and "page" in truth:
        return same_page(q, truth)
    worded = role(q["who"]) in ("gateway", "js")  # A failed call's message must be the archive's too.
    return truth.get(compared(q)) == q[compared(q)] and not (worded and q.get("why") != truth.get("why"))


def same_page(q, truth):
    """Two pages of one history may end at different blocks, but have whole blocks, and 25 transactions if there are more."""
    short, long = sorted((q, truth), key=lambda e: len(e["page"]))
    n = len(short["page"])
    if n == len(long["page"]):  # `more` may be true though the rest of the range has nothing.
        return q["page"] == truth["page"] and (q["more"] or not truth["more"] or n >= 25)
    return short["more"] and n >= 25 and long["page"][:n] == short["page"] and long["page"][n][0] != short["page"][-1][0]


def spread(values):
    values = sorted(values)
    if not values:
        return "none"
    return "n %d, p50 %.3f s, p99 %.3f s, most %.2f s" % (len(values), values[len(values) // 2], values[len(values) * 99 // 100], values[-1])


TILES, LEVELS = 1024, [(1, 1), (64, 16), (2048, 256), (65536, 8192)]  # each level's blocks and pages


def position(ip):
    """The bits with which the ID of a peer at an address must begin, by docs/protocol/routing.md."""
    host = bytes(10) + b"\xff\xff" + socket.inet_aton(ip)[:3] + bytes(1)
    return hashlib.sha256(b"tracewell position" + host).hexdigest()[:4]


def last_block(kind, name):
    """Returns the block that proves a page or a tile."""
    name = bytes.fromhex(name.removeprefix("0x"))
    return 0 if kind == "tile" else (int.from_bytes(name[5:13], "big") + 1) * LEVELS[name[4]][0] - 1


class Check:
    def __init__(self, events, receipts, logs):
        self.events, self.broken, self.counts = defaultdict(list), defaultdict(list), defaultdict(Counter)
        self.outages, self.stored, self.indexed = defaultdict(list), {}, {}
        for e in events:
            self.take(e)
        self.final = {e["block"]: e for e in self.events["final"]}
        self.readable, latest = {}, 0  # State needs every table and bundle up to its block.
        for n in range(max(self.final) + 1):
            self.readable[n] = latest = max(latest, self.indexed.get(n, math.inf) if self.indexed else 0, self.stored.get(n, math.inf) if n else 0)
        self.phases = {e["name"]: e["t"] for e in self.events["phase"]}
        self.answers()
        self.blocks(receipts)
        self.refusals()
        self.streams()
        self.bans()
        self.processes(logs)

    def take(self, e):
        self.events[e["event"]].append(e)
        outages = self.outages[e.get("who", "network")]
        if e["event"] in ("down", "partition"):
            outages.append([e["t"], math.inf, e.get("fault")])
        elif e["event"] in ("up", "healed") and outages:
            outages[-1][1] = e["t"]
        elif e["event"] in ("stored", "indexed"):
            getattr(self, e["event"]).update(dict.fromkeys(e["blocks"], e["t"]))

    def faults_during(self, q):
        return {fault for began, ended, fault in self.outages[q["who"]] if began <= q["t"] and q["began"] <= ended}

    def out_of_reach(self, q, since):
        """Whether the peers in a client's reach lacked something that it may need, when it asked. Only a trace's items are known exactly."""
        lacked = lambda item: since.get(item, math.inf) > q["began"]
        if kind(q) == "trace":
            target = json.loads(q["question"])[1][0]
            return lacked(f"bundle {q['block']}") or len(target) == 66 and lacked("locator " + target)
        last = max(self.final) if kind(q) == "absence" else q["block"]
        return any(lacked(item) for item, n in self.confirmed.items() if n <= last and self.readable[n] < q["t"] and not item.startswith("locator"))

    def answers(self):
        truths = {e["question"]: e for e in self.events["truth"]}
        for q in self.events["request"]:
            if q["out"] != "ok":
                continue
            if not (truth := truths.get(q["question"])):
                self.broken["every answer is compared"].append(q)
            elif not same(q, truth):
                self.broken["an answer is the archive's"].append((q, truth))
            else:
                self.counts["right answers"].update(["all", kind(q), role(q["who"])])

    def refusals(self):
        times, self.refused = defaultdict(list), self.broken["nothing is refused with a holder in reach"]
        held = {tuple(request): e["since"] for e in self.events["in reach"] for request in e["requests"]}
        for q in self.events["request"]:
            took, due = q["t"] - q["began"], (self.stored if kind(q) == "trace" else self.readable).get(q["block"], math.inf) < q["began"]
            if kind(q) == "absence":  # It needs the tables of every block that the client has heard of.
                due = self.readable[max(n for n, e in self.final.items() if e["t"] < q["t"]) - 10] < q["began"]
            if q["out"] == "not_found" and not absent_only_before(q):  # no fault excuses that
                self.broken["refusals are explicit and true"].append(q)
                continue
            if (own := self.faults_during(q)) - {"cut"}:
                self.counts["requests while the client itself was down"][q["out"]] += 1
                continue
            if took > DEADLINES[role(q["who"])]:
                self.broken["replies come in time"].append(q)
            if q["who"] == "verify" and q["out"] != q["command"]:
                self.broken["evidence gives its command's outcome"].append(q)
            elif q["who"] == "verify" and q["out"] == "not_found":  # It asks no holder, and the command's refusal is judged by itself.
                self.counts["proofs of absence verified"]["all"] += 1
            elif q["out"] == "ok" or (kind(q), q["out"]) == ("absence", "not_found"):
                times[kind(q)].append(took)
            elif q["out"] not in REASONS:
                self.broken["refusals are explicit and true"].append(q)
            elif kind(q) == "search" and q["out"] == "too_large" and "Try with this block range" in q["why"]:
                self.counts["searches refused with a shorter range"][role(q["who"])] += 1
            elif not due:
                self.counts["refused before it was confirmed"][q["out"]] += 1
            elif own:
                self.counts["refused while the client was cut off"][q["out"]] += 1
            elif (since := held.get((q["who"], q["began"]))) is not None and self.out_of_reach(q, since):
                self.counts["refused in a partition, with an item out of reach"][f"{q['who']} {kind(q)} {q['out']}"] += 1
            else:
                self.counts["refused with a holder in reach"][f"{role(q['who'])} {kind(q)} {q['out']}"] += 1
                self.refused.append(q)
        self.counts["times"] = {name: spread(values) for name, values in times.items()}

    def blocks(self, receipts):
        signers = defaultdict(set)
        for line in receipts:
            item, key, addr = line.split("\t")
            signers[item].add((key, addr.rsplit(".", 1)[0]))
        signed = {item for item, some in signers.items() if min(len({signer[i] for signer in some}) for i in (0, 1)) >= 5}
        index = {item: n for item in signed if item.startswith(("page", "tile")) and (n := last_block(*item.split())) in self.indexed}
        self.confirmed = index | {item: n for n in self.stored for item in [f"bundle {n}"] + ["locator " + h for h in [self.final[n]["hash"], *self.final[n]["txs"]]]}
        self.broken["stored means five receipts"] = sorted(self.confirmed.keys() - signed)
        enough = Counter(index.values())
        self.broken["stored means five receipts"] += [f"the pages and tiles of block {n}" for n in self.indexed
                                                      if enough[n] != TILES * (n == 0) + sum(pages for blocks, pages in LEVELS if (n + 1) % blocks == 0)]
        walk = [q for q in self.events["request"] if q["who"] == "gateway3"]
        self.broken["no confirmed block is lost"] = [q for q in walk if q["out"] != "ok"] + sorted(self.stored.keys() - {q["block"] for q in walk})
        disks, = self.events["copies"] or [dict(honest={}, audited={})]
        self.counts["confirmed items, by their honest copies at the end"] = Counter(min(disks["honest"].get(item, 0), 8) for item in self.confirmed)
        self.broken["no confirmed item is lost"] = [item for item in self.confirmed if item not in disks["honest"]]
        self.broken["five copies come back"] = [item for item in self.confirmed if disks["honest"].get(item, 0) + disks["audited"].get(item, 0) < 5]
        self.broken["new blocks arrive"] = [n for n, e in self.final.items() if self.readable[n] == math.inf and e["t"] < self.phases.get("calm", 0)]
        self.counts["blocks"].update(stored=len(self.stored), indexed=len(self.indexed), items=len(self.confirmed), walked=len(walk))
        new = [(n, e["t"]) for n, e in self.final.items() if e["t"] > self.phases["faults"] and self.readable[n] < math.inf]
        self.counts["from final"] = {name: spread(when[n] - t for n, t in new) for name, when in (("to stored", self.stored), ("to indexed", self.readable))}

    def streams(self):
        """Each event follows the one before. Only a filter goes back, and only after its gateway has been restarted."""
        numbers = {e["hash"]: n for n, e in self.final.items()}
        settled = max((n for n, t in self.readable.items() if t < self.phases.get("calm", math.inf)), default=0)
        for truth in self.events["true events"]:
            name, true = truth["stream"], [tuple(event) for event in truth["events"]]
            places, restarts = {event: i for i, event in enumerate(true)}, [e["t"] for e in self.events["down"] if e["who"] == truth["who"] and e["fault"] in ("kill", "wipe")]
            allowed, since, reached = range(0), 0, -1
            for e in sorted((e for e in self.events["session"] + self.events["events"] if e["stream"] == name), key=lambda e: e["t"]):
                if e["event"] == "session":
                    allowed, since = range(sum(event[0] < e["first_by"] for event in true) + 1), e["t"]
                    continue
                if " poll " in name and any(since - 1 < t < e["t"] for t in restarts):
                    allowed = range(allowed.stop)
                for n, index, digest in e["events"]:
                    at = places.get((n or numbers.get(digest), index, digest))
                    if at not in allowed:
                        self.broken["each event comes once"].append((name, e["t"], n, index, at, allowed.start, allowed.stop))
                    if at is not None:
                        self.counts["events"].update([name.split()[1] + " again" * (at <= reached)])
                        allowed, reached = range(at + 1, at + 2), max(reached, at)
                since = e["t"]
            if reached + 1 < sum(event[0] <= settled for event in true):
                self.broken["events go on after a fault"].append(name)
        self.counts["polls refused"] = Counter(f"{e['who']} {e['error']['message'][:24]}" for e in self.events["poll refused"])

    def load_at(self, t):
        """How busy the run's cores were in the 10 s before a time, and the machine's load."""
        first, *_, last = [e for e in self.events["load"] if e["t"] <= t + 2][-6:]
        return f"cores {1 - (last['idle'] - first['idle']) / (last['total'] - first['total']):.0%} busy, load {last['machine']:.0f}"

    def bans(self):
        kinds = {e[name]: e["kind"] for e in self.events["up"] if e["id"] for name in ("id", "ip")}
        for who, banned in {(e["who"], banned) for e in self.events["bans"] for banned in e["ids"] + e["ips"]}:
            self.counts["banned IDs and addresses"][f"{who} {kinds.get(banned)}"] += 1
            if kinds.get(banned, "honest") == "honest":
                self.broken["no honest peer is banned"].append((who, banned))
        self.broken["an ID follows from its address"] = [e for e in self.events["identity"] if not e["id"].startswith(position(e["ip"]))]
        if not self.counts["banned IDs and addresses"]["gateway0 junk"]:
            self.broken["liars are banned"].append("gateway0 banned none")

    def processes(self, logs):
        retired = {e["who"] for e in self.events["retiring"]}
        self.broken["no source leaves locators out"] = [e for e in self.events["tally"] if e["report"].get("short")]
        if not any(e["ended"] and e["report"]["placed"] == [[1, e["blocks"]]] for e in self.events["tally"]):
            self.broken["a tally adds up the slices"].append(self.events["tally"][-1:])
        self.broken["no program ends by itself"] = [e for e in self.events["exited"] if e["code"] or e["who"] not in retired and role(e["who"]) != "slice"]
        self.broken["a retirement ends"] = [e for e in self.events["retired"] if e.get("overdue")]
        self.broken["no program panics"] = [name for name, text in logs.items() if re.search(r"panic|fatal error", text)]
        self.broken["no honest gateway is dropped"] = [name for name, text in logs.items() if "tracewell_gatewayDropped" in text]
        self.broken["no attester meets a second history"] = [name for name, text in logs.items() if name.startswith("attester") and "refusing" in text]
        self.broken["the driver ran to its end"] = self.events["driver_error"] + ["no end"] * ("end" not in self.phases)
        for e in {e["who"]: e for e in sorted(self.events["memory"], key=lambda e: e["peak"]) if e["kind"] == "honest"}.values():
            self.counts["peak MB"][e["role"]] = max(self.counts["peak MB"][e["role"]], round(e["peak"] / 1e6))
            for promise, limits in PEAK_BYTES.items():
                if e["peak"] > limits.get(e["role"], math.inf):
                    self.broken[promise].append(e)
        self.counts["faults"] = Counter(f"{e['role']} {e['fault']}" for e in self.events["down"]) + Counter({k: len(self.events[k]) for k in ("reorg", "partition")})


def load(folder):
    folder = Path(folder)
    return ([json.loads(line) for line in (folder / "record.jsonl").read_text().splitlines()], (folder / "receipts.tsv").read_text().splitlines(),
            {log.name: log.read_text(errors="replace") for log in folder.glob("*.log")})


def main(folder):
    check = Check(*load(folder))
    requests = check.events["request"]
    print(f"{len(requests)} requests in {requests[-1]['t'] - requests[0]['began']:.0f} s; phases began at", check.phases)
    for name, counts in check.counts.items():
        print(name + ":", dict(sorted(counts.items())))
    for e in check.events["shrunk"] + check.events["retired"] + check.events["tally"][-1:] + check.events["status"]:
        print(json.dumps(e)[:1200])
    for q in check.refused[:40]:
        print(f"refused at {q['t']:.0f} s ({check.load_at(q['t'])}): {q['who']} {q['method']} block {q['block']}: {q['why']}")
    for q in check.broken["replies come in time"][:40]:
        print(f"late at {q['t']:.0f} s ({check.load_at(q['t'])}): {q['who']} {q['method']} {q['out']} after {q['t'] - q['began']:.1f} s")
    for promise, cases in check.broken.items():
        if cases:
            print(f"BROKEN {len(cases)} times: {promise}", *(json.dumps(case)[:1500] for case in cases[::math.ceil(len(cases) / 4)]), sep="\n    ")
    return int(any(check.broken.values()))


if __name__ == "__main__":
    sys.exit(main(sys.argv[1]))
