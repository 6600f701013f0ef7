#!/usr/bin/env python3
"""On a full XFS disk, `retire` cannot write its request, so the peer hands nothing over.

Six peers hold 20 blocks. Somebody else's file, outside the folder, fills the disk of one. CONTROL=1 leaves the disk with room."""
from lib import *


def body():
    peers = range(11, 17)
    subprocess.run("mkdir disk; truncate -s 320M disk.img; mkfs.xfs -q disk.img; mount -o loop disk.img disk", shell=True, check=True)
    mounts.append(os.path.abspath("disk"))
    node(20, peers, "--block-scale", "0.05", "--state-scale", "0.05", bits=2)
    os.mkdir("disk/peer")
    os.symlink("disk/peer", "peer11")
    for i in peers:
        peer(i)
    publish(1, 20)
    wait("copies", lambda: all(status(i).get("bundles") == 20 for i in peers))
    stop("peer11")
    peer(11)
    ready([11])
    for attempt in range(3):
        for n in range(0 if CONTROL else 3):
            subprocess.run("cat /dev/zero >>disk/other; sync -f disk; dd if=/dev/zero bs=4096 oflag=append,dsync conv=notrunc of=disk/other", shell=True, stderr=subprocess.DEVNULL)
        say(os.statvfs("disk").f_bavail, "blocks are free")
        if retire(11, 60):
            return False, "it has retired, at attempt %d" % (attempt + 1)
        say("the peer's exit:", procs["peer11"].poll(), "\n" + log("peer11", 2))
        stop("peer11", "retire")
        peer(11)
        time.sleep(0.5)
    return True, "retire failed three times, though five other hosts hold everything"


main(body)
