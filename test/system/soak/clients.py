"""Draws requests, sends them through each interface, and records the answers beside the archive's."""
import collections, hashlib, json, os, re, shutil, time

from network import ARCHIVE, BROKEN, archive, now, post

TRACERS = ["callTracer"] * 6 + ["prestateTracer", "4byteTracer", "flatCallTracer"]
RESULT = b'{"jsonrpc":"2.0","id":1,"result":'
Request = collections.namedtuple("Request", "block method params")


def answered(text):
    """Digests of the bytes, and of the value alone, which is all that JavaScript keeps."""
    digest = lambda b: hashlib.sha256(b).hexdigest()[:20]
    return dict(out="ok", bytes=digest(text), value=digest(json.dumps(json.loads(text), sort_keys=True).encode()), start=text[:70].decode(errors="replace"))


def failed_call(data):
    return answered(json.dumps("failed " + (data or "0x")).encode())


def outcome(body):
    if body.startswith(RESULT + b'{"more"'):  # Pages of a history may end at different blocks, and a function's name is a guess.
        page = json.loads(body)["result"]
        return dict(answered(body.rstrip()[len(RESULT):-1]), more=page["more"], page=[[tx["block"], answered(json.dumps(tx | {"function": None}).encode())["value"]] for tx in page["transactions"]])
    if body.startswith(RESULT):
        return answered(body.rstrip()[len(RESULT):-1])
    error = json.loads(body)["error"]
    if error["code"] in (3, -32000):
        return dict(failed_call(error.get("data")), why=error["message"][:200])
    return dict(out=error["data"]["reason"] if error["code"] == -32002 else f"error {error['code']}", why=error["message"][:400])


def exit_outcome(done):
    why = done.stderr.decode()
    if done.returncode == 0:
        return answered(done.stdout.rstrip())
    if done.returncode == 1 and not done.stdout:
        data = re.search(r"with the data (\w+)$", why, re.M)
        return dict(failed_call(data and data[1]), why=why[:200])
    reason = re.search(r"refused: (\w+)", why)
    return dict(out=reason[1] if reason and done.returncode == 3 and not done.stdout else f"exit {done.returncode}", why=why[:400])


