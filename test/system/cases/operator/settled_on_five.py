#!/usr/bin/env python3
"""N (7) sound peers with room, SLOW (2) of them on RATE (1mbit). `bridge --to` backfills 50 MB, and is run again until all is settled: "on 8 hosts, or on all that
would take it". Then the fast ones die. CONTROL=1: no line is limited."""
from lib import *
E = os.environ.get
def body():
    sh("ip link set lo mtu 1500; tc qdisc add dev lo root handle 1: htb")
    ps = list(range(11, 11 + int(E("N", 7)))); slow = int(E("SLOW", 2)); node(*network(ps), blocks=5)
    for i in ps: peer(i)
    a = rpc("eth_accounts")
    for _ in range(70):
        while "error" in call("larchain_sendBlock", [{"from": a[0], "to": a[1], "gas": hex(5000000), "data": "0x" + os.urandom(100000).hex()} for _ in range(6)]): rpc("larchain_mine", 1)
    n = tip(); rpc("larchain_mine", 128)
    for i in ps[:0 if CONTROL else slow]: sh(f"tc class add dev lo parent 1: classid 1:{i} htb rate 1gbit quantum 60000; tc qdisc add dev lo parent 1:{i} tbf rate {E('RATE', '1mbit')} burst 70kb latency 200ms; tc filter add dev lo parent 1: protocol ip u32 match ip dst {ip(i)} match ip protocol 17 0xff flowid 1:{i}")
    time.sleep(5); t = time.time()
    while progress()["settled"] != [[1, n]]: assert bridge("--to", n).wait(t + 1800 - time.time()) == 0; say("settled", progress()["settled"])
    say("exit 0 after %.0f s; settled" % (time.time() - t), progress()["settled"], "| MB:", sh("du -sm peer?? | cut -f1 | xargs")); print(sh("grep -a WARN bridge.log | cut -c1-200 | tail -3"))
    kill(*names(ps[slow:])); sh("tc qdisc del dev lo root")
    sample = range(5, n, 7); lost = sweep(sample)
    return lost, "%d of %d settled blocks were on none of the peers that are left" % (len(lost), len(sample))
main(body)
