"""A backfill in slices from several sources, while slices, sources and holders die. `tracewell tally` says what is stored."""
import json, os, time

from network import FEED, HERE, PROGRAM, Process, fetch, now, wait

SLICES, SOURCES = 4, 3


class Backfill:
    def __init__(self, net, blocks):
        relay = os.path.join(HERE, "relay.mjs")
        self.net, self.blocks, self.tallied = net, blocks, False
        self.sources = [Process(net, "source", i, lambda p, i=i: ["node", relay, 9400 + i, FEED.split(":")[1]], port=9400 + i).start() for i in range(SOURCES)]
        for source in self.sources:
            wait(lambda: fetch(source.http, "/feed/1/blocks"), 60, source.name)
        flags = [word for source in self.sources for word in ("--source", "http://" + source.http)]
        self.slices = [Process(net, "slice", i, lambda p, i=i: [PROGRAM, "bridge", "--data", p.dir, *flags, "--to", blocks, "--slice", f"{i}/{SLICES}", "--listen", p.ip + ":7850", "--http", p.http],
                               f"127.5.{i + 1}.1", 9500 + i).start() for i in range(SLICES)]

    def stored(self):
        """The runs that `tally` calls placed."""
        if not (folders := [p.dir for p in self.slices if os.path.exists(p.dir + "/progress.json")]):
            return []
        began, ended = now(), self.ended()
        tally = json.loads(self.net.run("tally", "--json", *folders, timeout=None).stdout)
        self.net.note("tally", began=began, ended=ended, blocks=self.blocks, report=tally)
        self.tallied = ended
        return tally.get("placed") or []

    def ended(self):
        return all((child.poll() if (child := p.child) else p.code) == 0 for p in self.slices)

    def disturb(self, faults):
        """One slice is run again with its folder, and one with a new one. A source dies, another hangs, and four holders die for good."""
        kept, wiped = self.slices[1:3]
        wait(lambda: kept.code == 0 or kept.status()["stored_bundles"] > self.blocks / SLICES / 8, 600, "the backfill")
        faults.begin("kill", kept, 10)
        faults.begin("kill", self.sources[0], 60)
        for p in faults.r.sample([p for p in self.net.honest_peers() if p.role == "peer"], 4):
            faults.begin("replace", p, 0)
        time.sleep(5)
        faults.begin("wipe", wiped, 5)
        faults.begin("pause", self.sources[1], 90)