def command_line(request):
    """The command for a request, or None if there is none."""
    block, method, params = request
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
        self.emitters, self.refused = collections.Counter(), collections.deque()
        self.confirmed = {"stored": set(), "indexed": set()}

    def follow(self):
        """Learns the blocks that have become final, with their calls and the keys that they touch."""
        for n in range(len(self.blocks) + 1, int(archive("eth_blockNumber"), 16) - self.net.depth + 1):
            block = archive("eth_getBlockByNumber", hex(n), True)
            states = [t["result"] for t in archive("debug_traceBlockByNumber", hex(n), {"tracer": "prestateTracer", "tracerConfig": {"disableCode": True}})]
            logs = archive("eth_getLogs", {"blockHash": block["hash"]})
            self.emitters.update(log["address"] for log in logs)
            self.blocks[n] = dict(
                logs=[(log["address"], log["topics"]) for log in logs if log["topics"]],
                hash=block["hash"], txs=[tx["hash"] for tx in block["transactions"]],
                calls=[{k: tx[k] for k in ("from", "to", "value", "input")} for tx in block["transactions"] if tx["to"]],
                keys=[(address, *slot) for state in states for address, account in state.items() for slot in [(), *zip(account.get("storage", {}))]])
            self.net.note("final", block=n, hash=block["hash"], txs=self.blocks[n]["txs"])

    def ask_archive(self):
        while self.unchecked:
            question = self.unchecked[0]
            if question not in self.checked:
                truth = outcome(post(ARCHIVE, *json.loads(question)))
                if self.net.of("node")[0].away:  # A node that is rolled back may lack the block.
                    return
                self.net.note("truth", question=question, **truth)
                self.checked.add(question)
            self.unchecked.popleft()

    def draw(self, r):
        """A block's popularity is inverse to its rank. Three tenths of requests favour the newest."""
        top, early = len(self.blocks), min(500, self.net.backfill)
        rank = int(top ** r.random())
        n = top + 1 - rank if r.random() < 0.3 else rank * 7919 % early + 1 if rank < early else rank
        return r.choices([self.draw_trace, self.draw_read, self.draw_call], [5, 3, 2])[0](r, n)

    def draw_trace(self, r, n):
        block, tracer = self.blocks[n], {"tracer": r.choice(TRACERS)}
        if block["txs"] and r.random() < 0.9:
            return Request(n, "debug_traceTransaction", [r.choice(block["txs"]), tracer])
        return r.choice([Request(n, "debug_traceBlockByNumber", [hex(n), tracer]), Request(n, "debug_traceBlockByHash", [block["hash"], tracer])])

    def any(self, r, what, n=None):
        while not (found := self.blocks[n or r.randint(1, len(self.blocks))][what]):
            n = None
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

    def draw_search(self, r):
        """Logs, a page of a history, or a hash that nothing has. Half of the ranges are short."""
        last = r.randint(1, len(self.blocks))
        first = max(0, last - r.choice([r.randrange(20), r.randrange(2000)]))
        address, topics = self.any(r, "logs", r.randint(max(first, 1), last))
        if (u := r.random()) < 0.2:
            return Request(0, *r.choice([("debug_traceTransaction", ["0x" + r.randbytes(32).hex(), {"tracer": "callTracer"}]), ("eth_getTransactionReceipt", ["0x" + r.randbytes(32).hex()])]))
        if u < 0.5:
            account = r.choice([address, self.any(r, "calls")["from"], "0x" + topics[-1][-40:]])
            return Request(last, "tracewell_getHistory", [account, hex(last), {"fromBlock": hex(first)}])
        query = r.choice([{"address": address}, {"topics": [None] * (len(topics) - 1) + topics[-1:]}, {"address": address, "topics": topics[:2]}])
        if self.emitters[address] > len(self.blocks) / 30:  # A busy contract's logs are in most blocks.
            first = max(first, last - 30)
        return Request(last, "eth_getLogs", [query | {"fromBlock": hex(first), "toBlock": hex(last)}])

    def look_at_disks(self):
        """Records what the peers in a client's reach hold, and since when, for each refusal in a partition."""
        waiting = collections.defaultdict(list)
        for _ in range(len(self.refused)):
            peers, *refusal = self.refused.popleft()
            waiting[peers].append(refusal)
        for peers, refusals in waiting.items():
            shards = [f"locators-00{first[2:6]}" for _, _, (first, *_) in refusals if isinstance(first, str) and len(first) == 66]
            self.net.note("in reach", requests=[refusal[:2] for refusal in refusals], since=self.net.on_disks(peers, ["bundles", "pages", "tiles", *shards], min))

    def note(self, who, began, request, result, *reaches):
        question = json.dumps(request[1:])
        self.net.note("request", who=who, began=began, block=request.block, method=request.method, question=question, **result)
        if result["out"] == "ok":
            self.unchecked.append(question)
        elif (reaches := sum(reaches, [])) and (request.block in self.confirmed["stored"] or not request.block and result["out"] != "not_found"):
            self.refused.append((frozenset.intersection(*reaches), who, began, request.params))

    def reach(self, ip):
        """Lists the set of peers that a client can reach, if there is a partition. JavaScript has no address, and can always ask the first gateway."""
        return [self.net.in_reach(ip or self.net.of("gateway")[0].ip)] if self.net.cuts.get("partition") else []

    def ask(self, server, request):
        reach, began = self.reach(server.ip), now()
        try:
            self.note(server.name, began, request, outcome(post(server.http, request.method, request.params)), reach, self.reach(server.ip))
        except BROKEN as error:
            self.note(server.name, began, request, dict(out="broken", why=repr(error)))
            time.sleep(0.5)

    def ask_command(self, name, ip, r, fresh):
        """Runs one command. A quarter also write evidence, which is then verified."""
        request = self.draw(r)
        if not (command := command_line(request)):
            return
        state, evidence, reach, began = self.net.path(name), self.net.path(name + ".evidence"), self.reach(ip), now()
        flags = ["--evidence", evidence] if r.random() < 0.25 else []
        result = exit_outcome(self.net.run(*command, "--json", "--state", state, *flags, ip=ip))
        self.note(name, began, request, result, reach, self.reach(ip))
        if os.path.exists(evidence):
            began, tracer = now(), command[1:3] if command[0] == "trace" else []
            target = ["--tx", command[-1]] if result["out"] == "not_found" else []  # It is evidence of absence.
            self.note("verify", began, request, dict(exit_outcome(self.net.run("verify", "--json", *tracer, *target, evidence, ip=ip)), command=result["out"]))
            os.remove(evidence)
        self.net.note_bans(name, state)
        if fresh:
            shutil.rmtree(state, ignore_errors=True)
