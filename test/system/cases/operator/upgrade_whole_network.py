#!/usr/bin/env python3
"""Upgrades a whole loaded network from $TRACEWELL_OLD, of any release, to $TRACEWELL, by CHANGELOG.md and operating.md.

Meanwhile the chain grows, with users' transactions and reorgs, and a reader asks the gateway. At the end, with the node and
the bridge dead, every block, a transaction of each, and samples of state must be as the archive node gave them.
Exits with 0 if all held, 1 if not, and 2 if the old network could not be set up. It needs root, for a network namespace.

KEYS=node     the old node signs for itself, as the first release's always does, so that move-keys is needed
ORDER=manual  attesters and node before the peers, as in operating.md's block. The default is the changelog's: peers first
KILL=1        every old program ends by kill -9, and so do the first upgraded starts
NEWKEYS=1     afterwards the chain gets other attesters, by larchain.md's four steps, as the first release's should
BITS, PEERS, BLOCKS   6, 12 and 150
CONTROL=1     the old program is $TRACEWELL too
KEEP=1        keeps the folder
"""
import json, os, random, shutil, signal, subprocess, sys, tempfile, threading, time, traceback, urllib.error, urllib.request
from concurrent.futures import ThreadPoolExecutor

env = os.environ.get
NEW = env("TRACEWELL", "")
OLD = NEW if env("CONTROL") == "1" else env("TRACEWELL_OLD", "")
KILL = env("KILL") == "1"
BITS, BLOCKS = int(env("BITS", 6)), int(env("BLOCKS", 150))
PEERS, ATTESTERS = range(11, 11 + int(env("PEERS", 12))), range(1, 5)
GATEWAY, NODE = 8545, 8546
T0 = time.time()
procs, faults = {}, []
opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class Failed(Exception):
    pass


def say(*words):
    print("[%5.1fs]" % (time.time() - T0), *words, flush=True)


def fault(text):
    say("FAULT:", text)
    faults.append(text)


def start(name, program, *args):
    def spawn():
        with open(name + ".log", "ab") as log:
            procs[name] = subprocess.Popen([program, *map(str, args)], stdin=subprocess.DEVNULL, stdout=log, stderr=log)
    for limit in (0.05, 0.15, 0.5) if KILL and program == NEW else ():
        spawn()
        time.sleep(random.uniform(0.01, limit))
        stop(name)
    spawn()


def stop(*names, hard=KILL):
    ending = [procs[n] for n in names]
    for p in ending:
        p.send_signal(signal.SIGKILL if hard else signal.SIGTERM)
    for n, p in zip(names, ending):
        p.wait(60)
        del procs[n]


def run(program, *args):
    return subprocess.run([program, *map(str, args)], capture_output=True, text=True, timeout=300)


def must(program, *args):
    r = run(program, *args)
    if r.returncode:
        raise Failed("%s: exit %d: %s" % (" ".join(map(str, args)), r.returncode, (r.stdout + r.stderr)[-1500:]))
    return r.stdout


def wait(what, test, seconds=180):
    end = time.time() + seconds
    while not test():
        for name, p in procs.items():
            if p.poll() is not None:
                raise Failed("%s ended with %d: %s" % (name, p.returncode, open(name + ".log").read()[-600:]))
        if time.time() > end:
            raise Failed("waited %d s for %s; the bridge says %s" % (seconds, what, get("127.0.0.1:7849/health")[1]))
        time.sleep(0.2)


def get(url):
    try:
        with opener.open("http://" + url, timeout=5) as r:
            return r.status, r.read().decode()
    except urllib.error.HTTPError as e:
        return e.code, e.read().decode()
    except OSError as e:
        return 0, str(e)


def call(port, method, *params):
    """Returns the reply, which is empty if nothing listens."""
    body = json.dumps({"jsonrpc": "2.0", "id": 1, "method": method, "params": params}).encode()
    try:
        with opener.open(urllib.request.Request("http://127.0.0.1:%d" % port, body, {"Content-Type": "application/json"}), timeout=60) as r:
            return json.load(r)
    except Exception:
        return {}


