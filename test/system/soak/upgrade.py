"""Upgrades a running network by the changelog's steps, while clients ask and the chain grows.

    TRACEWELL=NEW_PROGRAM unshare --net --mount-proc --pid --kill-child python3 upgrade.py FOLDER OLD_PROGRAM SEED [attesters]

With `attesters` the old network has four. Without, its node holds the keys. It exits with 1 if any check fails.
"""
import collections, json, os, random, shutil, signal, sys, threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from network import ARCHIVE, BLOCK_SCALE, BOOTSTRAP, BROKEN, NOTARIES, PROGRAM, STATE_SCALE, Network, Process, archive, now, peer_ip, post, wait

BLOCKS, PEERS, TRACER = 600, 16, {"tracer": "callTracer"}

net, has_attesters = Network(os.path.abspath(sys.argv[1]), int(sys.argv[3]), sys.argv[2]), sys.argv[4:] == ["attesters"]
first_release = b"--attesters" not in net.run("larchain", "node", "--help").stdout
chain, keys, old_root = ["--seed", net.seed, "--state-scale", STATE_SCALE], net.path("attesters.txt"), net.path("old-root.json")
r, over, failures, meanwhile = random.Random(net.seed), threading.Event(), [], collections.Counter()
truths = {}  # of each block: requests, each with the archive's answer


def expect(what, holds, detail=""):
    print(now(), "ok    " if holds else "FAILED", what, "" if holds else detail, flush=True)
    failures.extend([what] * (not holds))


def add_attester(i):
    folder = net.path(f"attesters/attester-{i}")
    return Process(net, "attester", i, lambda p: [p.program, "attester", "run", "--data", folder, "--source", "http://" + ARCHIVE, "--http", p.http, *chain], port=9200 + i).start()


def upto(state):
    """The end of the first run of blocks that the bridge counts as `stored`, `settled` or `indexed`, if that begins the chain."""
    runs = json.loads(Path(bridge.dir, "progress.json").read_text()).get(state)
    return runs[0][1] if runs and runs[0][0] <= 1 else 0


def learn(last):
    for n in range(len(truths) + 1, last + 1):
        block = archive("eth_getBlockByNumber", hex(n), False)
        targets = [("debug_traceBlockByHash", block["hash"])] + [("debug_traceTransaction", tx) for tx in block["transactions"][-1:]]
        truths[n] = [(method, [target, TRACER], archive(method, target, TRACER)) for method, target in targets]


def ask(gateway, method, params, truth):
    reply = json.loads(post(gateway.http, method, params))
    return reply["error"]["message"][:200] if "error" in reply else "right" if reply["result"] == truth else f"wrong: {method} {params}"


def keep_asking(own):
    while not over.wait(0.05):
        child, away = gateway.child, gateway.away
        try:
            outcome = ask(gateway, *own.choice(truths[own.randint(1, BLOCKS)]))
        except BROKEN as error:
            outcome = repr(error)
        if outcome.startswith(("right", "wrong")) or not (away or gateway.away or gateway.child is not child):
            meanwhile[outcome] += 1


def restart(*together):
    for p in together:
        p.down("stop")
        p.stop(signal.SIGTERM)
    for p in together:
        p.program = PROGRAM
        p.start()
    for p in together:
        if p.role != "bridge":  # The first release's has no --http.
            p.await_up()
        if p in net.peers():
            wait(lambda: p.status()["state"] == "serving", 120, p.name)


def walk(index, root, requests):
    net.env["TRACEWELL_ROOT"] = root
    new = net.add_gateway(index)
    new.await_up()
    with ThreadPoolExecutor(4) as pool:
        outcomes = collections.Counter(pool.map(lambda request: ask(new, *request), requests))
    expect(f"{len(requests)} answers for {len(truths)} blocks, with {os.path.basename(root)} and no bridge or node", outcomes.keys() == {"right"}, outcomes.most_common(5))


node = Process(net, "node", 0, lambda p: [
    p.program, "larchain", "node", "--data", p.dir, *chain, "--blocks", BLOCKS, "--block-scale", BLOCK_SCALE, "--listen", ARCHIVE,
    "--root-out", net.root, "--bootstrap", ",".join(peer_ip(i) + ":7847" for i in range(BOOTSTRAP))], port=8546)
