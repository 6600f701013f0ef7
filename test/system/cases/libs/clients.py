"""For scripts that act as clients do: namespaces, a temporary folder, a devnet, a proxy in front of a gateway, and the JavaScript package in Node.

TRACEWELL names the program. Scripts that use the JavaScript package also need TRACEWELL_SRC, a checkout, and Go and Node.js to pack it;
or TRACEWELL_JS, a package that is packed already.
"""
import base64, collections, glob, http.server, json, os, queue, shutil, signal, subprocess, sys, tempfile, threading, time, traceback, urllib.request, zlib  # noqa: F401,F811

TW = os.environ.get("TRACEWELL", "tracewell")
CONTROL = os.environ.get("CONTROL") == "1"
procs = []


def verdict(code, text):
    cleanup()
    print(("OK: ", "BUG: ", "NO VERDICT: ")[code] + text, flush=True)
    os._exit(code)


def stop(p):
    if p.poll() is None:
        p.send_signal(signal.SIGCONT)
        p.terminate()
        try:
            p.wait(25)
        except subprocess.TimeoutExpired:
            p.kill()


def cleanup():
    for p in reversed(procs):
        stop(p)
    if os.environ.get("SCRIPT_TMP"):
        shutil.rmtree(os.environ["SCRIPT_TMP"], ignore_errors=True)


def install_package(tmp):
    """Packs the package in a copy of the checkout, and installs it in tmp."""
    packed = os.environ.get("TRACEWELL_JS")
    if not packed:
        copy = os.path.join(tmp, "checkout")
        shutil.copytree(os.environ["TRACEWELL_SRC"], copy, ignore=shutil.ignore_patterns(".git", "experiments", "journal", "node_modules"))
        subprocess.run(["chmod", "-R", "u+w", copy], check=True)
        subprocess.run(["npm", "pack", "--silent"], cwd=copy + "/js", check=True, stdout=subprocess.DEVNULL)
        packed = glob.glob(copy + "/js/*.tgz")[0]
    os.makedirs(tmp + "/node_modules/tracewell")
    subprocess.run(["tar", "xzf", packed, "-C", tmp + "/node_modules/tracewell", "--strip-components=1"], check=True)


def main(f, js=False, npm=()):
    """Runs f in network and mount namespaces and a temporary folder of its own."""
    try:
        if "SCRIPT_TMP" not in os.environ:
            os.environ["TRACEWELL"] = os.path.abspath(shutil.which(TW))
            os.environ["SCRIPT_TMP"] = tempfile.mkdtemp(prefix="tracewell-clients-")
            if npm:
                subprocess.run(["npm", "install", "--silent", "--no-audit", "--no-fund", "--ignore-scripts", "--prefix", os.environ["SCRIPT_TMP"], *npm], check=True)
            if js:
                install_package(os.environ["SCRIPT_TMP"])
            os.execvp("unshare", ["unshare", "-nm" if os.geteuid() == 0 else "-rnm", sys.executable, *sys.argv])
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        os.environ["TRACEWELL_PORT_MAPPING"] = "false"
        os.environ["XDG_CACHE_HOME"] = os.environ["SCRIPT_TMP"]
        os.chdir(os.environ["SCRIPT_TMP"])
        f()
    except BaseException:
        traceback.print_exc()
    verdict(2, "the set-up failed; see above")


def start(*args, log, **kw):
    kw.setdefault("stdout", open(log, "ab"))
    p = subprocess.Popen([TW, *map(str, args)], stderr=open(log, "ab"), **kw)
    procs.append(p)
    return p


def devnet(peers=8, blocks=20, interval="0", dir="net", extra=()):
    """Returns the devnet's manifest, with its process under "process"."""
    if os.path.exists(dir + "/devnet.json"):
        os.remove(dir + "/devnet.json")
    p = start("devnet", "--dir", dir, "--peers", peers, "--blocks", blocks, "--block-interval", interval, *extra, log=dir + ".log")
    end = time.time() + 240
    while not os.path.exists(dir + "/devnet.json"):
        if p.poll() is not None or time.time() > end:
            raise RuntimeError("the devnet did not start: " + open(dir + ".log").read())
        time.sleep(0.2)
    return {**json.load(open(dir + "/devnet.json")), "process": p, "dir": dir}


def gateway(net, name="gateway", extra=()):
    """Starts a gateway of its own, and returns its process and URL."""
    p = start("gateway", "--root", net["root"], "--state", name + "-state", "--listen", "127.0.0.1:0", *extra, log=name + ".log", stdout=subprocess.PIPE)
    return p, p.stdout.readline().decode().strip()


opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def post(url, body, timeout=60):
    request = urllib.request.Request(url, json.dumps(body).encode(), {"Content-Type": "application/json"})
    return json.load(opener.open(request, timeout=timeout))


def req(method, *params, id=1):
    return {"jsonrpc": "2.0", "id": id, "method": method, "params": list(params)}


def rpc(url, method, *params):
    """The whole response."""
    return post(url, req(method, *params))


def call(url, method, *params):
    """The result, or an exception."""
    r = rpc(url, method, *params)
    if "error" in r:
        raise RuntimeError(f"{method}: {r['error']}")
    return r["result"]


def cli(net, command, *args, **kw):
    return subprocess.run([TW, command, "--root", net["root"], "--state", "cli-state", *map(str, args)], capture_output=True, text=True, **kw)


def settle(net):
    """Waits until the peers have every final block and its index."""
    final = int(call(net["archive_rpc"], "eth_getBlockByNumber", "finalized", False)["number"], 16)
    end = time.time() + 200
    while True:
        p = json.load(open(net["dir"] + "/bridge/progress.json"))
        if all(p.get(k) and p[k][0][1] >= final for k in ("stored", "indexed")):
            return final
        if time.time() > end:
            raise RuntimeError(f"the bridge did not settle: {p}")
        time.sleep(0.5)


