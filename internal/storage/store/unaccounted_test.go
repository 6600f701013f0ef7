package store

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

func suspectedLossesOfRetiring(s *Store) []SuspectedLoss {
	s.Retire()
	return s.SuspectedLosses()
}

// Whenever the power goes, a journal that is then removed takes no confirmed bundle along unnoticed.
func TestAJournalThatIsGoneAfterACrashIsMissed(t *testing.T) {
	for n, reached := 0, new(true); *reached; n++ {
		mem, l := disktest.NewMem(), newLife()
		s := open(t, mem, roomy)
		reached = failAt(mem, n, forever, disktest.ErrPowerLost)
		l.run(s)
		mem = mem.PowerLoss(rand.New(rand.NewPCG(uint64(n), 8)))
		if lost := open(t, mem.Clone(), roomy).Stats().Unaccounted; lost != "" {
			t.Fatalf("after change %d, with its journal, the store misses %s", n, lost)
		}
		takeOut(t, mem, "journal")
		must(t, open(t, mem, roomy).Close())
		s = open(t, mem, roomy)
		if s.Retire(); len(served(t, s, l.confirmed)) < len(l.confirmed) && !errors.Is(s.Drop(0), ErrUnproved) {
			t.Fatalf("after change %d, confirmed items are gone, and the doubts are %v", n, s.SuspectedLosses())
		}
	}
}

func TestAClosedStoreDoesWithoutItsJournal(t *testing.T) {
	items := newMaker(96).blocks(0, 16, 500, 2)
	mem := filled(t, items, false)
	takeOut(t, mem, "journal")
	s := open(t, mem, roomy)
	if holdsExactly(t, s, items); len(suspectedLossesOfRetiring(s)) > 0 {
		t.Errorf("the doubts are %v", s.SuspectedLosses())
	}
}

func TestARunningStoreSavesAManifestThatIsHarmed(t *testing.T) {
	for _, how := range []string{"removed, and a kill", "removed", "damaged"} {
		mem := filled(t, newMaker(97).blocks(0, 32, 500, 0), false)
		takeOut(t, mem, "bundles-000003")
		s := open(t, mem, roomy)
		if must(t, s.Tidy()); how == "damaged" {
			flip(t, mem, s.manifest.copies[0].name, 12)
			flip(t, mem, s.manifest.copies[1].name, 12)
		} else {
			takeOut(t, mem, "roll")
		}
		if strings.HasSuffix(how, "kill") {
			must(t, s.Tidy())
		} else {
			must(t, s.Close())
		}
		if d := open(t, mem.PowerLoss(nil), roomy).SuspectedLosses(); len(d) != 1 || d[0].Unknown || len(d[0].Items) != 4 {
			t.Errorf("%s: the doubts are %+v", how, d)
		}
	}
}

// A peer that has found none of its store's files begins another store. Then they are put back.
func TestTheFilesOfAnotherStoreAreSuspectedLost(t *testing.T) {
	mem := filled(t, newMaker(98).blocks(0, 16, 500, 2), false)
	putBack := takeOut(t, mem, "")
	s := open(t, mem, roomy)
	must(t, s.Tidy())
	own, version := mustList(t, mem), s.Version()
	putBack(1)
	if must(t, s.Tidy()); s.Version() == version || !slices.ContainsFunc(s.SuspectedLosses(), func(d SuspectedLoss) bool { return d.Unknown }) {
		t.Errorf("the doubts are %v", s.SuspectedLosses())
	}
	for name := range mustList(t, mem) {
		if _, ok := own[name]; !ok {
			must(t, mem.Remove(name))
		}
	}
	if must(t, s.Tidy()); len(s.SuspectedLosses()) > 0 {
		t.Errorf("with the files moved out, the doubts are %v", s.SuspectedLosses())
	}
}

func TestAFullFileIsFollowedByAnother(t *testing.T) {
	config, items := testConfig, outside(newMaker(99).blocks(0, 96, 5000, 16), allButAway...)
	config.fileSize = 2000
	for n, reached := 0, new(true); *reached; n++ {
		mem, confirmed := disktest.NewMem(), 0
		s, err := tryOpen(mem, roomy, config)
		must(t, err)
		reached = failAt(mem, n, forever, disktest.ErrPowerLost)
		for batch := range slices.Chunk(items, 9) {
			if errors.Join(s.Put(batch), indexAll(s)) != nil {
				break
			}
			confirmed += len(batch)
		}
		mem = mem.PowerLoss(rand.New(rand.NewPCG(uint64(n), 9)))
		s, err = tryOpen(mem, roomy, config)
		must(t, err)
		servesAll(t, s, items[:confirmed])
		for batch := range slices.Chunk(items, 9) {
			must(t, s.Put(batch))
		}
		scrubAll(t, s)
		if holdsExactly(t, s, items); len(s.SuspectedLosses()) > 0 || len(s.table(tableOf(item.Bundle, awayShard)).files()) < 2 {
			t.Fatalf("after change %d, the doubts are %v, and the files %v", n, s.SuspectedLosses(), mustList(t, mem))
		}
		must(t, s.Drop(awayShard))
		names, err := disk.List(mem)
		must(t, err)
		for name := range names {
			if strings.HasPrefix(name, "bundles") || strings.HasPrefix(name, "locators") {
				t.Fatalf("after change %d, a drop leaves %s", n, name)
			}
		}
	}
}

