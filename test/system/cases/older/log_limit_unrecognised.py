#!/usr/bin/env python3
"""Indexers that narrow eth_getLogs by themselves cannot tell that the gateway's refusal asks for that.

It has code -32002, "resource unavailable", and words of its own. graph-node goes by code -32005 or -32000 or a few phrases, and Ponder by phrases.
Right: -32005 (execution-apis: "Limit exceeded"), or a phrase that they know. The signs below are a sample of those that they look for."""
import json, os, re, shutil, signal, subprocess, sys, tempfile, time, urllib.error, urllib.request

TW, CONTROL, T0, kids = os.path.abspath(os.environ["TRACEWELL"]), os.environ.get("CONTROL") == "1", time.time(), []
if os.environ.get("OWN_NS") != "1":  # needs root; no packet leaves these namespaces
    env = {k: v for k, v in os.environ.items() if not k.lower().endswith("_proxy")}
    os.execvpe("unshare", ["unshare", "-nm", sys.executable, os.path.abspath(sys.argv[0])], dict(env, OWN_NS="1", TRACEWELL=TW))


def say(*words):
    print("%6.1f" % (time.time() - T0), *words, flush=True)


def sh(line, on=()):
    return subprocess.run([*on, "sh", "-ec", line], check=True, stdout=subprocess.PIPE, text=True).stdout


def start(name, *args, on=()):
    log = open(name + ".log", "a")
    kids.append(subprocess.Popen([*on, TW, *map(str, args)], stdin=subprocess.DEVNULL, stdout=log, stderr=log))
    return kids[-1]


def get(url, body=None):
    try:
        with urllib.request.urlopen(urllib.request.Request(url, body, {"Content-Type": "application/json"}), timeout=30) as r:
            return r.status, r.read().decode()
    except urllib.error.HTTPError as e:
        return e.code, e.read().decode()
    except OSError as e:
        return 0, str(e)


def wait(test, seconds):
    end = time.time() + seconds
    while not test():
        if time.time() > end:
            return False
        time.sleep(0.5)
    return True


def main(body):
    folder = tempfile.mkdtemp()
    os.chdir(folder)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
    code, line = 2, "SET-UP FAILED"
    try:
        sh("ip link set lo up")
        fault, line = body()
        code, line = int(fault), ("FAULT: " if fault else "OK: ") + line
    except BaseException:
        sys.excepthook(*sys.exc_info())
    for p in kids:
        p.kill()
        p.wait()
    os.chdir("/")
    if os.path.ismount(folder + "/disk"):
        subprocess.run(["umount", "-l", folder + "/disk"])
    shutil.rmtree(folder, ignore_errors=True)
    print(line, flush=True)
    os._exit(code)


def devnet(blocks):
    start("devnet", "devnet", "--dir", "net", "--peers", 5, "--blocks", blocks, "--block-interval", 0)
    assert wait(lambda: os.path.exists("net/devnet.json"), 240)
    return json.load(open("net/devnet.json"))


def rpc(url, method, *params):
    answer = json.loads(get(url, json.dumps({"jsonrpc": "2.0", "id": 1, "method": method, "params": params}).encode())[1])
    return answer.get("result", answer.get("error"))


def body():
    error = rpc(devnet(140)["rpc"], "eth_getLogs", {"fromBlock": "0x1", "toBlock": "0x8c", "address": "0x" + "11" * 20})
    say(error)
    if error == []:
        return False, "a range of 140 blocks is answered"
    signs = [error["code"] in (-32005, -32000)] + [bool(re.search(words, error["message"])) for words in (
        "block range too large", "Try with this block range", r"exceeds? max(imum)? block range:? \d", r"limited to (a )?\d", r"block range exceeds \d")]
    return not any(signs), "known signs of a range that is too wide: %d" % sum(signs)


main(body)
