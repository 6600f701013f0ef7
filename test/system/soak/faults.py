"""The faults. Each returns once its process is back, or has been replaced."""
import os, shutil, signal, subprocess, threading, time

from network import FEED, fetch, sh, wait

COMMON = ["kill", "stop", "pause", "roll_back"]
BY_ROLE = {  # a weight, and the faults
    "peer": (50, COMMON + ["cut", "cut", "wipe", "replace", "shrink", "shrink", "retire", "move"]),
    "anchor": (10, COMMON + ["cut", "wipe"]),
    "attester": (14, COMMON + ["roll_back", "wipe"]),
    "bridge": (12, COMMON + ["cut", "wipe"]),
    "node": (5, COMMON),
    "gateway": (12, ["kill", "pause", "cut", "wipe"]),
    "go": (3, ["kill", "pause", "cut"]),
}


class Faults:
    def __init__(self, net, r):
        self.net, self.r, self.calm, self.threads = net, r, threading.Event(), []
        self.busy = {"gateway0"}  # One client sees the whole run.
        self.left = {role: [] for role in BY_ROLE}
        self.reorgs = threading.Lock()  # A backup of the node must have every reorg.

    def draw(self):
        """Starts a fault. A role meets each of its faults before any comes again."""
        r = self.r
        role = r.choices(list(BY_ROLE), [weight for weight, _ in BY_ROLE.values()])[0]
        if free := [p for p in self.net.of(role) if p.kind == "honest" and p.child and not p.away and p.name not in self.busy]:
            kinds = BY_ROLE[role][1]
            self.left[role] = self.left[role] or r.sample(kinds, len(kinds))
            self.begin(self.left[role].pop(), r.choice(free), r.uniform(1, 8) if r.random() < 0.65 else r.uniform(20, 80))

    def begin(self, kind, p, seconds):
        self.busy.add(p.name)
        self.threads.append(self.net.spawn(self.apply, kind, p, seconds))

    def apply(self, kind, p, seconds):
        getattr(self, kind)(p, seconds)
        self.busy.discard(p.name)

    def end(self):
        self.calm.set()
        for thread in self.threads:
            thread.join()

    def reorg(self):
        with self.reorgs:
            self.net.reorg(self.r.choice([1, 3, 20, 127]))

    def restart(self, p, kind, seconds=0, meanwhile=lambda: None):
        p.down(kind)
        p.stop(signal.SIGTERM if kind == "stop" else signal.SIGKILL)
        meanwhile()
        self.calm.wait(seconds)
        if p.role in ("bridge", "slice") and kind == "wipe":  # On a first start, it exits unless its source answers.
            wait(lambda: fetch(FEED, "/feed/1/checkpoint"), 300, "the node")
        p.start().await_up()

    def kill(self, p, seconds):
        self.restart(p, "kill", seconds)

    def stop(self, p, seconds):
        self.restart(p, "stop", seconds)

    def pause(self, p, seconds):
        p.down("pause")
        p.child.send_signal(signal.SIGSTOP)
        self.calm.wait(seconds)
        p.child.send_signal(signal.SIGCONT)
        p.await_up()

    def cut(self, p, seconds):
        p.down("cut")
        self.net.cut(p.name, [p.ip])
        self.calm.wait(seconds)
        self.net.cut(p.name)
        p.await_up()

    def erase(self, p):
        if p.role in ("bridge", "slice"):
            self.net.save_receipts(p)
        self.net.note_bans(p.name, p.dir)
        shutil.rmtree(p.dir)

    def wipe(self, p, seconds):
        """Attesters and anchors get their keys back, as from a backup."""
        def empty():
            key, backup = {"attester": "attester.key", "anchor": "identity"}.get(p.role), p.dir + ".key"
            if key:
                shutil.copy(os.path.join(p.dir, key), backup)
            self.erase(p)
            if p.role == "attester":
                self.net.run("attester", "init", "--data", p.dir, "--key", backup).check_returncode()
            elif key:
                os.mkdir(p.dir)
                shutil.copy(backup, os.path.join(p.dir, key))
        self.restart(p, "wipe", seconds, empty)

    def roll_back(self, p, seconds):
        def restore():
            self.erase(p)
            os.rename(p.dir + ".backup", p.dir)
        with self.reorgs if p.role == "node" else threading.Lock():
            self.restart(p, "kill", 0, lambda: sh(f"cp -a {p.dir} {p.dir}.backup"))
            self.calm.wait(40 + seconds)
            if p.role == "node":
                p.flags = self.net.catch_up_flags()
            self.restart(p, "roll_back", 0, restore)

    def shrink(self, p, seconds):
        """Lowers a peer's capacity under what it holds, so that it must drop shards."""
        p.flags = ["--capacity", f"{max(40, p.status()['used_bytes'] // 1_500_000)}MB"]
        self.restart(p, "shrink")
        self.calm.wait(120 + seconds)
        self.net.note("shrunk", who=p.name, capacity=p.flags[1], used=p.status()["used_bytes"])
        p.flags = []
        self.restart(p, "stop")

    def move(self, p, seconds):
        """The peer comes back at another host's address, where its key does not fit."""
        def relocate():
            p.ip = "127.%d.%s" % (int(p.ip.split(".")[1]) + 1, p.ip.split(".", 2)[2])
        self.restart(p, "move", seconds, relocate)

    def replace(self, p, _, kind="replace"):
        p.down(kind)
        p.stop()
        self.erase(p)
        self.net.add_peer().await_up()

    def retire(self, p, seconds):
        """A peer that has not left after 5 minutes, or when the faults end, is killed."""
        child, deadline = p.child, time.time() + 300
        self.net.note("retiring", who=p.name)
        with open(p.log, "a") as log:
            command = subprocess.Popen([p.argv()[0], "retire", "--data", p.dir], stdout=log, stderr=log, env=self.net.env)
        while child.poll() is None and time.time() < deadline and not self.calm.wait(1):
            pass
        self.net.note("retired", who=p.name, code=child.poll(), overdue=time.time() >= deadline)
        command.kill()
        command.wait()
        self.replace(p, seconds, "retire")

    def restore_attesters(self):
        """All four go back at once to folders that are over a minute old."""
        attesters = self.net.of("attester")
        wait(lambda: self.busy.isdisjoint(p.name for p in attesters), 300, "the attesters")
        for p in attesters:
            self.begin("roll_back", p, 30)

    def partition(self, seconds):
        """Cuts off three tenths of the peers, with a gateway and a bridge."""
        peers = [p for p in self.net.peers() if p.child]
        side = self.r.sample(peers, len(peers) * 3 // 10) + [self.net.of("gateway")[2], self.net.of("bridge")[1]]
        self.net.note("partition", side=[p.name for p in side])
        self.net.cut("partition", [p.ip for p in side])
        time.sleep(seconds)
        self.net.cut("partition")
        self.net.note("healed")
