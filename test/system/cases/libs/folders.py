"""For scripts that count copies in the peers' folders. It runs $TRACEWELL as separate processes, in namespaces of its own."""
import collections, glob, json, os, re, shutil, signal, subprocess, sys, tempfile, time, traceback, urllib.error, urllib.request  # noqa: F401,F811

sys.dont_write_bytecode = True
TW = os.environ.get("TRACEWELL", "")
OLD = os.environ.get("TRACEWELL_OLD", "")
CONTROL = os.environ.get("CONTROL") == "1"
T0 = time.time()
procs, mounts = {}, []


class Setup(Exception):
    """The script's own set-up failed."""


def say(*a):
    print("[%5.1fs]" % (time.time() - T0), *a, flush=True)


def main(body):
    """Runs body, which returns (the bug showed, a verdict), in new namespaces and a new folder."""
    if not os.access(TW, os.X_OK):
        print("NO VERDICT: set TRACEWELL to the program's absolute path")
        sys.exit(2)
    if os.environ.get("IN_NAMESPACE") != "1":
        os.environ["IN_NAMESPACE"] = "1"
        os.execvp("unshare", ["unshare", "-nm", sys.executable] + sys.argv)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    folder = tempfile.mkdtemp(prefix="tracewell-")
    if os.environ.get("TMPFS") == "1":  # for a machine whose disk is busy
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", folder], check=True)
        mounts.append(folder)
    os.chdir(folder)
    code, verdict = 2, "NO VERDICT"
    try:
        subprocess.run("ip link set lo up".split(), check=True)
        bug, text = body()
        code, verdict = (1, "BUG: " + text) if bug else (0, "NO BUG: " + text)
    except Exception as e:
        traceback.print_exc()
        verdict = "NO VERDICT: the set-up failed: %s" % e
    finally:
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


def wait(what, test, seconds=90, must=True, pause=0.3):
    end = time.time() + seconds
    while time.time() < end:
        got = test()
        if got:
            return got
        time.sleep(pause)
    if must:
        raise Setup("timed out waiting for " + what)


opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def get(url, timeout=3):
    try:
        with opener.open("http://" + url, timeout=timeout) as r:
            return r.status, r.read().decode(errors="replace").strip()
    except urllib.error.HTTPError as e:
        return e.code, e.read().decode(errors="replace").strip()
    except Exception as e:
        return 0, repr(e)


def rpc(method, *params, port=8546):
    body = json.dumps({"jsonrpc": "2.0", "id": 1, "method": method, "params": list(params)}).encode()
    with opener.open(urllib.request.Request("http://127.0.0.1:%d" % port, body, {"Content-Type": "application/json"}), timeout=300) as r:
        reply = json.load(r)
    if "error" in reply:
        raise Setup("%s: %s" % (method, reply["error"]))
    return reply["result"]


def ip(i):
    return "127.0.0.%d" % i


def node(blocks, bootstrap, *flags, bits=None, interval="0", program=None):
    start("node", "larchain", "node", "--blocks", blocks, "--block-interval", interval, "--root-out", "root.json",
          *(["--shard-bits", bits] if bits else []), "--hosts", "address", "--bootstrap", ",".join(ip(i) + ":7847" for i in bootstrap), *flags, program=program)
    wait("the node", lambda: os.path.exists("root.json") and get("127.0.0.1:8546/feed/1/headers/0/0")[0], 240)


def peer(i, *flags, data=None, program=None):
    return start("peer%d" % i, "peer", "--root", "root.json", "--data", data or "peer%d" % i, "--listen", ip(i) + ":7847",
                 "--http", ip(i) + ":7848", "--no-port-mapping", *flags, program=program)


def names(peers):
    return ["peer%d" % i for i in peers]


def health(i):
    return get(ip(i) + ":7848/health")[1]


def status(i):
    code, text = get(ip(i) + ":7848/status")
    return json.loads(text) if code == 200 else {}


def ready(peers, seconds=90, must=True):
    return wait("peers to serve", lambda: all(get(ip(i) + ":7848/ready")[0] == 200 for i in peers), seconds, must)


def joined(peers):
    """Waits until new peers have found each other. They are not ready until a bridge brings the history."""
    wait("peers to join", lambda: all(s.get("reachable") and s["peers"] >= len(peers) - 1 for s in map(status, peers)))


def bridge(*flags, name="bridge", program=None):
    return start(name, "bridge", "--root", "root.json", "--data", name, "--source", "http://127.0.0.1:8546", *flags, program=program)


def progress(name="bridge"):
    try:
        return json.load(open(name + "/progress.json"))
    except FileNotFoundError:
        return {"final": 0, "stored": [], "settled": []}


