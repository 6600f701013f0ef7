"""Shared by the scripts in this folder: a namespace, a temporary folder, a devnet, and JSON-RPC."""
import json, os, shutil, signal, subprocess, sys, tempfile, time, traceback, urllib.request

TW = os.environ.get("TRACEWELL", "tracewell")
CONTROL = os.environ.get("CONTROL") == "1"
procs = []


def verdict(code, text):
    cleanup()
    print(("BUG: ", "OK: ", "SET-UP FAILED: ")[(1, 0, 2).index(code)] + text, flush=True)
    os._exit(code)


def cleanup():
    for p in reversed(procs):
        if p.poll() is None:
            p.send_signal(signal.SIGCONT)
            p.terminate()
            try:
                p.wait(10)
            except subprocess.TimeoutExpired:
                p.kill()
    if "tmp" in globals():
        shutil.rmtree(tmp, ignore_errors=True)


def main(f):
    """Runs f in a network namespace and a temporary folder of its own."""
    global tmp, TW
    if os.environ.get("IN_NAMESPACE") != "1":
        flags = "-nm" if os.geteuid() == 0 else "-rnm"
        os.execvpe("unshare", ["unshare", flags, sys.executable, *sys.argv], {**os.environ, "IN_NAMESPACE": "1"})
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        TW = os.path.abspath(shutil.which(TW))
        os.environ["TRACEWELL_PORT_MAPPING"] = "false"
        tmp = tempfile.mkdtemp(prefix="tracewell-callers-")
        os.chdir(tmp)
        f()
    except BaseException:
        traceback.print_exc()
        verdict(2, "see above")


def start(*args, log, **kw):
    kw.setdefault("stdout", open(log, "ab"))
    p = subprocess.Popen([TW, *map(str, args)], stderr=open(log, "ab"), **kw)
    procs.append(p)
    return p


def devnet(peers=8, blocks=20, interval="0", extra=()):
    p = start("devnet", "--dir", "net", "--peers", peers, "--blocks", blocks, "--block-interval", interval, *extra, log="devnet.log")
    end = time.time() + 180
    while not os.path.exists("net/devnet.json"):
        if p.poll() is not None or time.time() > end:
            raise RuntimeError("the devnet did not start: " + open("devnet.log").read())
        time.sleep(0.2)
    return json.load(open("net/devnet.json"))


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


def cli(net, command, *args, state="cli-state", **kw):
    flags = ["--root", net["root"]] + (["--state", state] if command == "trace" else [])
    return subprocess.run([TW, command, *flags, *map(str, args)], capture_output=True, text=True, **kw)


def finalize(net, txs):
    """Mines 128 blocks, and waits until the peers serve the transactions."""
    call(net["archive_rpc"], "larchain_mine", 128)
    end = time.time() + 150
    for tx in txs:
        while cli(net, "trace", "--timeout", "30s", "--tracer", "noopTracer", tx, state="probe-state").returncode != 0:
            if time.time() > end:
                raise RuntimeError("the transaction was not stored")
            time.sleep(1)


def deployer(runtime):
    """Creation code for some runtime code, both in hex."""
    return "0x61%04x80600a5f395ff3" % (len(runtime) // 2) + runtime


def settle():
    """Waits until the bridge has stored every final block."""
    end = time.time() + 200
    while (p := json.load(open("net/bridge/progress.json")))["settled"] != [[1, p["final"]]]:
        if time.time() > end:
            raise RuntimeError("the bridge did not settle")
        time.sleep(1)


def downlink(rate, latency="100ms"):
    """Limits the UDP that goes to clients, whose address is 127.0.0.1. Peers have other addresses."""
    subprocess.run("tc qdisc del dev lo root".split(), stderr=subprocess.DEVNULL)
    for command in ("qdisc add dev lo root handle 1: htb", "class add dev lo parent 1: classid 1:2 htb rate 1gbit quantum 60000",
                    f"qdisc add dev lo parent 1:2 handle 2: tbf rate {rate} burst 70kb latency {latency}",
                    "filter add dev lo parent 1: protocol ip u32 match ip dst 127.0.0.1/32 match ip protocol 17 0xff flowid 1:2"):
        subprocess.run(["tc", *command.split()], check=True)


def downloaded():
    """The bytes that have passed the limit of downlink."""
    return next(q["bytes"] for q in json.loads(subprocess.check_output("tc -s -j qdisc show dev lo".split())) if q["kind"] == "tbf")
