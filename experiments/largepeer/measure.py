#!/usr/bin/env python3
"""Times the start and the rest of peers that hold a large folder: measure.py PROGRAM ROOT FOLDER [PEERS [SECONDS]]

The peers get hard links to the folder's data files and indexes, so they take no more disk.
The root file must name 127.92.0.1:7847 and 127.92.0.2:7847 for bootstrap, with --hosts address.
"""
import json, os, shutil, subprocess, sys, time, urllib.request

program, root, folder = sys.argv[1:4]
peers, seconds = (int(a) for a in sys.argv[4:] + ["4", "60"][len(sys.argv) - 4:])


def clone(i):
    os.mkdir(to := f"{folder}.{i}")
    for name in os.listdir(folder):
        if name.endswith((".data", ".index")) and not name.startswith("journal"):
            os.link(f"{folder}/{name}", f"{to}/{name}")
        elif not name.startswith(("identity", "addresses")):
            shutil.copy(f"{folder}/{name}", to)
    return to


def evict():
    for name in os.listdir(folder):
        file = os.open(f"{folder}/{name}", os.O_RDONLY)
        os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)
        os.close(file)


def status(i):
    return json.load(urllib.request.urlopen(f"http://127.92.0.{i + 1}:7847/status", timeout=200))


def usage(process):
    """Returns CPU-seconds and the peak memory in MB."""
    stat = open(f"/proc/{process.pid}/stat").read().split()
    peak = open(f"/proc/{process.pid}/status").read().split("VmHWM:")[1].split()[0]
    return (int(stat[13]) + int(stat[14])) / 100, int(peak) * 1024 / 1e6


def start(i):
    address, began = f"127.92.0.{i + 1}:7847", time.time()
    running.append(subprocess.Popen(
        [program, "peer", "--root", root, "--data", clones[i], "--capacity", "24GB", "--listen", address, "--http", address], stderr=subprocess.DEVNULL))
    while running[i].poll() is None:
        try:
            bundles = status(i)["bundles"]
        except OSError:
            time.sleep(0.01)
            continue
        took, (cpu, peak) = time.time() - began, usage(running[i])
        return print(f"{'warm' if i else 'cold'} start: {took:.2f} s, {cpu:.2f} s of CPU, {peak:.0f} MB, {bundles} bundles", flush=True)


print(len(os.listdir(folder)), "files")
running, clones = [], [clone(i) for i in range(peers)]
try:
    evict()
    for i in range(peers):
        start(i)
    time.sleep(60)  # by which all have joined, and every scrub has begun
    before = [usage(p) for p in running]
    time.sleep(seconds)
    for i, ((cpu, _), (now, peak)) in enumerate(zip(before, map(usage, running))):
        print(f"at rest: {(now - cpu) / seconds:.2%} of a core; peak {peak:.0f} MB; {status(i)['state']} among {status(i)['peers'] + 1}", flush=True)
finally:
    for process in running:
        process.kill()
        process.wait()
    for path in clones:
        shutil.rmtree(path)
