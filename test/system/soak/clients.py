"""Draws requests, sends them through each interface, and records the answers beside the archive's."""
import collections, hashlib, json, os, re, shutil, time

import lists
from network import ARCHIVE, BROKEN, archive, now, post

TRACERS = ["callTracer"] * 6 + ["prestateTracer", "4byteTracer", "flatCallTracer"]
RESULT = b'{"jsonrpc":"2.0","id":1,"result":'
MATCHES = 20, 400
Request = collections.namedtuple("Request", "block method params")  # A search has its last block, and an unknown hash None.


def answered(text):
    """Digests of the bytes, and of the value alone, which is all that JavaScript keeps."""
    digest = lambda b: hashlib.sha256(b).hexdigest()[:20]
    return dict(out="ok", bytes=digest(text), value=digest(json.dumps(json.loads(text), sort_keys=True).encode()), start=text[:70].decode(errors="replace"))


def failed_call(data):
    return answered(json.dumps("failed " + (data or "0x")).encode())


def refused(reason, why):
    through = re.search(r"no transaction or block up to block (\d+) ", why)
    return dict(out=reason, why=why[:400], **{"through": int(through[1])} if through else {})


def outcome(method, body):
    if body.startswith(RESULT):
        text = body.rstrip()[len(RESULT):-1]
        return dict(out="ok", **lists.summary(method, json.loads(text))) if method in lists.METHODS else answered(text)
    error = json.loads(body)["error"]
    if error["code"] in (3, -32000):
        return dict(failed_call(error.get("data")), why=error["message"][:200])
    return refused(error["data"]["reason"] if error["code"] in (-32002, -32005) else f"error {error['code']}", error["message"])


def exit_outcome(method, done):
    why = done.stderr.decode()
    if done.returncode == 0 and method == "history":
        return dict(out="ok", **lists.summary(method, map(json.loads, done.stdout.splitlines())))
    if done.returncode == 0:
        return answered(done.stdout.rstrip())
    if done.returncode == 1 and not done.stdout:
        data = re.search(r"with the data (\w+)$", why, re.M)
        return dict(failed_call(data and data[1]), why=why[:200])
    reason, explicit = re.search(r"refused: (\w+).*", why), not done.stdout or "the list is complete only up to" in why
    return refused(reason[1], reason[0]) if reason and done.returncode == 3 and explicit else refused(f"exit {done.returncode}", why)


def command_line(request):
    """The command for a request, or None if there is none."""
    block, method, params = request
    if method == "history":
        return ["history", "--from", params[1], "--to", params[2], params[0]]
    if method in ("eth_getAccountInfo", "eth_getStorageAt"):
        return ["state", "--block", block, *params[:-1]]
    if method == "eth_call" and len(params) == 2:
        return ["call", "--block", block, "--from", params[0]["from"], "--value", params[0]["value"], params[0]["to"], params[0]["input"]]
    if method.startswith(("debug_traceTransaction", "debug_traceBlock")):
        return ["trace", "--tracer", params[1]["tracer"], block if method.endswith("Number") else params[0]]
    return None


