#!/usr/bin/env python3
"""A gateway on one core that it shares with busy loops refuses after more than 8 s. MODE=silent stops the peers, MODE=overload asks
for more than the core can do, MODE=lobby fills its connections with silent callers first. CONTROL=1 has no busy loops or silent callers."""
import asyncio, collections, json, os, random, resource, socket, struct, subprocess, time, urllib.parse
import lib

MODE, RATE, LOOPS = os.environ.get("MODE", "silent"), int(os.environ.get("RATE", 150)), int(os.environ.get("LOOPS", 4))


async def ask(at, body, out):
    began = time.time()
    try:
        r, w = await asyncio.open_connection(at.hostname, at.port)
        connecting, began = time.time() - began, time.time()
        w.write(b"POST / HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))
        text = await r.read()
        # This process may be late too, so the answer's time is the kernel's.
        began += struct.unpack_from("I", w.get_extra_info("socket").getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 104), 52)[0] / 1000
        w.close()
        kind = "answer" if b'"result"' in text else "busy" if b"this server" in text else "refused" if b"refused" in text else text.partition(b"\r\n\r\n")[2][-200:].decode() or f"closed, sent after {connecting:.0f} s"
    except OSError as e:
        kind = type(e).__name__
    out[kind].append(time.time() - began)


async def load(at, out):
    idle = []
    if MODE == "lobby" and not lib.CONTROL:
        for _ in range(3500):
            idle.append(await asyncio.open_connection(at.hostname, at.port))
    tasks, began = [], time.time()
    for i in range(RATE * 12):
        call = lib.req("debug_traceBlockByNumber", hex(random.randint(1, 300)), {"tracer": "callTracer"})
        if MODE != "overload" and i % 2:
            call = lib.req("debug_traceTransaction", "0x" + os.urandom(32).hex())
        tasks.append(asyncio.create_task(ask(at, json.dumps(call).encode(), out)))
        await asyncio.sleep(max(0, began + i / RATE - time.time()))
    await asyncio.gather(*tasks)


def run():
    resource.setrlimit(resource.RLIMIT_NOFILE, (20000, 20000))
    *others, core = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, others)
    net = lib.devnet(peers=12, blocks=300)
    os.sched_setaffinity(0, [core])
    gw, url = lib.gateway(net)
    lib.call(url, "debug_traceBlockByNumber", "0x1", {"tracer": "callTracer"})
    for _ in range(0 if lib.CONTROL or MODE == "lobby" else LOOPS):
        lib.procs.append(subprocess.Popen(["sh", "-c", "while :; do :; done"]))
    os.sched_setaffinity(0, others)
    time.sleep(3)
    if MODE != "overload":  # in this script's own namespace
        subprocess.run(["nft", "add table inet t; add chain inet t c { type filter hook input priority 0; }; add rule inet t c meta l4proto udp drop"], check=True)
    out = collections.defaultdict(list)
    asyncio.run(load(urllib.parse.urlparse(url), out))
    for kind, times in out.items():
        print(f"{kind}: {len(times)}, {sum(t > 8 for t in times)} after 8 s, the slowest {max(times):.2f} s")
    worst = max([0] + [t for kind, times in out.items() if kind != "answer" for t in times])
    lib.verdict(int(worst > 8), f"the slowest refusal took {worst:.2f} s")


lib.main(run)
