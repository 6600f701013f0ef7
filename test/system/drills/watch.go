package drills

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/larchain/tracewell/test/system/drive"
	"github.com/larchain/tracewell/test/system/folder"
	"github.com/larchain/tracewell/test/system/record"
)

const (
	// A shard on fewer than enough hosts is scarce.
	enough = 5
	// rescueWait is past the limit of a rescue, to tell late from never.
	rescueWait = 2 * time.Minute
)

// watch records when each shard that the deaths left scarce has 5 durable copies again of all that it had.
func (n *network) watch(ctx context.Context, from time.Time, before map[folder.Item][]*peer, doomed []*peer) {
	items := map[string][]folder.Item{}
	for item := range before {
		items[item.Shard] = append(items[item.Shard], item)
	}
	fewest := func(shard string, holders map[folder.Item][]*peer, uncounted []*peer) int {
		least := enough
		for _, item := range items[shard] {
			least = min(least, left(holders[item], uncounted))
		}
		return least
	}
	scarce, latest := maps.Clone(items), maps.Clone(before)
	maps.DeleteFunc(scarce, func(shard string, _ []folder.Item) bool { return fewest(shard, before, doomed) == enough })
	for len(scarce) > 0 && drive.Sleep(ctx, time.Second) {
		holders := n.holdersWhere(func(shard string) bool { return scarce[shard] != nil })
		maps.Copy(latest, holders)
		for shard := range scarce {
			if copies := fewest(shard, holders, doomed); copies == enough || time.Since(from) > rescueWait {
				n.Log.Add(record.Event{From: from, Rescue: &record.Rescue{Shard: shard, Before: fewest(shard, before, doomed), After: copies}})
				delete(scarce, shard)
			}
		}
	}

	doubtful, uncounted := map[string]int{}, slices.Concat(doomed, n.mirrorKeepers(ctx))
	for shard := range items {
		if sure := fewest(shard, latest, uncounted); sure < enough {
			doubtful[shard] = sure
		}
	}
	if len(doubtful) > 0 {
		fmt.Printf("%d shards may owe their 5 copies to mirrors, so status counts them\n", len(doubtful))
	}
	n.watchDurable(ctx, from, doubtful)
}

// watchDurable has "tracewell status" judge the shards whose copies may be mirrors, which nothing in a folder marks.
// Each comes with the number of its copies that cannot be. One that is scarce is recorded, up to the start of the first look that finds it not to be.
func (n *network) watchDurable(ctx context.Context, from time.Time, doubtful map[string]int) {
	for first := true; len(doubtful) > 0 && (first || drive.Sleep(ctx, time.Second)); first = false {
		began := time.Now()
		scarce, err := n.scarceByStatus(ctx)
		over := began.Sub(from) > rescueWait
		if over {
			n.Log.Probe("status counts the copies", err)
		}
		for shard, sure := range doubtful {
			rescue := record.Rescue{Shard: shard + " without mirrors", Before: sure, After: sure}
			if err == nil && !scarce[shard] {
				rescue.After = enough
			} else if !over {
				continue
			}
			if delete(doubtful, shard); !first || rescue.After < enough {
				n.Log.Add(record.Event{From: from, To: began, Rescue: &rescue})
			}
		}
	}
}

// scarceByStatus returns the shards that "tracewell status" finds scarce, as the names of their files begin. It counts no mirror.
func (n *network) scarceByStatus(ctx context.Context) (map[string]bool, error) {
	var status struct {
		Scarce []int `json:"scarce_shards"`
		Stored *struct{}
	}
	r := n.run(ctx, "status --root root.json --json")
	if json.Unmarshal([]byte(r.Stdout), &status) != nil || status.Scarce == nil || status.Stored == nil {
		return nil, fmt.Errorf("exit code %d: %.900s%s", r.Code, r.Stdout, r.Stderr)
	}
	scarce := map[string]bool{}
	for _, shard := range status.Scarce {
		scarce[fmt.Sprintf("bundles-%06x", shard)], scarce[fmt.Sprintf("locators-%06x", shard)] = true, true
	}
	return scarce, nil
}

// mirrorKeepers returns the peers that serve, but for those that say that they keep no mirror.
func (n *network) mirrorKeepers(ctx context.Context) []*peer {
	return slices.DeleteFunc(slices.Clone(n.peers), func(p *peer) bool {
		if !p.serves() {
			return true
		}
		kept, err := p.mirrors(ctx)
		return err == nil && kept == 0
	})
}

// mirrors returns how many shards the peer says that it keeps as mirrors.
func (p *peer) mirrors(ctx context.Context) (int, error) {
	var status struct {
		Shards *int `json:"mirror_shards"`
	}
	if err := drive.Get(ctx, "http://"+p.http+"/status", &status); err != nil {
		return 0, err
	}
	if status.Shards == nil {
		return 0, errors.New("/status has no mirror_shards")
	}
	return *status.Shards, nil
}
