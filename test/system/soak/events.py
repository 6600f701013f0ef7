"""Follows new events by subscription and by filter, as docs/events.md says to, and records each that comes.

A `session` lasts as long as a socket or a filter. An event is its block, its index there, and a digest."""
import contextlib, hashlib, json, time

import websocket

from network import BROKEN, archive, post

TRANSFER = "0xddf252ad1be2c89b69c2b068fc378daa952ba7f163c4a11628f55a4df523b3ef"


def of_log(log):
    return [int(log["blockNumber"], 16), int(log["logIndex"], 16), hashlib.sha256(json.dumps(log, sort_keys=True).encode()).hexdigest()[:12]]


def of_hash(n, block_hash):
    return [n, 0, block_hash]


class Follower:
    """Follows the logs of a filter at one server, or with no filter, its blocks."""

    def __init__(self, net, clients, over, server, how, query=None):
        self.net, self.clients, self.over, self.server, self.how, self.query = net, clients, over, server, how, query
        self.name, self.last = f"{server.name} {how} {'blocks' if query is None else '+'.join(query)}", None

    def call(self, method, *params):
        return json.loads(post(self.server.http, method, params))

    def newest(self):
        return int(self.call("eth_blockNumber")["result"], 16)

    def note(self, event, **fields):
        self.net.note(event, stream=self.name, who=self.server.name, **fields)

    def follow(self):
        while not self.over.is_set():
            with contextlib.suppress(*BROKEN, websocket.WebSocketException):
                getattr(self, self.how)()
            time.sleep(1)

    def subscribe(self):
        """After a break it goes on from the last block that it has had logs of."""
        with contextlib.closing(websocket.create_connection("ws://" + self.server.http, timeout=200, suppress_origin=True)) as socket:
            params = ["newHeads"] if self.query is None else ["logs", self.query | ({"fromBlock": hex(self.last)} if self.last else {})]
            socket.send(json.dumps({"jsonrpc": "2.0", "id": 1, "method": "eth_subscribe", "params": params}))
            json.loads(socket.recv())["result"]
            self.note("session", first_by=self.last or len(self.clients.blocks) + 10)
            socket.settimeout(2)
            while not self.over.is_set():
                with contextlib.suppress(websocket.WebSocketTimeoutException):
                    result = json.loads(socket.recv())["params"]["result"]
                    event = of_hash(int(result["number"], 16), result["hash"]) if self.query is None else of_log(result)
                    self.last = None if self.query is None else event[0]
                    self.note("events", events=[event])

    def listen(self):
        """JavaScript's one subscription serves for the whole run, and its messages are in its log."""
        self.call("eth_subscribe", "logs", self.query)["result"]
        self.note("session", first_by=len(self.clients.blocks) + 10)
        with open(self.server.log) as log:
            text = ""
            while not self.over.wait(1):
                *lines, text = (text + log.read()).split("\n")
                if logs := [json.loads(line)["data"]["result"] for line in lines if '"eth_subscription"' in line]:
                    self.note("events", events=list(map(of_log, logs)))

    def poll(self):
        """One ID serves for the whole run."""
        made = (self.call("eth_newBlockFilter") if self.query is None else self.call("eth_newFilter", self.query))["result"]
        self.note("session", first_by=len(self.clients.blocks) + 10)
        while not self.over.wait(2):
            with contextlib.suppress(*BROKEN):
                reply = self.call("eth_getFilterChanges", made)
                if "error" in reply:
                    self.note("poll refused", error=reply["error"])
                elif changes := reply["result"]:
                    self.note("events", events=[of_hash(None, h) if self.query is None else of_log(h) for h in changes])

    def note_truth(self, first, last):
        if self.query is None:
            events = [of_hash(n, self.clients.blocks[n]["hash"]) for n in range(first, last + 1)]
        else:
            events = [of_log(log) for n in range(first, last + 1, 100) for log in archive("eth_getLogs", self.query | {"fromBlock": hex(n), "toBlock": hex(min(last, n + 99))})]
        self.note("true events", events=events)


def followers(net, clients, over):
    tokens = [address for address, _ in clients.emitters.most_common(12)]
    rare, busy = {"address": tokens[len(tokens) // 2:]}, {"topics": [TRANSFER], "address": tokens[:2]}
    kinds = [("subscribe", None), ("subscribe", busy), ("subscribe", rare), ("poll", None), ("poll", rare)]
    return [Follower(net, clients, over, server, *kind) for server in net.of("gateway") for kind in kinds] + [Follower(net, clients, over, js, how, rare) for js in net.of("js") for how in ("poll", "listen")]
