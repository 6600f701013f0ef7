#!/usr/bin/env python3
"""An attester whose disk has stalled signs nothing, and must not go on saying "signing: all is well".

Two of four attesters have their folders on an ext4 file system that is frozen, so no block becomes final.
CONTROL=1 does not freeze it."""
from lib import *


def body():
    sh("mkdir disk attesters && mkfs.ext4 -q -b 4096 -m 0 disk.img 64M && mount -o loop disk.img disk")
    disk = os.path.abspath("disk")
    mounts.append(disk)
    for i in (1, 2):
        sh("mkdir disk/%d && ln -s ../disk/%d attesters/attester-%d" % (i, i, i))
    init_attesters()
    for i in ATTESTERS:
        attester(i)
    node(*KEYLESS, *network(range(11, 16)), interval="1s")
    for i in range(11, 16):
        peer(i)
    well = lambda i: get("127.0.0.1:785%d/health" % i)[0] == 200 and metric("127.0.0.1:785%d" % i, 'tracewell_attester_state{state="signing"}') == 1
    wait("all four to sign", lambda: all(map(well, ATTESTERS)))
    time.sleep(3)
    if not CONTROL:
        undo.append(lambda: subprocess.run(["fsfreeze", "-u", disk]))
        sh("fsfreeze -f " + disk)
    time.sleep(3)
    checked = lambda: metric("127.0.0.1:7851", "tracewell_attester_checked_blocks")
    first, seconds = checked(), 20 if CONTROL else 150
    if wait("", lambda: not well(1) and not well(2), seconds, must=False):
        return CONTROL, "both report a fault: " + get("127.0.0.1:7851/health")[1]
    if checked() > first:
        return False, "the attester goes on signing"
    return True, 'nothing was signed for %d s, and a stalled attester said 200 and state="signing"' % seconds


main(body)
