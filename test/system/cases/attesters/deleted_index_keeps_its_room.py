#!/usr/bin/env python3
"""The disk fills between two blocks, and the owner deletes index-*, as the manual allows. WHO=attesters does it to two attesters.
CONTROL=1 deletes nothing."""
from lib import *
FLAGS = [*network([11]), *KEYLESS]
ATT = os.environ.get("WHO") == "attesters"
FOLDERS = ["attesters/attester-1", "attesters/attester-2"] if ATT else ["chain"]
def body():
    for f in FOLDERS: small_disk(f)
    init_attesters()
    for i in ATTESTERS: attester(i)
    node(*FLAGS, blocks=400)
    wait("the index", lambda: index_size() == 401 and all(attester_status(i).get("indexed_blocks") == 401 for i in ATTESTERS))
    if ATT: stop("node")
    for f in FOLDERS:
        fill(f)
        say(sh("du -ck %s/index-* | tail -1" % f))
        if not CONTROL: sh("rm %s/index-*" % f)
    if ATT: start_node(*FLAGS, blocks=400)
    a = rpc("eth_accounts")
    if not ATT: say(call("eth_sendTransaction", {"from": a[0], "to": a[1], "data": "0x" + "ab" * 4000}))
    say(call("larchain_mine", 5))
    ok = wait("", lambda: signed() >= 401, 45, must=False)
    say("signed", signed(), attester_states(), sh("df -k --output=avail " + FOLDERS[0]).split(), "deleted files held open:",
        sh("ls -l /proc/%d/fd | grep -c deleted || true" % procs["attester1" if ATT else "node"].pid))
    if ok: return False, "the chain goes on"
    if ATT: stop("attester1"); attester(1)
    else: stop("node"); start_node(*FLAGS, blocks=400, interval="1s")
    say("after a restart:", wait("", lambda: signed() >= 401, 15, must=False))
    return True, "the deleted index keeps its room, and no block becomes final"
main(body)