def publish(first, last, *flags, seconds=240, name="bridge", program=None):
    """Runs a bridge over a range, to its exit with 0: every block is then settled."""
    b = bridge("--from", first, "--to", last, *flags, name=name, program=program)
    wait("the bridge", lambda: b.poll() is not None, seconds)
    if procs.pop(name).returncode != 0:
        raise Setup("the bridge failed:\n" + log(name))


def run(*args, timeout=300):
    r = subprocess.run([TW] + [str(a) for a in args], capture_output=True, text=True, timeout=timeout)
    return r.returncode, r.stdout, r.stderr.strip()


def tip():
    return int(rpc("eth_blockNumber"), 16)


def send_block(txs):
    """Mines the transactions in one block, and returns their receipts."""
    sender = rpc("eth_accounts")[0]
    return [rpc("eth_getTransactionReceipt", h) for h in rpc("larchain_sendBlock", [dict({"from": sender}, **t) for t in txs])]


def holders(block):
    """Returns the peers whose own copy of a block replays, by the last number of their addresses."""
    code, out, err = run("status", "--root", "root.json", "--block", block, "--json")
    if code != 0:
        raise Setup("status --block: " + err)
    return sorted(int(h["addr"].split(":")[0].split(".")[3]) for h in json.loads(out)["holders"] or [])


def trace(target, timeout="10s"):
    """Returns the exit code of a new client's trace."""
    state = tempfile.mkdtemp(dir=".", prefix="client-")
    return run("trace", "--root", "root.json", "--state", state, "--timeout", timeout, target)[0]


def frames(path):
    """Yields the offset, size, block and name of each frame of a data file (docs/storage.md#formats)."""
    try:
        with open(path, "rb") as f:
            end, off = os.fstat(f.fileno()).st_size, 0
            while off + 50 <= end:
                head = os.pread(f.fileno(), 46, off)
                size = int.from_bytes(head[4:8], "big")
                if size < 50 or off + size > end:
                    return
                yield off, size, int.from_bytes(head[8:14], "big"), head[14:46]
                off += size
    except FileNotFoundError:
        return


KINDS = ("bundles", "locators", "pages", "tiles")


def items(folder):
    """Returns the (kind, block, name) of every item in a peer's data files."""
    found = set()
    for name in os.listdir(folder) if os.path.isdir(folder) else []:
        kind = name.split("-")[0]
        if kind in KINDS and name.endswith(".data"):
            found.update((kind, block, key) for _, _, block, key in frames(os.path.join(folder, name)))
    return found


def copies(folders):
    count = collections.Counter()
    for folder in folders:
        count.update(items(folder))
    return count


def histogram(count, wanted):
    """Returns, for each kind, how many of the wanted items have each number of copies."""
    h = collections.defaultdict(collections.Counter)
    for it in wanted:
        h[it[0]][count[it]] += 1
    return {kind: dict(sorted(h[kind].items())) for kind in KINDS if kind in h}


def flip(path, off):
    with open(path, "r+b") as f:
        os.pwrite(f.fileno(), bytes([os.pread(f.fileno(), 1, off)[0] ^ 1]), off)


def env(name, default):
    return type(default)(os.environ.get(name, default))


def slow_backfill(first, last, rate=env("RATE", "1mbit")):
    """Starts a bridge with a slow uplink, so that its backfill lasts."""
    for line in ("qdisc add dev lo root handle 1: htb", "class add dev lo parent 1: classid 1:1 htb rate " + rate,
                 "filter add dev lo parent 1: protocol ip u32 match ip src %s flowid 1:1" % ip(5)):
        subprocess.run(["tc"] + line.split(), check=True)
    bridge("--from", first, "--to", last, "--listen", ip(5) + ":7847", name="backfill")
    before = backfilled()
    wait("the backfill to write", lambda: backfilled() > before, 60, pause=2)


def backfilled():
    """Returns how many different items the peers' folders have, which grows while a backfill goes on."""
    return len(copies(f for f in glob.glob("peer*") if os.path.isdir(f)))


def cut(i, off=True):
    """Takes a peer's line down, or brings it back."""
    rules = "table ip cut%d {\nchain in {\ntype filter hook input priority 0;\nmeta l4proto udp ip saddr %s drop\nmeta l4proto udp ip daddr %s drop\n}\n}\n" % (i, ip(i), ip(i))
    subprocess.run(["nft", "-f", "-"], input=rules if off else "delete table ip cut%d\n" % i, text=True, check=True)


