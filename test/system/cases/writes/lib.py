"""Shared by the scripts in this folder. It runs $TRACEWELL as separate processes, in namespaces of its own."""
import json, os, resource, shutil, signal, subprocess, sys, tempfile, time, traceback, urllib.error, urllib.request

sys.dont_write_bytecode = True
OLD = os.environ.get("TRACEWELL_OLD", "")
TW = os.environ.get("TRACEWELL", "")
CONTROL = os.environ.get("CONTROL") == "1"
T0 = time.time()
procs, mounts = {}, []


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
        os.execvp("unshare", ["unshare", "-nm", sys.executable] + sys.argv)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    folder = tempfile.mkdtemp(prefix="tracewell-")
    os.chdir(folder)
    code, verdict = 2, "SET-UP FAILED"
    try:
        subprocess.run("ip link set lo up".split(), check=True)
        bug, text = body()
        code, verdict = (1, "BUG: " + text) if bug else (0, "NO BUG: " + text)
    except Exception as e:
        traceback.print_exc()
        verdict = "SET-UP FAILED: %s" % e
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


def start(name, *args, nofile=None):
    limit = nofile and (lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (nofile, nofile)))
    with open(name + ".log", "ab") as log:
        procs[name] = subprocess.Popen([TW] + [str(a) for a in args], stdout=log, stderr=log, stdin=subprocess.DEVNULL, preexec_fn=limit)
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


def get(url, timeout=3):
    try:
        with opener.open("http://" + url, timeout=timeout) as r:
            return r.status, r.read().decode().strip()
    except urllib.error.HTTPError as e:
        return e.code, e.read().decode().strip()
    except Exception as e:
        return 0, repr(e)


def ip(i):
    return "127.0.0.%d" % i


def node(blocks, peers, *flags, bits=6, interval="0"):
    start("node", "larchain", "node", "--blocks", blocks, "--block-interval", interval, "--root-out", "root.json",
          *(["--shard-bits", bits] if bits else []), "--hosts", "address", "--bootstrap", ",".join(ip(i) + ":7847" for i in peers), *flags)
    wait("the node", lambda: os.path.exists("root.json") and get("127.0.0.1:8546/feed/1/headers/0/0")[0], 180)


def peer(i, *flags, data=None, nofile=None):
    return start("peer%d" % i, "peer", "--root", "root.json", "--data", data or "peer%d" % i, "--listen", ip(i) + ":7847",
                 "--http", ip(i) + ":7848", "--no-port-mapping", *flags, nofile=nofile)


def names(peers):
    return ["peer%d" % i for i in peers]


def status(i):
    code, text = get(ip(i) + ":7848/status")
    return json.loads(text) if code == 200 else {}


def ready(peers, seconds=90, must=True):
    return wait("peers to serve", lambda: all(get(ip(i) + ":7848/ready")[0] == 200 for i in peers), seconds, must)


def bridge(*flags, name="bridge", source="http://127.0.0.1:8546", port=7849):
    return start(name, "bridge", "--root", "root.json", "--data", name, "--source", source, "--http", "127.0.0.1:%d" % port, *flags)


def publish(first, last, seconds=180, **how):
    """Runs a bridge over a range, to its exit with 0."""
    b = bridge("--from", first, "--to", last, **how)
    name = how.get("name", "bridge")
    wait("the bridge", lambda: b.poll() is not None, seconds)
    if procs.pop(name).returncode != 0:
        raise Setup("the bridge failed:\n" + log(name))


def run(*args, timeout=300):
    r = subprocess.run([TW] + [str(a) for a in args], capture_output=True, text=True, timeout=timeout)
    return r.returncode, r.stdout, r.stderr.strip()


def retire(i, seconds=150):
    """Returns whether retire exited with 0."""
    p = start("retire", "retire", "--data", "peer%d" % i)
    wait("", lambda: p.poll() is not None, seconds, must=False)
    say("retire -> exit", p.poll(), log("retire", 1))
    if p.poll() == 0:
        procs["peer%d" % i].wait(30)
    return p.poll() == 0
