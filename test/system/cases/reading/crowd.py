#!/usr/bin/env python3
"""A tenth of 500 peers die. 20 s later, 1,800 new clients on 100 hosts each trace a transaction, all at once. The fault: any is refused.
PEERS, BLOCKS, CROWD, DEAD (a share) and PAUSE set those. RATE spreads the traces, at so many a second, and TRACES has clients come again.
The defaults need about 32 cores and 15 GB. CONTROL=1: 20 traces a second. It needs Go, and the checkout in TRACEWELL_SRC."""
from lib import *

PROGRAM = r'''
package main

import (
	"context"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/larchain/tracewell"
)

// Each line of the input is a time in Unix milliseconds, a client's folder and a hash.
func main() {
	var all sync.WaitGroup
	defer all.Wait()
	clients := map[string]*tracewell.Client{}
	for {
		var at int64
		var state string
		var hash []byte
		_, err := fmt.Fscanf(os.Stdin, "%d %s 0x%x\n", &at, &state, &hash)
		if err != nil {
			return
		}
		if clients[state] == nil {
			if clients[state], err = tracewell.Open(tracewell.Config{Root: "root.json", State: state}); err != nil {
				panic(err)
			}
		}
		c := clients[state]
		all.Go(func() {
			time.Sleep(time.Until(time.UnixMilli(at)))
			asked := time.Now()
			_, err := c.Trace(context.Background(), tracewell.Hash(hash))
			fmt.Printf("%d %.2f %v\n", asked.UnixMilli(), time.Since(asked).Seconds(), err)
		})
	}
}
'''
need_go()
setting = lambda name, usual: type(usual)(os.environ.get(name, usual))
PEERS, BLOCKS, CROWD = setting("PEERS", 500), setting("BLOCKS", 512), setting("CROWD", 1800)
TRACES, RATE, HOSTS = setting("TRACES", CROWD), setting("RATE", 20 if CONTROL else 0), min(100, -(-CROWD // 18))


def host(i):
    """Starts the clients' program at an address of its own."""
    with open("host%d.log" % i, "w") as out:
        p = procs["host%d" % i] = subprocess.Popen(["unshare", "-n", "./crowd"], stdin=subprocess.PIPE, stdout=out, text=True)
    while os.readlink("/proc/%d/ns/net" % p.pid) == os.readlink("/proc/self/ns/net"):
        time.sleep(0.001)
    sh(f"ip link add h{i} type veth peer name line netns {p.pid}; ip addr add 10.2.{i}.1/24 dev h{i}; ip link set h{i} up; "
       f"nsenter -t {p.pid} -n sh -c 'ip addr add 10.2.{i}.2/24 dev line; ip link set line up; ip route add 10.1.0.0/16 via 10.2.{i}.1'")
    return p


def processor_time():
    """Returns the seconds that the peers have used, and those of the programs that have ended."""
    ticks = sum(int(n) for name, p in procs.items() if name.startswith("peer") for n in open("/proc/%d/stat" % p.pid).read().split()[13:15])
    return ticks / os.sysconf("SC_CLK_TCK"), sum(os.times()[2:4])


def body():
    build("crowd", PROGRAM)
    node(range(min(32, PEERS // 2)), "--no-index", blocks=BLOCKS, bits=PEERS.bit_length(), block_scale=1)
    os.environ["GOMAXPROCS"] = "2"  # as on small machines
    hosts = each(host, range(HOSTS))
    for i in range(PEERS):
        peer(i)
    for i in range(PEERS):
        wait("peers to meet", lambda: status(i).get("peers", 0) >= PEERS * 0.9, 180)
    del os.environ["GOMAXPROCS"]
    draw = random.Random(setting("SEED", 1))
    hashes = [h for block in range(1, BLOCKS + 1) for h in txs(block)]
    say("%d peers have met" % PEERS)
    publish(BLOCKS)
    kill(*names(draw.sample(range(PEERS), int(PEERS * setting("DEAD", 0.1)))))
    say("%d blocks are stored" % BLOCKS)
    began = int(1000 * (time.time() + setting("PAUSE", 20)))
    lines = ["%d clients/%d %s\n" % (began + (RATE and 1000 * i // RATE), i % CROWD, draw.choice(hashes)) for i in range(TRACES)]
    with ThreadPoolExecutor(HOSTS) as pool:
        for h, p in enumerate(hosts):
            pool.submit(p.communicate, "".join(l for i, l in enumerate(lines) if i % CROWD % HOSTS == h))
        time.sleep(max(began / 1000 - time.time() - 0.5, 0))
        before = processor_time()
    say("in %.0f s the peers used %.0f s of processor time, and the clients %.0f" % (time.time() - began / 1000, *(b - a for a, b in zip(before, processor_time()))))
    results = [l.strip().split(" ", 2) for h in range(HOSTS) for l in open("host%d.log" % h)]
    if len(results) != TRACES:
        raise Setup("the clients failed")
    spells = {}
    for at, took, error in results:
        spells.setdefault((int(at) - began) // 5000, []).append((float(took), error))
    for spell, traces in sorted(spells.items()):
        traces.sort()
        failed = [error for _, error in traces if error != "<nil>"]
        say("from second %d: %d of %d refused; median %.2f s, longest %.2f s" % (5 * spell, len(failed), len(traces), traces[len(traces) // 2][0], traces[-1][0]), *failed[:1], *failed[1:][-1:])
    refused = sum(error != "<nil>" for _, _, error in results)
    return refused > 0, "%d of %d traces were refused" % (refused, TRACES)


main(body)
