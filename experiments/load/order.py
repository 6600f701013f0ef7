#!/usr/bin/env python3
"""A rough model of the order in which 100 slices get their copies from 100 full hosts. See journal/first-copies-first.md.

    order.py POLICY [SEED]

window: every offer waits for its host's window.   floor: the window is never under 1.
one, two: lots that lack a quorum may have that many offers open.   meek: as two, and last copies are slow from 4 s.
A host shares its speed among its peers at work. A lot is one batch, and no offer fails."""
import bisect
import random
import sys
from collections import Counter, defaultdict
from types import SimpleNamespace

SLICES, PEERS, SHARDS, STEP, LOT_MB, HOST_MB_S = 100, 2000, 8192, 0.25, 2.1, 9.5
policy, draw = sys.argv[1], random.Random(int((sys.argv + [1])[2]))
past_window = {"window": 0, "floor": 1, "one": 1, "two": 2, "meek": 2}[policy]
speed = [0.5 if host % 50 == 7 else draw.gauss(1, 0.1) for host in range(SLICES)]
honest = sorted((draw.getrandbits(32), i % SLICES) for i in range(PEERS * 5 // 6))


class Queue:
    """What one slice has for one peer."""

    def __init__(self, part, peer, window):
        self.slice, self.peer, self.window, self.lots = part, peer, window, []
        self.open, self.behind, self.latency = 0, False, draw.uniform(0.3, 2.5)

    def need(self, lot):
        return (4 if lot.signed + lot.open < 5 else 0 if lot.stored else 2) + (self in lot.core)


queues, windows, unstored, owed = {}, defaultdict(lambda: SimpleNamespace(size=4, open=0, next=0)), Counter(), Counter()
for shard in range(SHARDS):
    part, point, radius = shard * SLICES // SHARDS, shard << 19, 8 * 2**32 // PEERS
    at = bisect.bisect(honest, (point,))
    near = sorted(honest[max(at - 60, 0):at + 60], key=lambda p: p[0] ^ point)
    for _ in range(2):
        lot = SimpleNamespace(slice=part, signed=0, open=0, stored=False, core=set())
        unstored[part] += 1
        for peer in (p for i, p in enumerate(near) if i < 8 or p[0] ^ point <= radius):
            q = queues.get((part, peer)) or queues.setdefault((part, peer), Queue(part, peer, windows[part, peer[1]]))
            q.lots.append(lot)
            owed[part] += 1
            if peer[0] ^ point <= radius * 6 // 8:
                lot.core.add(q)

now, offers, copies = 0, [], owed.total()
stored, left_at_110, ended, owed_before = {}, {}, {}, {}


def store_if_due(lot):
    if not lot.stored and lot.signed >= 5 and all(q.behind for q in lot.core):
        lot.stored = True
        unstored[lot.slice] -= 1
        if not unstored[lot.slice]:
            stored[lot.slice] = now


def offer(q):
    w = q.window
    room = w.open == 0 and now >= w.next if w.size < 1 else w.open < int(w.size)
    if w.size < 1 and not q.behind and (not room or past_window):
        q.behind = True
        for lot in q.lots:
            store_if_due(lot)
    if not room and w.open >= past_window:
        return
    i = max(range(len(q.lots)), key=lambda i: q.need(q.lots[i]))
    need = q.need(q.lots[i])
    if room or policy == "floor" or need >= 4:
        lot = q.lots.pop(i)
        lot.open, q.open, w.open = lot.open + 1, q.open + 1, w.open + 1
        limit = 4 if policy == "meek" and need < 2 else 8 if draw.random() < 0.3 else 6
        offers.append(SimpleNamespace(queue=q, lot=lot, began=now, left=LOT_MB, ready=now + q.latency * draw.uniform(0.5, 1.5), limit=limit))


def sign(o):
    q, lot, w, took = o.queue, o.lot, o.queue.window, now - o.began
    w.size = min(4 * w.size, w.size + 1, 8) if took < o.limit else max(min(w.size, w.open + 1) / 2, 0.025)
    w.next = now + min(took * (1 / w.size - 1), 10)
    w.open, q.open, lot.open, lot.signed, q.behind = w.open - 1, q.open - 1, lot.open - 1, lot.signed + 1, False
    lot.core.discard(q)
    owed[q.slice] -= 1
    store_if_due(lot)


while len(ended) < SLICES:
    now += STEP
    for q in queues.values():
        if q.lots and q.open < 2:
            offer(q)
    at_work = defaultdict(lambda: defaultdict(list))
    for o in offers:
        if now >= o.ready:
            at_work[o.queue.peer[1]][o.queue.peer].append(o)
    for host, peers in at_work.items():
        shares = sum(len(own) ** 0.5 for own in peers.values())
        for own in peers.values():
            for o in own:
                o.left -= HOST_MB_S * speed[host] * STEP / len(own) ** 0.5 / shares
    for o in [o for o in offers if o.left <= 0]:
        sign(o)
    offers = [o for o in offers if o.left > 0]
    for part, at in stored.items():
        if now - at == 110:
            left_at_110[part] = owed[part]
        if part not in ended and (now - at) % 22 == 0:
            if now - at >= 110 and (owed_before[part] - owed[part]) * LOT_MB < 11:
                ended[part] = (now, owed[part])
            owed_before[part] = owed[part]

times = sorted(stored.values())
print(f"{policy}: half stored at {times[50]:.0f} s, all at {times[-1]:.0f}; {100 * sum(left_at_110.values()) / copies:.1f}% of the copies are left 110 s later; "
      f"going on at 0.5 MB/s ends at {max(ended.values())[0]:.0f} s, with {100 * sum(left for _, left in ended.values()) / copies:.1f}%")
