#!/usr/bin/env python3
"""On an empty 20 GB disk made with mkfs.ext4 -T largefile4, a peer says that there is room for 20 MB.

It counts 4 KiB for each free inode, whatever it needs. Right: it offers its 5 GB, or names inodes as the limit. CONTROL=1 has the usual inodes."""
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


def node(ips, blocks, *more):
    start("node", "larchain", "node", "--blocks", blocks, "--block-interval", 0, "--root-out", "root.json",
          "--hosts", "address", "--bootstrap", ",".join(ip + ":7847" for ip in ips), *more)
    assert wait(lambda: os.path.exists("root.json") and get("http://127.0.0.1:8546/health")[0] == 200, 180)


def peer(data, listen, web, *more, on=()):
    return start(os.path.basename(data), "peer", "--root", "root.json", "--data", data, "--listen", listen, "--http", web, "--no-mirrors", *more, on=on)


def publish(blocks):
    assert start("bridge", "bridge", "--root", "root.json", "--data", "bridge", "--source", "127.0.0.1:8546", "--to", blocks).wait(400) == 0


def status(web):
    code, text = get("http://%s/status" % web)
    return json.loads(text) if code == 200 else {}


def body():
    sh("truncate -s 20G image; mkdir disk; mkfs.ext4 -q -E lazy_itable_init=1,lazy_journal_init=1 %s image; mount -o loop,noinit_itable image disk" % ("" if CONTROL else "-T largefile4"))
    ips = ["127.0.0.%d" % i for i in range(11, 17)]
    node(ips, 200, "--shard-bits", 6)
    for ip in ips[1:]:
        peer("peer" + ip, ip + ":7847", ip + ":7848")
    peer("disk/peer", ips[0] + ":7847", ips[0] + ":7848")
    assert wait(lambda: all(status(ip + ":7848") for ip in ips), 60)
    publish(200)
    metric = lambda name: int(re.search(r"(?m)^tracewell_%s (\d+)" % name, get("http://%s:7848/metrics" % ips[0])[1])[1])
    wait(lambda: metric("bundles") == 200, 120)
    log = open("peer.log").read()
    print("".join(l for l in log.splitlines(True) if "room" in l), end="")
    say("it holds %d of 200 blocks, in %d files" % (metric("bundles"), len(os.listdir("disk/peer"))))
    return metric("capacity_bytes") < 5e9 and "inode" not in log, "of 5,000 MB it offers %.0f MB" % (metric("capacity_bytes") / 1e6)


main(body)
