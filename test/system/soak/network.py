"""A network of real processes with a public network's defaults, and its record."""
import contextlib, glob, http.client, json, os, signal, socket, subprocess, sys, threading, time, traceback

PROGRAM, GOSERVER = os.environ["TRACEWELL"], os.environ["GOSERVER"]
ARCHIVE, FEED = "127.0.0.1:8546", "127.0.0.1:8547"
ANCHORS = 3  # bootstrap peers that keep their keys and addresses through every fault
BOOTSTRAP, STATE_SCALE, BLOCK_SCALE = 6, 0.2, 0.3
BROKEN = (OSError, ValueError, KeyError, http.client.HTTPException)
HERE, START = os.path.dirname(os.path.abspath(__file__)), time.time()


def now():
    return round(time.time() - START, 3)


def sh(command, stdin=None):
    subprocess.run(command, shell=True, check=True, input=stdin, text=True)


def wait(test, seconds, what):
    end = time.time() + seconds
    while time.time() < end:
        with contextlib.suppress(*BROKEN):
            if value := test():
                return value
        time.sleep(0.2)
    raise TimeoutError("gave up waiting for " + what)


def fetch(addr, path, body=None, timeout=5):
    with contextlib.closing(http.client.HTTPConnection(addr, timeout=timeout)) as connection:
        connection.request("POST" if body else "GET", path, body, {"Content-Type": "application/json"})
        return connection.getresponse().read()


def post(addr, method, params):
    return fetch(addr, "/", json.dumps({"jsonrpc": "2.0", "id": 1, "method": method, "params": params}), 200)


def archive(method, *params):
    return json.loads(post(ARCHIVE, method, params))["result"]


def peer_ip(i):
    return f"127.10.{i + 1}.1"


class Process:
    def __init__(self, net, role, index, command, ip=None, port=None, uid=None, kind="honest"):
        self.net, self.role, self.name, self.command, self.ip, self.uid, self.kind = net, role, f"{role}{index}", command, ip, uid, kind
        self.http, self.dir, self.log = f"127.0.0.1:{port}", net.path(self.name), net.path(self.name + ".log")
        self.flags, self.child, self.id, self.away, self.code = [], None, None, role in ("peer", "anchor"), None
        net.processes.append(self)

    def argv(self):
        return [str(word) for word in self.command(self) + self.flags]

    def start(self):
        with open(self.log, "a") as log:
            print("--- started at", now(), file=log, flush=True)
            self.child = subprocess.Popen(self.argv(), stdin=subprocess.DEVNULL, stdout=log, stderr=log, user=self.uid, env=self.net.env)
        return self

    def stop(self, how=signal.SIGKILL):
        child, self.child = self.child, None
        if child:
            child.send_signal(how)
            child.wait(90)

    def status(self):
        return json.loads(fetch(self.http, "/status"))

    def await_up(self):
        if self.role in ("peer", "anchor"):
            self.id = wait(lambda: self.status()["id"], 120, self.name)
        elif self.role == "node":
            wait(lambda: archive("eth_blockNumber"), 300, self.name)
        elif self.role != "slice":  # A slice may have ended already.
            wait(lambda: post(self.http, "eth_chainId", []) is not None, 120, self.name)
        self.away = False
        self.net.note("up", who=self.name, id=self.id, kind=self.kind, ip=self.ip)

    def down(self, fault):
        self.away = True
        self.net.note("down", who=self.name, role=self.role, fault=fault)


