"""For scripts that act as operators do. It runs $TRACEWELL as separate processes, in namespaces of its own."""
import glob, json, os, random, re, shutil, signal, subprocess, sys, tempfile, time, traceback, urllib.error, urllib.request  # noqa: F401
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
TW = os.environ.get("TRACEWELL", "")
CONTROL = os.environ.get("CONTROL") == "1"
SMALL = ["--state-scale", "0.02", "--block-scale", "0.2"]  # only to make the runs short
T0 = time.time()
procs, mounts, undo = {}, [], []


class Setup(Exception):
    """The script's own set-up failed."""


def say(*a):
    print("[%5.1fs]" % (time.time() - T0), *a, flush=True)


def main(body):
    """Runs body, which returns (the bug showed, a verdict), in a new namespace and folder."""
    if not os.access(TW, os.X_OK):
        print("SET-UP FAILED: set TRACEWELL to the program's absolute path")
        sys.exit(2)
    if os.environ.get("IN_NAMESPACE") != "1":
        os.environ["IN_NAMESPACE"] = "1"
        os.execvp("unshare", ["unshare", "-nm", sys.executable, "-B"] + sys.argv)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    folder = tempfile.mkdtemp(prefix="tracewell-")
    os.chdir(folder)
    os.environ["HOME"] = os.environ["XDG_CACHE_HOME"] = folder
    code, verdict = 2, "SET-UP FAILED"
    try:
        sh("ip link set lo up")
        bug, text = body()
        code, verdict = (1, "BUG: " + text) if bug else (0, "NO BUG: " + text)
    except Exception as e:
        traceback.print_exc()
        verdict = "SET-UP FAILED: %s" % e
    finally:
        for f in undo:
            f()
        kill(*list(procs))
        os.chdir("/")
        for m in reversed(mounts):
            subprocess.run(["umount", "-l", m], stderr=subprocess.DEVNULL)
        if os.environ.get("KEEP") == "1":
            say("kept", folder)
        else:
            shutil.rmtree(folder, ignore_errors=True)
    print(verdict, flush=True)
    sys.exit(code)