func TestAnEmptiedFolderDoesNotPassForNew(t *testing.T) {
	for _, c := range []struct {
		name             string
		crashed, restart bool
		back             string // the prefix of the files that return
		waits            bool
	}{
		{name: "nothing returns", back: "none", restart: true, waits: true},
		{name: "all returns to a running store"},
		{name: "all returns to a stopped store", restart: true},
		{name: "the bundles return", back: "bundles", restart: true, waits: true},
		{name: "a manifest returns that needs its journal", crashed: true, back: "roll", waits: true},
		{name: "the same, to a stopped store", crashed: true, back: "roll", restart: true, waits: true},
	} {
		t.Run(c.name, func(t *testing.T) {
			m, old, mem, config := newMaker(100), disktest.NewMem(), disktest.NewMem(), testConfig
			items, s := m.blocks(0, 16, 500, 2), open(t, old, roomy)
			if must(t, s.Put(items)); !c.crashed {
				must(t, s.Close())
			}
			old, config.Tag = old.PowerLoss(nil), s.Tag()
			start := func() {
				var err error
				s, err = tryOpen(mem, roomy, config)
				must(t, err)
			}
			start()
			must(t, s.Put(m.blocks(16, 32, 500, 2)))
			mem = mem.PowerLoss(nil)
			start()
			if err := s.Drop(1); err != nil || len(s.SuspectedLosses()) > 0 {
				t.Fatalf("it does not work like a new store: %v, %v", err, s.SuspectedLosses())
			}
			if s.Retire(); s.Stats().Unaccounted == "" {
				t.Fatal("it could retire")
			}
			if c.restart {
				must(t, s.Close())
			}
			for name := range mustList(t, old) {
				if strings.HasPrefix(name, c.back) && (c.restart || !strings.HasPrefix(name, "journal")) {
					data, err := disk.ReadFile(old, name)
					must(t, errors.Join(err, disk.Replace(mem, name, data)))
				}
			}
			if c.restart {
				start()
			}
			if must(t, s.Tidy()); c.back == "bundles" && !errors.Is(s.Drop(2), ErrUnproved) {
				t.Error("it drops a shard that is partly back")
			}
			if s.Retire(); (len(s.SuspectedLosses()) > 0) != c.waits {
				t.Fatalf("the doubts are %v", s.SuspectedLosses())
			}
			if !c.waits {
				servesAll(t, s, items)
			}
		})
	}
}

func TestAStoreThatHasLostItsManifestCanFreeRoom(t *testing.T) {
	mem := filled(t, newMaker(85).blocks(0, 32, 5000, 4), true)
	takeOut(t, mem, manifestPrefix)
	s := open(t, mem, roomy)
	scrubAll(t, s)
	must(t, s.DropProved(listed(t, s, 1)))
	if s.Retire(); !slices.ContainsFunc(s.SuspectedLosses(), func(d SuspectedLoss) bool { return d.Unknown }) {
		t.Error("it could retire")
	}
}

// Meanwhile the store drops what it can, takes more items, and loses its power again.
func TestAJournalThatIsBackEndsTheWait(t *testing.T) {
	c, more := newCrash(t), newMaker(46).blocks(16, 32, 700, 5)
	putBack := takeOut(t, c.mem, "journal")
	s := open(t, c.mem, roomy)
	for shard := range item.Shard(testConfig.Sharding.Count()) {
		if err := s.Drop(shard); err != nil && !errors.Is(err, ErrUnproved) {
			t.Fatal(err)
		}
	}
	must(t, s.Close())
	s = open(t, c.mem, roomy)
	must(t, s.Put(more))
	if s.Retire(); len(s.SuspectedLosses()) == 0 {
		t.Fatal("it could retire without its journal")
	}
	putBack(1)
	must(t, errors.Join(c.mem.Sync(c.folder.journalFile), c.mem.SyncDir()))
	mem := c.mem
	for range 2 {
		mem = mem.PowerLoss(nil)
		s = open(t, mem, roomy)
		if s.Retire(); len(s.SuspectedLosses()) > 0 {
			t.Errorf("the doubts are %v", s.SuspectedLosses())
		}
		servesAll(t, s, slices.Concat(c.journaled, more))
	}
}

func TestABadSectorInLocatorsHoldsItsShardOnlyWhileItMayPass(t *testing.T) {
	mem := filled(t, newMaker(86).blocks(0, 32, 500, 100), false)
	s := open(t, mem, roomy)
	name := s.table(tableOf(item.Locator, 1)).dataFile
	must(t, s.Close())
	s = open(t, &badSector{mem, name, sectorSize}, roomy)
	proof := listed(t, s, 1)
	proof.Shown = s.SuspectedLosses()[0].Items
	if err := s.DropProved(proof); !errors.Is(err, ErrUnproved) {
		t.Errorf("at first, Drop = %v", err)
	}
	version := s.Version()
	age(s, PassingError)
	if must(t, s.Tidy()); s.Version() == version {
		t.Error("the version has not changed")
	}
	must(t, s.DropProved(proof))
}
