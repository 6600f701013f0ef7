"""Records uneven load amid faults: soak.py FOLDER SECONDS SEED RATE. The script `run` starts it in namespaces of its own."""
import contextlib, json, os, random, shutil, sys, threading, time
from concurrent.futures import ThreadPoolExecutor

from clients import Clients, Request
from events import followers
from faults import Faults
from network import BROKEN, Network, now, wait
from slices import Backfill

if os.environ.get("GETH"):
    from ethereum import Clients, Network

BLOCKS, PEERS = Network.backfill, Network.size
LIARS = {5: "junk", 9: "junk", 13: "stall", 17: "deny", 21: "misroute", 25: "forget", 29: "sly", 33: "junk"}
WAVES, WAVE_SECONDS, CALM_SECONDS = 3, 50, 45

net, seconds, rate = Network(os.path.abspath(sys.argv[1]), int(sys.argv[3])), int(sys.argv[2]), float(sys.argv[4])
r, over = random.Random(net.seed), threading.Event()
clients, faults = Clients(net), Faults(net, r)
confirmed = clients.confirmed


def phase(name):
    print(now(), name, flush=True)
    net.note("phase", name=name)


def every(gap, f):
    while not over.wait(gap):
        with contextlib.suppress(*BROKEN):
            f()


def caller(share, f):
    """Starts a thread that sends a share of the requests, one at a time. After slow answers it makes up for 10 s at most."""
    def call(own, due):
        while not over.wait((due := max(due, now() - 10) + own.expovariate(share * rate)) - now()):
            f(own)
    return net.spawn(call, random.Random(r.random()), now())


def confirm(state, runs):
    if new := {n for first, last in runs or [] for n in range(first, last + 1)} - confirmed[state]:
        confirmed[state] |= new
        net.note(state, blocks=sorted(new))


def read_tally():
    """The first tally after the slices' end has the peers prove their copies. It must end before the run does."""
    while not backfill.tallied and not over.wait(2):
        confirm("stored", backfill.stored())


def note_load():
    """Records the time that the run's cores have spent, in all and idle."""
    with open("/proc/stat") as file:
        times = [list(map(int, line.split()[1:9])) for line in file if line.split()[0] in {f"cpu{i}" for i in os.sched_getaffinity(0)}]
    net.note("load", total=sum(map(sum, times)), idle=sum(t[3] + t[4] for t in times), machine=os.getloadavg()[0])


def read_progress():
    if backfill.ended():
        confirm("stored", [[1, BLOCKS]])
        confirm("indexed", [[0, BLOCKS]] * net.indexed)
    for bridge in net.of("bridge"):
        with contextlib.suppress(FileNotFoundError), open(bridge.dir + "/progress.json") as file:
            progress = json.load(file)
            for state in confirmed:
                confirm(state, progress.get(state))


def sample():
    for p in list(net.processes):
        child = p.child
        if child and child.poll() is not None and p.child is child:
            net.note("exited", who=p.name, code=child.returncode)
            p.child, p.code = None, child.returncode
        elif child:
            with contextlib.suppress(*BROKEN), open(f"/proc/{child.pid}/status") as file:
                net.note("memory", who=p.name, role=p.role, kind=p.kind, peak=int(dict(line.split(":", 1) for line in file)["VmHWM"].split()[0]) * 1024)
    for p in net.of("gateway", "go"):
        net.note_bans(p.name, p.dir)


def count_copies():
    """Counts each item on the honest peers' disks, and on those of liars that pass audits. It also notes each peer's ID."""
    kinds = ["bundles", "locators", "pages", "tiles"]
    for p in net.honest_peers():
        net.note("identity", who=p.name, ip=p.ip, id=p.status()["id"])
    net.note("copies", honest=net.on_disks(net.honest_peers(), kinds, len), audited=net.on_disks([p for p in net.peers() if p.kind in ("misroute", "sly")], kinds, len))


