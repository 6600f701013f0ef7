#!/usr/bin/env python3
"""One unreadable sector hides a whole file of receipts. CONTROL=1 fills that sector with zeros instead."""
from lib import *


def body():
    peers, disk = range(11, 17), Disk("bridge", "ext2")
    node(*network(peers), blocks=60)
    for i in peers:
        peer(i)
    backfill(60)
    receipts = lambda: run("receipts", "--root", "root.json", "--data", "bridge")
    before, sectors = receipts()[1].count("\n"), os.path.getsize("bridge/receipts.1") // 4096
    if CONTROL:
        sh("dd if=/dev/zero of=bridge/receipts.1 bs=4096 seek=%d count=1 conv=notrunc status=none" % (sectors // 2))
    else:
        disk.bad_sector("receipts.1", sectors // 2)
        if len(unreadable("bridge/receipts.1")) != 1:
            raise Setup("bad sectors: %s" % unreadable("bridge/receipts.1"))
    code, out, err = receipts()
    say(code, err)
    return out.count("\n") < before / 2, "1 sector of %d leaves %d of %d lines" % (sectors, out.count("\n"), before)


main(body)
