// Command files runs the trial on the product's store.
package main

import (
	"errors"

	"github.com/larchain/tracewell/experiments/storage/trial"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/store"
)

type engine struct{ *store.Store }

func (e engine) Drop(shard item.Shard) error {
	bundles, err := e.Summary(shard, item.Bundle, store.All)
	locators, err2 := e.Summary(shard, item.Locator, store.All)
	return errors.Join(err, err2, e.DropProved(store.Proof{Shard: shard, Bundles: bundles, Locators: locators}))
}

func (e engine) Get(key item.Key) error {
	_, err := e.Store.Get(key)
	return err
}

func main() {
	trial.Main(func(path string) (trial.Engine, error) {
		dir, err := disk.Open(path)
		if err != nil {
			return nil, err
		}
		quota, err := disk.NewQuota(dir, 1<<40)
		if err != nil {
			return nil, err
		}
		s, err := store.Open(quota, store.Config{Sharding: trial.Sharding})
		return engine{s}, err
	})
}
