"""Times lists of full blocks on six real peers, for several builds in turn: holders.py NEW_FOLDER PROGRAM..."""

import json, os, random, subprocess, sys, time, urllib.request

BLOCKS, net = 640, random.randrange(130, 250)
folder, *programs = sys.argv[1:]
os.makedirs(folder)
os.chdir(folder)
peers, node, gateway = [f"127.{net}.{i}.1:17846" for i in range(1, 7)], f"127.{net}.0.1:18546", f"127.{net}.0.1:18545"
children = []


def start(program, name, line):
    children.append(subprocess.Popen([program, *line.split()], stdout=subprocess.DEVNULL, stderr=open(f"{name}.log", "a")))
    return children[-1]


def start_peers(program):
    return [start(program, f"peer{i}", f"peer --root root.json --data peer{i} --capacity 4GB --listen {peer}") for i, peer in enumerate(peers)]


def stop():
    for child in children:
        child.kill()
        child.wait()


def stored():
    return os.path.exists("bridge/progress.json") and any(first <= 1 and last >= BLOCKS for first, last in json.load(open("bridge/progress.json"))["stored"] or [])


def cpu_ms(processes):
    return sum(10 * int(ticks) for p in processes for ticks in open(f"/proc/{p.pid}/stat").read().split()[13:15])


def list_logs(first):
    began = time.time()
    body = {"jsonrpc": "2.0", "id": 1, "method": "eth_getLogs", "params": [{"fromBlock": hex(first), "toBlock": hex(first + 127)}]}
    answer = urllib.request.urlopen(urllib.request.Request(f"http://{gateway}", json.dumps(body).encode(), {"Content-Type": "application/json"})).read()
    assert b'"result"' in answer[:60], answer[:300]
    return round(1000 * (time.time() - began))


try:
    start(programs[0], "node", f"larchain node --seed 9 --blocks {BLOCKS} --block-interval 0 --listen {node} --root-out root.json --shard-bits 8 --bootstrap {','.join(peers)}")
    while not os.path.exists("root.json"):
        time.sleep(0.2)
    start_peers(programs[0])
    start(programs[0], "bridge", f"bridge --root root.json --data bridge --source http://{node} --no-index")
    while not stored():
        time.sleep(0.2)
    for program in programs:
        stop()
        holders = start_peers(program)
        time.sleep(3)
        asker = [start(program, "gateway", f"gateway --root root.json --state gateway{len(children)} --listen {gateway}")]
        time.sleep(1)
        for _ in range(2):
            before = cpu_ms(holders), cpu_ms(asker)
            times = [list_logs(first) for first in range(1, BLOCKS, 128)]
            print(f"{os.path.basename(program)}: {1000 * BLOCKS // sum(times)} blocks/s, ms for 128 {times}; ms of processor for each:",
                  f"peers {(cpu_ms(holders) - before[0]) / BLOCKS:.1f}, gateway {(cpu_ms(asker) - before[1]) / BLOCKS:.1f}", flush=True)
finally:
    stop()
