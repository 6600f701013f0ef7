#!/usr/bin/env python3
"""Another program takes all inodes of a 20 GB -T largefile4 disk for 15 s, and frees them. CONTROL=1 has no such program."""
from lib import *


def body():
    sh("truncate -s 20G image; mkdir d; mkfs.ext4 -q -E lazy_itable_init=1,lazy_journal_init=1 -T largefile4 image; mount -o loop,noinit_itable image d; mkdir d/other")
    mounts.append(os.path.abspath("d"))
    P = list(range(11, 22))
    node(200, [12, 13], "--block-scale", "0.05", "--state-scale", "0.02", bits=6)
    peer(11, "--capacity", "15GB", data="d/p")
    for i in P[1:]:
        peer(i)
    joined(P)
    publish(1, 100)
    show = lambda: say(os.statvfs("d").f_ffree, "inodes free", {k: v for k, v in status(11).items() if re.search("capac|free|used", k)}, brief(11), health(11))
    show()
    if not CONTROL:
        sh("cd d/other; seq 6000 | xargs touch 2>/dev/null; true")
    time.sleep(15)
    sh("rm -r d/other")
    for n in range(6):
        time.sleep(25)
        if n == 1:
            publish(101, 200)
        show()
    return status(11)["capacity_bytes"] < 14e9, "of 15 GB, it offers %d bytes" % status(11)["capacity_bytes"]


main(body)