def deployer(runtime):
    """Creation code for some runtime code, both in hex."""
    return "0x61%04x80600a5f395ff3" % (len(runtime) // 2) + runtime


class Proxy:
    """A gateway on loopback. answer(request) gives a response as a dict, or as (headers, bytes)."""

    def __init__(self, answer):
        self.answer, self.asked = answer, []
        proxy = self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"
            disable_nagle_algorithm = True

            def do_POST(self):
                request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
                proxy.asked.append(request)
                reply = proxy.answer(request)
                headers, body = ({}, json.dumps(reply).encode()) if isinstance(reply, dict) else reply
                try:
                    self.send_response(200)
                    for k, v in {"Content-Type": "application/json", "Content-Length": len(body), **headers}.items():
                        self.send_header(k, str(v))
                    self.end_headers()
                    self.wfile.write(body)
                except OSError:
                    pass

            def log_message(self, *_):
                pass

        class Server(http.server.ThreadingHTTPServer):
            request_queue_size = 256

            def handle_error(self, *_):
                pass

        self.server = Server(("127.0.0.1", 0), Handler)
        threading.Thread(target=self.server.serve_forever, daemon=True).start()
        self.url = f"http://127.0.0.1:{self.server.server_address[1]}"


DRIVER = """
import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { createProvider } from "tracewell";
const o = JSON.parse(process.argv[2]), say = (x) => console.log(JSON.stringify(x));
const failure = (e) => ({ code: e.code, message: e.message.slice(0, 2000), data: e.data });
const provider = await createProvider({ ...o, root: readFileSync(o.root), evidence: o.evidence && readFileSync(o.evidence) })
  .catch((e) => (say({ error: failure(e) }), process.exit()));
const dropped = [];
provider.on("message", (m) => dropped.push(m.data));
say({ subject: provider.subject });
for await (const line of createInterface(process.stdin)) {
  const began = performance.now();
  const replies = await Promise.all(JSON.parse(line).map((r) => provider.request(r).then((result) => ({ result }), (e) => ({ error: failure(e) }))
    .then((reply) => ({ ...reply, seconds: (performance.now() - began) / 1000 }))));
  await new Promise((done) => setTimeout(done, 20));
  say({ replies, dropped });
}
"""


class JS:
    """A provider of the JavaScript package, in a Node process of its own."""

    def __init__(self, root, **options):
        open("driver.mjs", "w").write(DRIVER)
        self.process = subprocess.Popen(["node", "driver.mjs", json.dumps({"root": root, **options})], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        procs.append(self.process)
        self.started, self.dropped = json.loads(self.process.stdout.readline()), []

    def together(self, requests):
        print(json.dumps(requests), file=self.process.stdin, flush=True)
        line = self.process.stdout.readline()
        if not line:
            return [{"error": {"message": f"Node ended with {self.process.wait()}"}, "seconds": 0, "ended": True} for _ in requests]
        got = json.loads(line)
        self.dropped = got["dropped"]
        return got["replies"]

    def request(self, method, *params):
        return self.together([{"method": method, "params": params}])[0]

    def close(self):
        stop(self.process)


def reason(reply):
    data = reply.get("error", {}).get("data")
    return data.get("reason") if isinstance(data, dict) else None


def brief(reply, n=260):
    took = f" ({reply['seconds']:.1f} s)" if "seconds" in reply else ""
    return (reply["error"]["message"] if "error" in reply else json.dumps(reply["result"]))[:n] + took


def repeat(n, body):
    """Code, in hex, that runs body n times."""
    return "0x62%06x5b" % n + body + "60019003806004" + "57"


def mine(net, *inputs, gas=30_000_000, to=None):
    """Mines one block with a transaction for each input; returns the block's number and the hashes."""
    A = net["archive_rpc"]
    sender = call(A, "eth_accounts")[0]
    hashes = call(A, "larchain_sendBlock", [{"from": sender, "input": i, "gas": hex(gas), **({"to": to} if to else {})} for i in inputs])
    return int(call(A, "eth_getTransactionByHash", hashes[0])["blockNumber"], 16), hashes


def line(rate, queue=200):  # noqa: F401,F811
    """Limits the UDP that comes to clients (127.0.0.1; peers have other addresses). None lifts the limit."""
    def tc(text, check=True):
        return subprocess.run(["tc", *text.split()], check=check, stderr=None if check else subprocess.DEVNULL).returncode
    if rate is None:
        tc("qdisc del dev lo root", False)
    elif tc(f"class change dev lo parent 1: classid 1:3 htb rate {rate} quantum 1500", False):
        subprocess.run("ip link set lo gso_max_segs 1".split(), check=True)  # so that the queue sees single datagrams
        tc("qdisc add dev lo root handle 1: htb")
        tc(f"class add dev lo parent 1: classid 1:3 htb rate {rate} quantum 1500")
        tc(f"qdisc add dev lo parent 1:3 bfifo limit {queue * 1500}")
        tc("filter add dev lo parent 1: protocol ip u32 match ip dst 127.0.0.1/32 match ip protocol 17 0xff flowid 1:3")


OPS = dict(STOP=0, ADD=1, MUL=2, SUB=3, LT=0x10, GT=0x11, EQ=0x14, ISZERO=0x15, SHR=0x1c, KECCAK=0x20, ADDRESS=0x30, BALANCE=0x31, CALLER=0x33, CALLVALUE=0x34,
           CALLDATALOAD=0x35, CALLDATASIZE=0x36, CALLDATACOPY=0x37, CODECOPY=0x39, EXTCODESIZE=0x3b, EXTCODECOPY=0x3c, EXTCODEHASH=0x3f, TIMESTAMP=0x42, NUMBER=0x43,
           POP=0x50, MLOAD=0x51, MSTORE=0x52, SLOAD=0x54, SSTORE=0x55, JUMP=0x56, JUMPI=0x57, GAS=0x5a, TSTORE=0x5d, LOG1=0xa1, LOG4=0xa4, CREATE=0xf0, CALL=0xf1,
           RETURN=0xf3, CREATE2=0xf5, STATICCALL=0xfa, REVERT=0xfd, INVALID=0xfe,
           **{"DUP%d" % i: 0x7f + i for i in range(1, 17)}, **{"SWAP%d" % i: 0x8f + i for i in range(1, 17)})


def asm(text):
    """Assembles opcodes, numbers, "label:" and "@label"."""
    labels = {}
    for _ in range(2):
        code = b""
        for w in text.split():
            if w.endswith(":"):
                labels[w[:-1]] = len(code)
                code += b"\x5b"
            elif w.startswith("@"):
                code += b"\x61" + labels.get(w[1:], 0).to_bytes(2, "big")
            elif w in OPS:
                code += bytes([OPS[w]])
            else:
                n = int(w, 0)
                size = (n.bit_length() + 7) // 8
                code += bytes([0x5f + size]) + n.to_bytes(size, "big")
    return code


def cpu_s(pid):
    f = open(f"/proc/{pid}/stat").read().rsplit(")", 1)[1].split()
    return (int(f[11]) + int(f[12])) / os.sysconf("SC_CLK_TCK")


def crowd(callers, seconds, ask, light=None):
    """Has so many threads repeat ask(), and meanwhile times light(). Returns a count of the outcomes, and each light one's seconds and outcome."""
    end, got, times = time.time() + seconds, collections.Counter(), []

    def outcome(f):
        try:
            reply = f()
            return "answered" if "result" in reply else reason(reply) or brief(reply)
        except OSError as e:
            return str(e)

    def repeat():
        while time.time() < end:
            got.update([outcome(ask)])

    threads = [threading.Thread(target=repeat) for _ in range(callers)]
    for t in threads:
        t.start()
    while light and time.time() < end:
        began, how = time.time(), outcome(light)
        times.append((time.time() - began, how))
        time.sleep(0.3)
    for t in threads:
        t.join()
    return dict(got), times
