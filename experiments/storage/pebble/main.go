// Command pebble runs the trial on Pebble, set up to be small: the least
// caches, no compression, and bundles kept out of compactions.
package main

import (
	"context"
	"encoding/binary"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/larchain/tracewell/experiments/storage/trial"
	"github.com/larchain/tracewell/internal/proof/item"
)

type engine struct{ *pebble.DB }

func prefix(shard item.Shard) []byte { return binary.BigEndian.AppendUint16(nil, uint16(shard)) }

func encode(key item.Key) []byte {
	return append(append(prefix(trial.Sharding.Of(key)), byte(key.Kind)), key.Name[:]...)
}

func (e engine) Put(items []item.Verified) error {
	batch := e.NewBatch()
	for _, v := range items {
		it := v.Item()
		if e.Get(it.Key) == nil {
			continue
		}
		value := append(append(binary.AppendUvarint(nil, it.Block), v.Stub()...), it.Parts[0].Data...)
		if err := batch.Set(encode(it.Key), value, nil); err != nil {
			return err
		}
	}
	return errors.Join(batch.Commit(pebble.Sync), batch.Close())
}

func (e engine) Get(key item.Key) error {
	_, closer, err := e.DB.Get(encode(key))
	if err != nil {
		return err
	}
	return closer.Close()
}

func (e engine) Drop(shard item.Shard) error {
	from, to := prefix(shard), prefix(shard+1)
	return errors.Join(e.DeleteRange(from, to, pebble.Sync), e.Compact(context.Background(), from, to, false))
}

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any)  {}
func (quiet) Errorf(string, ...any) {}

func main() {
	trial.Main(func(dir string) (trial.Engine, error) {
		options := &pebble.Options{
			FormatMajorVersion: pebble.FormatNewest, CacheSize: 2 << 20, MemTableSize: 4 << 20, Logger: quiet{pebble.DefaultLogger},
			// The default ends the process.
			EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}},
		}
		options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
		options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
			return pebble.ValueSeparationPolicy{
				Enabled: true, MinimumSize: 4096, MaxBlobReferenceDepth: 10, RewriteMinimumAge: time.Minute, TargetGarbageRatio: 0.1,
			}
		}
		db, err := pebble.Open(dir, options)
		return engine{db}, err
	})
}