def ask_status():
    net.note("status", report=net.run("status", "--json", ip="127.3.99.1").stdout.decode())


def start():
    global backfill
    net.start_chain()
    for p in [net.add_peer(LIARS.get(i, "honest")) for i in range(PEERS)]:
        p.await_up()
    with open(net.path("accomplices.json"), "w") as file:
        json.dump({"peers": [{"id": p.id, "addr": p.ip + ":7847", "behaviour": p.kind} for p in net.peers() if p.kind != "honest"]}, file)
    clients.follow()
    backfill = Backfill(net, BLOCKS)
    net.spawn(read_tally)
    for i in range(2):
        net.add_bridge(i, BLOCKS + 1)
    for i in range(3):
        net.add_gateway(i)
    net.add_packages()
    threads = [net.spawn(every, *job) for job in [(0.5, clients.follow), (0.5, read_progress), (2, note_load), (0.5, clients.ask_archive), (1, clients.look_at_disks), (10, sample), (40, faults.reorg)]]
    for server, callers in zip(net.of("gateway", "go", "js"), (20, 10, 4, 12, 6)):
        server.await_up()
        threads += [caller(1 / 60, lambda own, server=server: clients.ask(server, clients.draw(own))) for _ in range(callers)]
        if server.role != "go":
            threads += [caller(1 / 140, lambda own, server=server: clients.ask(server, clients.draw_search(own))) for _ in range(2)]
    return threads + [caller(1 / 40, lambda own, i=i: clients.ask_command(f"cli{i}", f"127.3.{i + 1}.1", own, fresh=i > 0)) for i in range(3)]


def partitions(span):
    for length in 20, 100:
        time.sleep(span / 3.5)
        faults.restore_attesters()
        faults.partition(min(length, span / 6))


def walk():
    """A new client traces every block that was ever counted as stored, and reads state at every indexed one."""
    gateway = net.add_gateway(3)
    gateway.await_up()
    requests = [Request(n, "debug_traceBlockByHash", [clients.blocks[n]["hash"], {"tracer": "4byteTracer"}]) for n in confirmed["stored"]]
    requests += [clients.draw_trace(r, n) for n in confirmed["stored"]] + [clients.draw_read(r, n) for n in confirmed["indexed"]]
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda request: clients.ask(gateway, request), sorted(requests, key=lambda request: request.block)))


phase("backfill")
threads = start()
end = now() + seconds - CALM_SECONDS - WAVES * WAVE_SECONDS
streams = followers(net, clients, over)
following = [net.spawn(stream.follow) for stream in streams]
backfill.disturb(faults)
phase("faults")
faults.threads.append(net.spawn(partitions, end - now()))
while now() < end:
    faults.draw()
    time.sleep(min(r.expovariate(1 / 8), 20))
faults.end()
phase("calm")
time.sleep(CALM_SECONDS)

phase("no bridge")  # From here on, only repair keeps the data.
for bridge in net.of("bridge", "slice"):
    bridge.stop()
    net.spawn(net.save_receipts, bridge)
for _ in range(WAVES):
    for p in r.sample([p for p in net.honest_peers() if p.name != "anchor0"], 3):  # One bootstrap peer stays.
        net.spawn(faults.replace, p, 0)
    time.sleep(WAVE_SECONDS)
phase("walk")
over.set()
for thread in threads + following:
    thread.join()
for stream in streams:
    stream.note_truth(BLOCKS - 10, len(clients.blocks))
counting, asking = net.spawn(count_copies), net.spawn(ask_status)
walk()
clients.look_at_disks()
clients.follow()
clients.ask_archive()
counting.join()
asking.join(30)  # Its report is only printed.
sample()
phase("end")
for p in net.processes:
    p.stop()
if os.environ.get("KEEP") != "1":
    for p in net.processes:
        shutil.rmtree(p.dir, ignore_errors=True)