def shape(i, rate, way="src"):
    """Gives a host's uplink, or with way="dst" its downlink, a rate."""
    subprocess.run("tc qdisc add dev lo root handle 1: htb".split(), stderr=subprocess.DEVNULL)
    n = i + 1000 * (way == "dst")
    for line in ("class replace dev lo parent 1: classid 1:%d htb rate %s quantum 1500" % (n, rate), "qdisc replace dev lo parent 1:%d pfifo limit 60" % n,
                 "filter add dev lo parent 1: protocol ip prio 1 u32 match ip protocol 17 0xff match ip %s %s flowid 1:%d" % (way, ip(i), n)):
        subprocess.run(["tc"] + line.split(), check=True)


def blocks(state, name="bridge"):
    return {n for first, last in progress(name).get(state) or [] for n in range(first, last + 1)}


def bundle_copies(peers):
    """Counts each block's bundles in the peers' data files."""
    count = collections.Counter()
    for i in peers:
        count.update({block for path in glob.glob("peer%d/bundles-*.data" % i) for _, _, block, _ in frames(path)})
    return count


def spread(count, wanted):
    return dict(sorted(collections.Counter(count[n] for n in wanted).items()))


def deploy(code):
    return send_block([{"data": "0x61%04x80600a5f395ff3" % (len(code) // 2) + code}])[0]["contractAddress"]


def loop(body):
    """A contract that repeats some code until its gas is nearly gone."""
    return deploy("5b" + body + "5a61ffff105f5700")


def timed_trace(target, *flags):
    began = time.time()
    code, out, err = run("trace", "--root", "root.json", "--state", tempfile.mkdtemp(dir=".", prefix="client-"), "--tracer", "4byteTracer", *flags, target)
    return code, round(time.time() - began, 1), err[-250:] if code else ""


def most_used_contract(folder):
    """Returns the blocks that use it, its file and its frame."""
    users = collections.defaultdict(list)
    for path in glob.glob(folder + "/bundles-*.data"):
        with open(path, "rb") as f:
            for off, _, block, _ in frames(path):
                body = os.pread(f.fileno(), 16384, off + 50)
                body = body[10:] if body.startswith(b"\x80\0") else body  # it begins with the count of its contracts, and their hashes
                count, at = (body[0], 1) if body[0] < 128 else (body[0] - 128 + 128 * body[1], 2)
                for i in range(count):
                    users[body[at + 32 * i:at + 32 * i + 32]].append(block)
    pool = [(sorted(set(users[f[3]])), path, f) for path in glob.glob(folder + "/blobs-*.data") for f in frames(path)]
    return max(pool, key=lambda found: len(found[0]))


def sh(command):
    return subprocess.run(command, shell=True, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


def own_disk(folder, size):
    os.mkdir(folder)
    sh("mount -t tmpfs -o size=%s tmpfs %s" % (size, folder))
    mounts.append(os.path.abspath(folder))


def fill(folder):
    subprocess.run("cat /dev/zero >%s/filler" % folder, shell=True, stderr=subprocess.DEVNULL)


class Disk:
    """A file system in a file, whose power can be cut, and which can have a bad sector."""

    def __init__(self, name, kind="ext4", size="120M"):
        self.dir, self.image = os.path.abspath(name), os.path.abspath(name + ".img")
        os.mkdir(name)
        sh("mkfs.%s -q -b 4096 -m 0 %s %s" % (kind, self.image, size))
        self.mount()
        mounts.append(self.dir)

    def mount(self):
        sh("mount -t ext4 -o loop,noauto_da_alloc %s %s" % (self.image, self.dir))

    def umount(self):
        wait("umount", lambda: subprocess.run(["umount", self.dir], stderr=subprocess.DEVNULL).returncode == 0, 30)

    def cut_power(self):
        import fcntl, struct
        fd = os.open(self.dir, os.O_RDONLY)
        fcntl.ioctl(fd, 0x8004587D, struct.pack("I", 2))  # EXT4_IOC_SHUTDOWN, without flushing
        os.close(fd)
        self.umount()
        self.mount()


def size(folder):
    return sum(os.path.getsize(p) for p in glob.glob(folder + "/*") if os.path.isfile(p))


def brief(i):
    s = status(i)
    return {k: s[k] for k in "state bundles damaged unread set_aside unprovable_blocks over_capacity_bytes shards surplus_shards shards_dropped advice".split() if s.get(k)}


def refused(blocks):
    from concurrent.futures import ThreadPoolExecutor
    with ThreadPoolExecutor(14) as pool:
        return sum(c != 0 for c in pool.map(lambda b: trace(b, "6s"), blocks))