if has_attesters:
    Path(keys).write_bytes(b"".join(net.run("attester", "init", "--data", net.path(f"attesters/attester-{i}")).stdout for i in range(1, 5)))
    node.flags = ["--attesters", keys]
    for i in range(1, 5):
        add_attester(i)
node.start().await_up()
wait(lambda: os.path.exists(net.root), 300, "the root file")
os.chmod(net.root, 0o644)
shutil.copy(net.root, old_root)
for p in [net.add_peer() for _ in range(PEERS)]:
    p.await_up()
bridge = Process(net, "bridge", 0, lambda p: [p.program, "bridge", "--data", p.dir, "--source", "http://" + ARCHIVE, "--listen", "127.1.1.1:7850"]).start()
wait(lambda: upto("settled") > BLOCKS, 600, "the old network's load")
learn(upto("settled"))
evidence = {}
for n in 1, BLOCKS, len(truths):  # The last is past the pin.
    path = net.path(f"{n}.evidence")
    done = net.run("trace", "--json", "--state", net.path("cli"), "--evidence", path, truths[n][-1][1][0], ip="127.3.1.1")
    done.check_returncode()
    evidence[path] = done.stdout
gateway = net.add_gateway(0)
gateway.await_up()
asking = net.spawn(keep_asking, random.Random(r.random()))
print(now(), "the old network has", len(truths), "blocks", flush=True)

net.program = PROGRAM
if first_release:  # Its packets differ, so all change at once.
    gateway.down("stop")
    bridge.stop(signal.SIGTERM)
    restart(*net.peers())
else:
    for p in net.peers():
        restart(p)
if has_attesters:
    for p in net.of("attester"):
        restart(p)
else:
    node.stop(signal.SIGTERM)
    moved = net.run("larchain", "move-keys", "--data", node.dir, "--to", net.path("attesters"))
    expect("the node's keys move", moved.returncode == 0, moved)
    Path(keys).write_bytes(moved.stdout)
    node.flags = ["--attesters", keys]
    for i in range(1, 5):
        add_attester(i)
for p in node, bridge, gateway:
    restart(p)
expect("the root file is the same", json.loads(Path(net.root).read_text()) == json.loads(Path(old_root).read_text()))

node.flags += ["--notary", ",".join(net.run("notary", "--data", p.dir, p.ip + ":7847").stdout.decode().strip() for p in net.of("notary"))]
restart(node)
wait(lambda: len(json.loads(Path(net.root).read_text())["notaries"]) == NOTARIES, 60, "the root file's notaries")
os.chmod(net.root, 0o644)
for p in *net.peers(), gateway:
    restart(p)
archive("larchain_setInterval", 0)  # Otherwise the bridge may be stopped between a block and its index, which `status` reports.
last = int(archive("eth_blockNumber"), 16) - 128
wait(lambda: min(upto("settled"), upto("indexed")) >= last, 600, "the index")
over.set()
asking.join()
expect(f"{meanwhile['right']} answers during the upgrade, and no refusal", meanwhile.keys() == {"right"}, meanwhile.most_common(5))

learn(last)
requests = [request for known in truths.values() for request in known]
for n in range(1, last, 10):
    params = [archive("eth_getBlockByNumber", hex(r.randint(1, last)), False)["miner"], hex(n)]
    requests.append(("eth_getBalance", params, archive("eth_getBalance", *params)))
for p in net.of("bridge", "node", "attester"):
    p.stop(signal.SIGTERM)
walk(1, old_root, requests)
walk(2, net.root, requests)
status = net.run("status", "--check", ip="127.3.99.1")
expect("status finds no problem", status.returncode == 0, status)
for p in net.processes:
    p.stop()
for root in old_root, net.root:
    verified = {path: net.run("verify", "--json", "--root", root, path) for path in evidence}
    expect("old evidence verifies offline with " + os.path.basename(root), all((done.returncode, done.stdout) == (0, evidence[path]) for path, done in verified.items()), verified)
sys.exit(bool(failures))
