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