def sh(command):
    return subprocess.run(command, shell=True, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


def start(name, *args, program=None):
    with open(name + ".log", "ab") as out:
        procs[name] = subprocess.Popen([program or TW] + [str(a) for a in args], stdout=out, stderr=out, stdin=subprocess.DEVNULL)
    return procs[name]


def stop(*names, sig=signal.SIGTERM):
    ps = [procs.pop(n) for n in names if n in procs]
    for p in ps:
        if p.poll() is None:
            p.send_signal(sig)
    for p in ps:
        try:
            p.wait(30)
        except subprocess.TimeoutExpired:
            p.kill()
            p.wait()


def kill(*names):
    stop(*names, sig=signal.SIGKILL)


def log(name, lines=5):
    return "\n".join("    | " + l[:330] for l in open(name + ".log", errors="replace").read().splitlines()[-lines:])


def wait(what, test, seconds=90, must=True):
    end = time.time() + seconds
    while time.time() < end:
        got = test()
        if got:
            return got
        time.sleep(0.2)
    if must:
        raise Setup("timed out waiting for " + what)


opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def get(url, timeout=5):
    try:
        with opener.open("http://" + url, timeout=timeout) as r:
            return r.status, r.read().decode(errors="replace").strip()
    except urllib.error.HTTPError as e:
        return e.code, e.read().decode(errors="replace").strip()
    except Exception as e:
        return 0, repr(e)


def metric(addr, name):
    for line in get(addr + "/metrics")[1].splitlines():
        if line.startswith(name + " "):
            return float(line.split()[-1])


def call(method, *params, port=8546):
    body = json.dumps({"jsonrpc": "2.0", "id": 1, "method": method, "params": list(params)}).encode()
    with opener.open(urllib.request.Request("http://127.0.0.1:%d" % port, body, {"Content-Type": "application/json"}), timeout=300) as r:
        return json.load(r)


def rpc(method, *params, port=8546):
    reply = call(method, *params, port=port)
    if "error" in reply:
        raise Setup("%s: %s" % (method, reply["error"]))
    return reply["result"]


def tip():
    return int(rpc("eth_blockNumber"), 16)


def send(value=1):
    """Mines one transfer, and returns its hash."""
    a = rpc("eth_accounts")
    return rpc("eth_sendTransaction", {"from": a[0], "to": a[1], "value": hex(value)})


def ip(i):
    return "127.0.0.%d" % i


def network(peers, bits=4):
    """Returns the node's flags for the root file."""
    return ["--shard-bits", bits, "--hosts", "address", "--bootstrap", ",".join(ip(i) + ":7847" for i in peers)]


def node(*flags, root="root.json", blocks=40, interval="0", scale=SMALL, program=None, must=True, name="node"):
    """Starts the archive node, and returns whether it printed its URL."""
    seen = os.path.getsize(name + ".log") if os.path.exists(name + ".log") else 0
    p = start(name, "larchain", "node", "--blocks", blocks, "--block-interval", interval, "--root-out", root, *scale, *flags, program=program)
    up = lambda: any(l.startswith(b"http://") for l in open(name + ".log", "rb").read()[seen:].splitlines())
    wait("the node", lambda: up() or p.poll() is not None, 120)
    if must and not up():
        raise Setup("the node did not start:\n" + log(name))
    return up()


def peer(i, *flags, data=None, root="root.json", program=None):
    if not program:
        flags += ("--no-port-mapping",)  # the previous release has no port mapping, nor this flag
    return start("peer%d" % i, "peer", "--root", root, "--data", data or "peer%d" % i, "--listen", ip(i) + ":7847",
                 "--http", ip(i) + ":7848", *flags, program=program)


def names(peers):
    return ["peer%d" % i for i in peers]


def health(i):
    return get(ip(i) + ":7848/health")[1]


def status(i):
    code, text = get(ip(i) + ":7848/status")
    return json.loads(text) if code == 200 else {}


def ready(peers, seconds=90, must=True):
    return wait("peers to serve", lambda: all(get(ip(i) + ":7848/ready")[0] == 200 for i in peers), seconds, must)


def bridge(*flags, name="bridge", data=None, root="root.json", source="http://127.0.0.1:8546", program=None):
    if not program:
        flags += ("--http", "127.0.0.1:7849")
    return start(name, "bridge", "--root", root, "--data", data or name, "--source", source, *flags, program=program)


def progress(data="bridge"):
    try:
        return json.load(open(data + "/progress.json"))
    except FileNotFoundError:
        return {"final": 0, "stored": [], "settled": []}


def settled(first, last, data="bridge", seconds=150):
    wait("blocks %d to %d to be settled" % (first, last), lambda: any(a <= first and last <= b for a, b in progress(data)["settled"]), seconds)


def run(*args, timeout=300, program=None):
    r = subprocess.run([program or TW] + [str(a) for a in args], capture_output=True, text=True, timeout=timeout)
    return r.returncode, r.stdout, r.stderr.strip()


def trace(target, *flags, root="root.json", program=None):
    """Traces as a new client."""
    state = tempfile.mkdtemp(dir=".", prefix="client")
    try:
        return run("trace", "--root", root, "--state", state, "--json", *flags, target, program=program)
    finally:
        shutil.rmtree(state, ignore_errors=True)


def sweep(targets, *flags, **how):
    """Returns the targets that new clients are refused, each with the message."""
    with ThreadPoolExecutor(10) as pool:
        results = list(pool.map(lambda t: trace(t, *flags, **how), targets))
    return {t: r[2] for t, r in zip(targets, results) if r[0] != 0}


def check(*flags, root="root.json"):
    """Runs status --check, and returns its exit code and its JSON."""
    code, out, err = run("status", "--root", root, "--check", "--json", *flags)
    return code, json.loads(out) if out else err


def if_known(flag, *value):
    """Returns a flag of status, or nothing for a release that lacks it."""
    return [flag, *value] if flag in "".join(run("status", "--help")[1:]) else []


def hashes(blocks):
    """Returns the first transaction of each block that has one."""
    return [h for b in blocks for h in rpc("eth_getBlockByNumber", hex(b), False)["transactions"][:1]]


# Attesters, state and the index.

FEED = "http://127.0.0.1:8547"
ATTESTERS = [1, 2, 3, 4]
KEYLESS = ["--data", "chain", "--attesters", "attesters.txt", "--feed", "127.0.0.1:8547"]


def init_attesters(program=None):
    sh("for i in 1 2 3 4; do %s attester init --data attesters/attester-$i; done >attesters.txt" % (program or TW))


def attester(i, *flags, program=None, source=FEED, scale=SMALL):
    if not program:
        flags = ("--root", "root.json", *flags)
    return start("attester%d" % i, "attester", "run", "--data", "attesters/attester-%d" % i, "--source", source,
                 "--http", "127.0.0.1:785%d" % i, *scale[:2], *flags, program=program)


def attester_status(i):
    code, text = get("127.0.0.1:785%d/status" % i)
    return json.loads(text) if code == 200 else {}


def attester_states():
    return {i: (attester_status(i).get("state", "down"), attester_status(i).get("checked_blocks")) for i in ATTESTERS}


def signed():
    """Returns the newest block of the node's signed checkpoint, or -1."""
    try:
        with opener.open(FEED + "/feed/1/checkpoint", timeout=5) as r:
            body, size, shift = r.read(), 0, 0
    except Exception:
        return -1
    for byte in body[1:]:
        size, shift = size | (byte & 127) << shift, shift + 7
        if byte < 128:
            return size - 1


def node_answers():
    try:
        return tip() > 0
    except Exception:
        return False


def start_node(*flags, blocks=40, interval="0", scale=SMALL, root="root.json", program=None):
    """Starts the node, and waits only until it answers, or has ended."""
    p = start("node", "larchain", "node", "--blocks", blocks, "--block-interval", interval, "--root-out", root, *scale, *flags, program=program)
    wait("the node", lambda: p.poll() is not None or node_answers(), 120)
    return p.poll() is None


def indexed(last, data="bridge", seconds=150, must=True):
    return wait("the index to be placed", lambda: any(a == 0 and last <= b for a, b in progress(data).get("indexed", [])), seconds, must)


def senders(blocks, each=1):
    """Returns the senders of the first transactions of some blocks."""
    return [t["from"] for b in blocks for t in rpc("eth_getBlockByNumber", hex(b), True)["transactions"][:each]]


def balances(questions):
    """Returns the node's answer for each (address, block)."""
    return {q: rpc("eth_getBalance", q[0], hex(q[1])) for q in questions}


def devnet(*flags, folder="net", program=None, seconds=600):
    """Starts a devnet, and returns its manifest, or None if it has ended."""
    if os.path.exists(folder + "/devnet.json"):
        os.remove(folder + "/devnet.json")
    p = start("devnet", "devnet", "--dir", folder, *flags, program=program)
    wait("the devnet", lambda: os.path.exists(folder + "/devnet.json") or p.poll() is not None, seconds)
    return json.load(open(folder + "/devnet.json")) if os.path.exists(folder + "/devnet.json") else None


def port_of(url):
    return int(url.rsplit(":", 1)[1])


def whole(peers, blocks=40, bits=4, flags=(), scale=SMALL, peer_flags=("--no-mirrors",)):
    """Starts four attesters, a node with a folder, peers and a bridge. It returns the node's flags."""
    init_attesters()
    for i in ATTESTERS:
        attester(i, scale=scale)
    flags = [*KEYLESS, *network(peers, bits), *flags]
    node(*flags, blocks=blocks, scale=scale)
    for i in peers:
        peer(i, *peer_flags)
    bridge(source=FEED)
    settled(1, blocks)
    return flags


def grow(to):
    """Mines until that block is final and signed."""
    while tip() - 128 < to:
        rpc("larchain_mine", min(2000, to + 128 - tip()))
    wait("the signatures", lambda: signed() >= to, 120)


def gateway(root="root.json"):
    start("gateway", "gateway", "--root", root, "--state", "gateway", "--listen", "127.0.0.1:8545")
    wait("the gateway", lambda: get("127.0.0.1:8545/health")[0] == 200)


TINY = ["--state-scale", "0.02", "--block-scale", "0.03"]


def up(peers):
    wait("the peers", lambda: all(status(i) for i in peers))
    time.sleep(3)


def publish(*flags, name="bridge"):
    b = bridge(*flags, name=name)
    wait("the bridge", lambda: b.poll() is not None, 150)
    if b.returncode:
        raise Setup(log(name))


def backfill(to, *flags, program=None, **how):
    if bridge("--to", to, *flags, program=program, **how).wait(240):
        raise Setup("the backfill failed:\n" + log(how.get("name", "bridge")))


def retire(i, *flags):
    return start("retire%d" % i, "retire", "--data", "peer%d" % i, *flags)


def said(i):
    return "\n".join("    | " + l[:600] for l in open("retire%d.log" % i).read().splitlines() if "Shards handed" not in l)


def ended(p, seconds):
    return bool(wait("", lambda: p.poll() is not None, seconds, must=False))


def size(folder):
    total = 0
    for f in glob.glob(folder + "/*"):
        try:
            total += os.path.getsize(f)
        except OSError:
            pass
    return total
