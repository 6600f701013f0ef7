#!/usr/bin/env python3
"""A peer's own files use up the inodes of a -T largefile4 disk; no other program runs. It drops (nearly) all that it has, and stays so.
CONTROL=1 has enough inodes."""
from lib import *


def body():
    sh("truncate -s 2G image; mkdir d; mkfs.ext4 -q -E lazy_itable_init=1,lazy_journal_init=1 -T largefile4 -N %d image; mount -o loop,noinit_itable image d" % (4096 if CONTROL else 512))
    mounts.append(os.path.abspath("d"))
    P = list(range(11, 21))
    node(400, [12, 13], "--block-scale", "0.05", "--state-scale", "0.02", bits=8)
    for i in P:
        peer(i, "--capacity", "1500MB", data="d/p" if i == 11 else None)
    joined(P)
    bridge("--to", 400)
    seen = []
    for n in range(10):
        time.sleep(12)
        s = status(11)
        seen.append(s.get("bundles", 0))
        say(os.statvfs("d").f_ffree, "of", os.statvfs("d").f_files, "inodes free; offers", s.get("capacity_bytes"), brief(11), health(11))
    return seen[-1] < max(seen) / 3, "bundles, every 12 s: %s" % seen


main(body)