class Clients:
    def __init__(self, net):
        self.net, self.blocks, self.unchecked, self.checked = net, {}, collections.deque(), set()
        self.pending, self.uses = [], collections.Counter()  # hashes that are not final yet; the entries that have each term

    def follow(self):
        """Learns the blocks that have become final, with their calls and the keys that they touch."""
        near = archive("eth_getBlockByNumber", hex(len(self.blocks) + 3), False)
        self.pending = [near["hash"], *near["transactions"]] if near else []
        for n in range(len(self.blocks) + 1, int(archive("eth_blockNumber"), 16) - 127):
            block = archive("eth_getBlockByNumber", hex(n), True)
            states = [t["result"] for t in archive("debug_traceBlockByNumber", hex(n), {"tracer": "prestateTracer", "tracerConfig": {"disableCode": True, "includeEmpty": True}})]
            entries = list(lists.entries(block, archive("eth_getBlockReceipts", hex(n)), archive("trace_block", hex(n)), states))
            self.uses.update(term for _, terms in entries for term in terms)
            self.blocks[n] = dict(
                hash=block["hash"], txs=[tx["hash"] for tx in block["transactions"]], entries=entries,
                calls=[{k: tx[k] for k in ("from", "to", "value", "input")} for tx in block["transactions"] if tx["to"]],
                keys=[(address, *slot) for state in states for address, account in state.items() for slot in [(), *zip(account.get("storage", {}))]])
            self.net.note("final", block=n, hash=block["hash"], txs=self.blocks[n]["txs"], entries=entries)

    def ask_archive(self):
        while self.unchecked:
            question = self.unchecked[0]
            if question not in self.checked:
                method, params = json.loads(question)
                truth = outcome(method, post(ARCHIVE, method, params))
                if self.net.of("node")[0].away:  # A node that is rolled back may lack the block.
                    return
                self.net.note("truth", question=question, **truth)
                self.checked.add(question)
            self.unchecked.popleft()

    def draw(self, r, role):
        """A block's popularity is inverse to its rank. Three tenths of requests favour the newest."""
        if r.random() < 0.1:
            return self.draw_search(r, role) if r.random() < 0.7 else self.draw_unknown(r)
        top = len(self.blocks)
        rank = int(top ** r.random())
        n = top + 1 - rank if r.random() < 0.3 else rank * 7919 % 500 + 1 if rank < 500 else rank
        return r.choices([self.draw_trace, self.draw_read, self.draw_call], [5, 3, 2])[0](r, n)

    def draw_trace(self, r, n):
        block, tracer = self.blocks[n], {"tracer": r.choice(TRACERS)}
        if block["txs"] and r.random() < 0.9:
            return Request(n, "debug_traceTransaction", [r.choice(block["txs"]), tracer])
        return r.choice([Request(n, "debug_traceBlockByNumber", [hex(n), tracer]), Request(n, "debug_traceBlockByHash", [block["hash"], tracer])])

    def any(self, r, what):
        while not (found := self.blocks[r.randint(1, len(self.blocks))][what]):
            pass
        return r.choice(found)

    def draw_read(self, r, n):
        key = list(self.any(r, "keys"))
        if r.random() < 0.15:  # a key that never exists
            key[-1] = "0x" + r.randbytes(len(key[-1]) // 2 - 1).hex()
        return Request(n, "eth_getStorageAt" if len(key) == 2 else "eth_getAccountInfo", [*key, hex(n)])

    def draw_call(self, r, n):
        call, word = self.any(r, "calls"), lambda: "0x%064x" % r.randrange(8)
        overrides = r.choice([{call["from"]: {"balance": hex(10 ** 24)}}, {call["to"]: {"state": {word(): word()}}}, {call["to"]: {"stateDiff": {word(): word()}}}])
        method, *more = r.choices([["eth_call"], ["eth_call", overrides], ["eth_estimateGas"], ["debug_traceCall", {"tracer": r.choice(TRACERS)}]], [4, 2, 1, 3])[0]
        return Request(n, method, [call, hex(n), *more])

    def draw_unknown(self, r):
        """A hash that never exists, or one of a block that is about to be final."""
        pending = self.pending
        wanted = r.choice(pending) if pending and r.random() < 0.3 else "0x" + r.randbytes(32).hex()
        return Request(None, "debug_traceBlockByHash" if wanted in pending[:1] else "debug_traceTransaction", [wanted, {"tracer": "callTracer"}])

    def draw_terms(self, r, start):
        """Those of an entry whose first has a start, each as a role and a value."""
        while not (terms := self.any(r, "entries")[1])[0].startswith(start):
            pass
        return [tuple(term.split()) for term in terms]

    def draw_search(self, r, role):
        """Its range is as wide as leaves about MATCHES. Many begin at block 0, end at the newest, or have an end beside the edge of a table."""
        method = r.choice({"cli": ["history"], "go": ["history", "eth_getLogs"]}.get(role, ["eth_getLogs", "eth_getLogs", "trace_filter", "tracewell_getHistory"]))
        terms = self.draw_terms(r, {"eth_getLogs": "emitter", "trace_filter": "from"}.get(method, "account"))
        named = {role: [value] for role, value in r.sample(terms, r.randint(1, len(terms)))}
        top, rarest = len(self.blocks) - r.choice([0, 20, 20, 150]), min(self.uses[f"{role} {values[0]}"] for role, values in named.items())
        if method == "trace_filter" and "from" in named:  # It replays that one's whole history.
            rarest = self.uses[f"account {named['from'][0]}"]
        width = top if method == "tracewell_getHistory" else top * r.choices(MATCHES, [30, 1])[0] // rarest
        edge = lambda n: max(0, min(top, round(n / 64) * 64 + r.randint(-1, 1))) if width > 64 and r.random() < 0.3 else n
        last = edge(r.choice([top, r.randint(0, top)]))
        first = min(last, edge(max(0, last - r.choice([width, width, r.randint(0, min(width, top))]))))
        if "account" in named:
            address = named["account"][0] if r.random() < 0.9 else "0x" + r.randbytes(20).hex()
            return Request(last, method, [address, hex(first), hex(last)] if method == "history" else [address, hex(last)])
        for values in named.values():
            values += ["0x" + r.randbytes(len(values[0]) // 2 - 1).hex()] * (r.random() < 0.2)
        topics = [named.get(f"topic{i}") for i in range(len(terms) - 1)]
        fields = dict(address=named.get("emitter"), topics=topics) if method == "eth_getLogs" else dict(fromAddress=named.get("from"), toAddress=named.get("to"))
        return Request(last, method, [dict(fromBlock=hex(first), toBlock=hex(last), **fields)])

    def note(self, who, began, request, result):
        question = json.dumps(request[1:])
        self.net.note("request", who=who, began=began, block=request.block, method=request.method, question=question, **result)
        if result["out"] == "ok" and request.method not in lists.METHODS:
            self.unchecked.append(question)

    def ask(self, server, request):
        began = now()
        try:
            self.note(server.name, began, request, outcome(request.method, post(server.http, request.method, request.params)))
        except BROKEN as error:
            self.note(server.name, began, request, dict(out="broken", why=repr(error)))
            time.sleep(0.5)

    def ask_command(self, name, ip, r, fresh):
        """Runs one command. A quarter also write evidence, which is then verified."""
        request = self.draw(r, "cli")
        if not (command := command_line(request)):
            return
        state, evidence, began = self.net.path(name), self.net.path(name + ".evidence"), now()
        flags = ["--evidence", evidence] if r.random() < 0.25 else []
        self.note(name, began, request, exit_outcome(request.method, self.net.run(*command, "--json", "--state", state, *flags, ip=ip)))
        if os.path.exists(evidence):
            began, subject = now(), [*command[1:3], "--tx", command[3]] if command[0] == "trace" else []
            self.note("verify", began, request, exit_outcome(request.method, self.net.run("verify", "--json", *subject, evidence, ip=ip)))
            os.remove(evidence)
        self.net.note_bans(name, state)
        if fresh:
            shutil.rmtree(state, ignore_errors=True)