class Network:
    depth, backfill, size, indexed = 128, 2000, 40, True  # blocks until one is final; blocks at the start; peers

    def __init__(self, folder, seed):
        os.umask(0)  # Clients run as other users, which gives each its own source address.
        os.makedirs(folder)
        self.dir, self.seed, self.processes, self.cuts, self.users, self.lock = folder, seed, [], {}, {}, threading.RLock()
        self.root, self.record = self.path("root.json"), open(self.path("record.jsonl"), "ab", buffering=0)
        self.env = dict(os.environ, TRACEWELL_ROOT=self.root, TRACEWELL_PORT_MAPPING="false", HOME=folder)
        sh("ip link set lo up && ip rule add pref 30000 lookup local && ip rule del pref 0")

    def path(self, name):
        return os.path.join(self.dir, name)

    def note(self, event, **fields):
        self.record.write(json.dumps({"event": event, "t": now(), **fields}).encode() + b"\n")

    def spawn(self, f, *args):
        def guarded():
            try:
                f(*args)
            except Exception:
                self.note("driver_error", text=traceback.format_exc())
        thread = threading.Thread(target=guarded, daemon=True)
        thread.start()
        return thread

    def of(self, *roles):
        return [p for p in self.processes if p.role in roles]

    def peers(self):
        return self.of("peer", "anchor")

    def honest_peers(self):
        return [p for p in self.peers() if p.kind == "honest" and p.child and not p.away]

    def user(self, ip):
        with self.lock:
            if ip not in self.users:
                uid = self.users[ip] = 62000 + len(self.users)
                sh(f"ip route replace local 127.0.0.0/8 dev lo src {ip} table {uid} && ip rule add pref 10 iif lo ipproto udp uidrange {uid}-{uid} lookup {uid}")
            return self.users[ip]

    def run(self, *args, ip=None, timeout=600):
        return subprocess.run([PROGRAM, *map(str, args)], capture_output=True, env=self.env, timeout=timeout, user=ip and self.user(ip))

    def start_chain(self):
        chain = ["--seed", self.seed, "--state-scale", STATE_SCALE]
        self.start_signing(chain, lambda p: [PROGRAM, "larchain", "node", "--data", p.dir, *chain, "--blocks", self.backfill, "--block-scale", BLOCK_SCALE, "--listen", ARCHIVE])

    def reorg(self, depth):
        self.note("reorg", result=archive("larchain_reorg", depth))

    def catch_up_flags(self):
        """With these, a node that is rolled back makes the lost blocks again."""
        return ["--blocks", int(archive("eth_blockNumber"), 16) - 126]

    def start_signing(self, chain, node):
        with open(self.path("attesters.txt"), "wb") as keys:
            for i in range(4):
                attester = Process(self, "attester", i, lambda p: [PROGRAM, "attester", "run", "--data", p.dir, "--source", "http://" + FEED, "--root", self.root, "--http", p.http, *chain], port=9200 + i)
                keys.write(self.run("attester", "init", "--data", attester.dir).stdout)
                attester.start()
        Process(self, "node", 0, lambda p: [
            *node(p), "--feed", FEED, "--attesters", self.path("attesters.txt"), "--root-out", self.root,
            "--bootstrap", ",".join(peer_ip(i) + ":7847" for i in range(BOOTSTRAP))], port=8546).start().await_up()
        wait(lambda: os.path.exists(self.root), 300, "the root file")
        os.chmod(self.root, 0o644)

    def add_peer(self, kind="honest"):
        program = ["peer"] if kind == "honest" else ["lab", "dishonest-peer", "--as", kind, "--accomplices", self.path("accomplices.json")]
        with self.lock:
            i = len(self.peers())
            return Process(self, "anchor" if i < ANCHORS else "peer", i, lambda p: [PROGRAM, *program, "--data", p.dir, "--listen", p.ip + ":7847", "--http", p.http],
                           peer_ip(i), 10000 + i, kind=kind).start()

    def add_bridge(self, i, first):
        return Process(self, "bridge", i, lambda p: [PROGRAM, "bridge", "--data", p.dir, "--source", "http://" + FEED, "--from", first, "--listen", p.ip + ":7850", "--http", p.http],
                       f"127.1.{i + 1}.1", 9000 + i).start()

    def add_gateway(self, i):
        ip = f"127.2.{i + 1}.1"
        return Process(self, "gateway", i, lambda p: [PROGRAM, "gateway", "--state", p.dir, "--listen", p.http], ip, 9100 + i, self.user(ip)).start()

    def add_packages(self):
        Process(self, "go", 0, lambda p: [GOSERVER, self.root, p.dir, p.http], "127.4.1.1", 9300, self.user("127.4.1.1")).start()
        script, gateways = os.path.join(HERE, "provider.mjs"), ["http://" + g.http for g in reversed(self.of("gateway"))]
        Process(self, "js", 0, lambda p: ["node", script, self.root, 9301, *gateways], port=9301).start()

    def cut(self, name, side=()):
        """Drops all UDP between those addresses and the rest. With none, it ends the cut of that name."""
        with self.lock:
            self.cuts[name] = ", ".join(side)
            rules = "".join(f"meta l4proto udp ip {a} {{ {ips} }} ip {b} != {{ {ips} }} drop\n" for ips in self.cuts.values() if ips for a, b in (("saddr", "daddr"), ("daddr", "saddr")))
            sh("nft -f -", "add table ip faults\ndelete table ip faults\ntable ip faults {\nchain in {\ntype filter hook input priority 0;\n" + rules + "}\n}\n")

    def in_reach(self, ip):
        """The honest peers that are up, and that no cut parts from an address."""
        sides = [side.split(", ") for side in list(self.cuts.values())]
        return frozenset(p for p in self.honest_peers() if all((p.ip in side) == (ip in side) for side in sides))

    def on_disks(self, peers, prefixes, summary):
        """Sums up, for each item, the times at which its copies were written."""
        found = json.loads(subprocess.check_output([sys.executable, os.path.join(HERE, "disks.py"), ",".join(prefixes), *(p.dir for p in peers)]))
        return {item: summary([round(max(t - START, 0), 1) for t in times]) for item, times in found.items()}

    def note_bans(self, who, state):
        """Records the IDs that a state folder bans, and the addresses that it holds for liars'."""
        ids, ips = set(), set()
        for path in glob.glob(state + "/*/bans-*"):
            with contextlib.suppress(FileNotFoundError), open(path, "rb") as file:
                if data := file.read():
                    assert data[0] == 4 and data[1] < 128, "expected version 4, and a count of one byte"
                    ids |= {data[2 + 16 * i:10 + 16 * i].hex() for i in range(data[1])}
                    ips |= {p.ip for p in self.peers() if socket.inet_aton(p.ip) + (7847).to_bytes(2, "big") in data[2 + 16 * data[1]:]}
        if ids or ips:
            self.note("bans", who=who, ids=sorted(ids), ips=sorted(ips))

    def save_receipts(self, bridge):
        with open(self.path("receipts.tsv"), "ab") as file:
            file.write(self.run("receipts", "--data", bridge.dir).stdout)