def archive(method, *params):
    reply = call(NODE, method, *params)
    if "result" not in reply:
        raise Failed("the node's %s: %s" % (method, reply))
    return reply["result"]


def release(program):
    flags = must(program, "larchain", "node", "--help")
    return 4 if "--no-index" in flags else 3 if "--restored" in flags else 2 if "--attesters" in flags else 1


def attester(i, program, *flags):
    start("attester%d" % i, program, "attester", "run", "--data", "attesters/attester-%d" % i, "--source", "http://127.0.0.1:8547",
          "--state-scale", 0.02, "--http", "127.0.0.1:785%d" % i, *flags)


def node(program, keyless):
    urls = lambda: sum(line.startswith("http://") for line in open("node.log"))
    open("node.log", "a").close()
    before = urls()
    start("node", program, "larchain", "node", "--data", "chain", "--blocks", BLOCKS, "--block-interval", "1s", "--state-scale", 0.02,
          "--block-scale", 0.2, "--root-out", "root.json", "--shard-bits", BITS, "--hosts", "address",
          "--bootstrap", ",".join("127.0.0.%d:7847" % i for i in PEERS),
          *(["--attesters", "attesters.txt", "--feed", "127.0.0.1:8547"] if keyless else []))
    wait("the node's URL", lambda: urls() > before and "result" in call(NODE, "eth_blockNumber"))


def peer(i, program):
    start("peer%d" % i, program, "peer", "--root", "root.json", "--data", "peer%d" % i, "--listen", "127.0.0.%d:7847" % i,
          "--http", "127.0.0.%d:7848" % i, "--capacity", "1GB", *(["--no-port-mapping"] if release(program) > 1 else []))


def bridge(program):
    start("bridge", program, "bridge", "--root", "root.json", "--data", "bridge", "--source", "http://127.0.0.1:%d" % NODE,
          *(["--http", "127.0.0.1:7849"] if release(program) > 1 else []))


def gateway(program):
    start("gateway", program, "gateway", "--root", "root.json", "--state", "gateway", "--listen", "127.0.0.1:%d" % GATEWAY)
    wait("the gateway", lambda: call(GATEWAY, "eth_chainId"))


def reached(what):
    """Returns the end of the first run of the bridge's stored, settled or indexed blocks."""
    try:
        runs = json.load(open("bridge/progress.json")).get(what)
    except FileNotFoundError:
        return 0
    return runs[0][1] if runs and runs[0][0] <= 1 else 0


def final():
    return int(archive("eth_blockNumber"), 16) - 128


def use_chain():
    """Mines a user's transaction and a reorg, and returns that transaction."""
    accounts, sent = archive("eth_accounts"), {}
    transfer = {"from": accounts[0], "to": accounts[1], "value": hex(random.randrange(1, 10**9))}
    wait("the node to take a transaction", lambda: sent.update(call(NODE, "eth_sendTransaction", transfer)) or "result" in sent, 30)
    archive("larchain_reorg", 5)
    return sent["result"]


def block_trace(n):
    return "debug_traceBlockByNumber", hex(n), {"tracer": "callTracer"}


def keep_reading(done, seen):
    while not done.wait(0.2):
        n = random.randint(1, max(reached("stored"), 1))
        seen.append((n, time.time() - T0, call(GATEWAY, *block_trace(n))))


def new_attesters(program, *flags):
    with open("attesters.txt", "w") as keys:
        for i in ATTESTERS:
            keys.write(must(program, "attester", "init", "--data", "attesters/attester-%d" % i))
            attester(i, program, *flags)


