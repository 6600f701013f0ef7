#!/usr/bin/env python3
"""Repair throws away all that it has got of a long block whenever the pull is stopped, and stops such pulls itself.

MODE=holders: one of 8 holders dies and a peer joins. The seven others have an upload limit.
MODE=newcomer: the same, but only the newcomer has a limit, on its downloads.
MODE=hiccups: seven die. The last one has an upload limit, and its line drops out for 6 s in each minute.
CONTROL=1 spreads the same transactions over many blocks."""
from lib import *
import threading

MODE = env("MODE", "holders")
TXS, LIMIT, PATIENCE = env("TXS", 21), env("LIMIT", "400kbit/s" if MODE == "newcomer" else "200kbit/s"), env("PATIENCE", 420)
KEYS = env("KEYS", 0)  # accounts that the block also reads, whose proofs make it longer


def sent_mb():
    return next(int(l.split(":")[1].split()[0]) for l in open("/proc/net/dev") if l.strip().startswith("lo:")) / 1e6


def hiccups(i):
    while True:
        time.sleep(54)
        cut(i)
        time.sleep(6)
        cut(i, False)


def body():
    old = list(range(11, 19))
    node(20, old[:3], "--block-scale", "0.02", "--state-scale", "1" if KEYS else "0.02", "--no-index")
    txs = [{"to": rpc("eth_accounts")[1], "input": "0x" + os.urandom(120_000).hex(), "gas": hex(2_500_000)} for _ in range(TXS)]
    if KEYS:
        reader = loop("5a5f35013150")
        txs += [{"to": reader, "input": "0x" + os.urandom(32).hex(), "gas": hex(87_000 + 200 * 2636)} for _ in range(KEYS // 200)]
    step = 2 if CONTROL else len(txs)
    wanted = [int(send_block(txs[i:i + step])[0]["blockNumber"], 16) for i in range(0, len(txs), step)]
    rpc("larchain_mine", 128)
    for i in old:
        peer(i)
    joined(old)
    publish(wanted[0] - 10, wanted[-1])
    others = set(range(wanted[0] - 10, wanted[0]))
    if min(bundle_copies(old)[n] for n in wanted) < 8:
        raise Setup("the block is not on 8 peers")
    size = sum(size for path in glob.glob("peer11/bundles-*.data") for _, size, n, _ in frames(path) if n in wanted) / 1e6
    say("the heavy blocks have %.1f MB" % size)
    left = old[:env("LEFT", 1 if MODE == "hiccups" else 7)]
    if MODE != "newcomer":
        for i in left:
            stop("peer%d" % i)
            peer(i, "--upload-limit", LIMIT)
            ready([i])
    time.sleep(50)
    kill(*names(old[len(left):]))
    new = list(range(21, 29 - len(left)))
    for i in new:
        peer(i, *(["--download-limit", LIMIT] if MODE == "newcomer" else []))
    if MODE == "hiccups":
        threading.Thread(target=hiccups, args=(left[0],), daemon=True).start()
    began, before = time.time(), sent_mb()
    while True:
        time.sleep(20)
        count, took = bundle_copies(left + new), time.time() - began
        say("%3d s: the heavy blocks by their copies %s, the others %s; %.1f MB on all lines" % (took, spread(count, wanted), spread(count, others), sent_mb() - before))
        least = min(count[n] for n in wanted)
        if least >= 8:
            return False, "all have 8 copies after %d s" % took
        if took > PATIENCE:
            return True, "after %d s a heavy block (%.1f MB in all) has %d copies. A newcomer says: %s" % (took, size, least, health(new[0]))


main(body)