def set_up(keyless):
    if keyless:
        new_attesters(OLD)
    node(OLD, keyless)
    for i in PEERS:
        peer(i, OLD)
    time.sleep(3)
    bridge(OLD)
    sent = use_chain()
    archive("larchain_mine", 130)
    last = final()
    wait("the old network's load", lambda: reached("settled") >= last, 400)
    gateway(OLD)
    wait("old evidence", lambda: run(OLD, "trace", "--root", "root.json", "--state", "client", "--evidence", "old.evidence", sent).returncode == 0, 30)
    say("release %d has settled %d blocks" % (release(OLD), last))
    return sent


def upgrade_peers():
    at_once = release(OLD) == 1  # its packets are of another version
    if at_once:
        stop("bridge")
    step = len(PEERS) if at_once else 3
    for first in range(0, len(PEERS), step):
        some = PEERS[first:first + step]
        stop(*("peer%d" % i for i in some))
        for i in some:
            peer(i, NEW)
        wait("upgraded peers %s" % list(some), lambda: all(get("127.0.0.%d:7848/ready" % i)[0] == 200 for i in some))
        time.sleep(3)
    if at_once:
        bridge(NEW)
        stop("gateway")
        gateway(NEW)
    say("the peers are upgraded")


def upgrade_signers(keyless):
    if keyless:
        for i in ATTESTERS:
            stop("attester%d" % i)
            attester(i, NEW, "--root", "root.json")
            wait("attester %d to sign" % i, lambda: get("127.0.0.1:785%d/health" % i)[1].startswith("signing"))
    stop("node")
    if not keyless:
        with open("attesters.txt", "w") as keys:
            keys.write(must(NEW, "larchain", "move-keys", "--data", "chain", "--to", "attesters"))
        for i in ATTESTERS:
            attester(i, NEW, "--root", "root.json")
    node(NEW, True)
    say("the attesters and the node are upgraded")


def upgrade(keyless):
    steps = [upgrade_peers, lambda: upgrade_signers(keyless)]
    sent = [use_chain()]
    for step in reversed(steps) if env("ORDER") == "manual" else steps:
        step()
        sent.append(use_chain())
        last = final() + 1
        wait("a new block to be stored between the steps", lambda: reached("stored") >= last)
    if release(OLD) > 1:
        stop("bridge", "gateway")
        bridge(NEW)
        gateway(NEW)
    archive("larchain_mine", 130)
    last = final()
    wait("blocks and index up to %d" % last, lambda: min(reached("settled"), reached("indexed")) >= last, 400)
    say("all is upgraded, and %d blocks are settled and indexed" % last)
    return last, sent


def change_attesters():
    stop("node", "bridge", "gateway", *("attester%d" % i for i in ATTESTERS), *("peer%d" % i for i in PEERS))
    os.remove("root.json")
    for folder in ["attesters", "bridge"] + ["peer%d" % i for i in PEERS]:
        shutil.rmtree(folder)
    new_attesters(NEW, "--root", "root.json")
    node(NEW, True)
    for i in PEERS:
        peer(i, NEW)
    bridge(NEW)
    last = final()
    wait("the chain to be stored again", lambda: min(reached("settled"), reached("indexed")) >= last, 400)
    gateway(NEW)
    say("the chain has other attesters")


def questions(last, sent):
    hashes, accounts = list(sent), archive("eth_accounts")
    for n in range(1, last + 1):
        yield block_trace(n)
        transactions = archive("eth_getBlockByNumber", hex(n), True)["transactions"]
        if transactions:
            t = random.choice(transactions)
            hashes.append(t["hash"])
            at = hex(random.randint(0, last))  # mostly a block that did not touch it, so the index is needed
            yield random.choice(["eth_getBalance", "eth_getTransactionCount"]), t["from"], at
            if t["to"] and n % 4 == 0:
                yield "eth_getCode", t["to"], at
                yield "eth_getStorageAt", t["to"], hex(random.randrange(4)), at
    for n in (0, BLOCKS, last - 130, last):
        yield "eth_getBalance", accounts[1], hex(n)
    for entry in archive("eth_getLogs", {"fromBlock": hex(last - 9), "toBlock": hex(last)})[:20]:
        yield "eth_call", {"to": entry["address"], "data": "0x18160ddd"}, hex(random.randint(0, last))  # totalSupply()
    for h in hashes:
        yield "debug_traceTransaction", h, {"tracer": "prestateTracer"}


def check(last, sent, seen):
    for n, _, reply in seen:
        if "result" in reply and reply["result"] != archive(*block_trace(n)):
            fault("a WRONG trace of block %d during the upgrade" % n)
    refused = [(n, round(at), reply["error"]) for n, at, reply in seen if "error" in reply]
    say("during the upgrade: %d answers, %d refusals" % (sum("result" in s[2] for s in seen), len(refused)), refused[:3])
    if refused and release(OLD) > 1:
        fault("stored blocks were refused in a rolling upgrade")
    for command in (["verify", "old.evidence"], ["trace", "--state", "client", sent[0]], ["receipts", "--data", "bridge"], ["status", "--check"]):
        try:
            must(NEW, *command, "--root", "before.json" if command[0] == "verify" else "root.json")
        except Failed as e:
            fault(str(e))
    for address in ["127.0.0.%d:7848" % i for i in PEERS] + ["127.0.0.1:%d" % p for p in (7851, 7852, 7853, 7854, 7849, GATEWAY)]:
        code, text = get(address + "/health")
        if code != 200:
            fault("%s/health: %s" % (address, text))
    asked = list(questions(last, sent))
    outcome = lambda reply: "reverted" if reply.get("error", {}).get("code") == 3 else reply.get("result")
    wanted = [outcome(call(NODE, *q)) for q in asked]
    if None in wanted:
        raise Failed("the node did not answer %s" % (asked[wanted.index(None)],))
    stop("node", "bridge", hard=True)
    with ThreadPoolExecutor(4) as pool:
        replies = list(pool.map(lambda q: call(GATEWAY, *q), asked))
    bad = [(q, reply) for q, want, reply in zip(asked, wanted, replies) if outcome(reply) != want]
    say("with no node or bridge: %d of %d answers are the archive's" % (len(asked) - len(bad), len(asked)))
    for q, reply in bad[:10]:
        fault("%s %s: %.300s" % ("WRONG" if "result" in reply else "refused", q, reply))


def trial():
    keyless = release(OLD) == 4 or release(OLD) > 1 and env("KEYS") != "node"
    first = set_up(keyless)
    shutil.copy("root.json", "before.json")
    done, seen = threading.Event(), []
    reader = threading.Thread(target=keep_reading, args=(done, seen), daemon=True)
    reader.start()
    try:
        last, sent = upgrade(keyless)
        done.set()
        reader.join()
        if open("root.json").read() != open("before.json").read():
            fault("the root file has changed")
        if env("NEWKEYS") == "1":
            change_attesters()
        check(last, [first] + sent, seen)
    except Failed as e:
        fault(str(e))


def main():
    if not (os.access(NEW, os.X_OK) and os.access(OLD, os.X_OK)):
        print("SET-UP FAILED: set TRACEWELL and TRACEWELL_OLD to the programs' absolute paths")
        return 2
    if env("IN_NAMESPACE") != "1":
        os.environ["IN_NAMESPACE"] = "1"
        os.execvp("unshare", ["unshare", "-n", sys.executable, "-B", *sys.argv])
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    folder = os.environ["HOME"] = os.environ["XDG_CACHE_HOME"] = tempfile.mkdtemp(prefix="tracewell-")
    os.chdir(folder)
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        trial()
    except Exception as e:
        traceback.print_exc()
        print("SET-UP FAILED:", e)
        return 2
    finally:
        stop(*procs, hard=True)
        if env("KEEP") == "1":
            say("kept", folder)
        else:
            shutil.rmtree(folder, ignore_errors=True)
    print("BUG: " + faults[0] if faults else "NO BUG: the upgraded network answers as the archive node")
    return 1 if faults else 0


if __name__ == "__main__":
    sys.exit(main())
