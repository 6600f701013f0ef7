package catalog

import (
	"testing"

	"github.com/larchain/tracewell/internal/proof/item"
)

func TestOnlyATrueAndWholeCopyMatches(t *testing.T) {
	bundle := item.Item{Key: item.BundleKey(7), Block: 7, Parts: []item.Part{
		{Data: []byte("head")}, {Data: []byte("tape"), Blobs: []item.Blob{item.NewBlob([]byte("code"))}},
	}}
	c := New()
	c.Add(7, []item.Item{bundle})
	for name, change := range map[string]func(*item.Record){
		"true":        func(*item.Record) {},
		"other key":   func(r *item.Record) { r.Key = item.BundleKey(8) },
		"other block": func(r *item.Record) { r.Block++ },
		"cut":         func(r *item.Record) { r.Parts = r.Parts[:1] },
		"changed":     func(r *item.Record) { r.Parts[1].Data = []byte("tap") },
		"no code":     func(r *item.Record) { r.Parts[1].Blobs = nil },
		"other code":  func(r *item.Record) { r.Parts[1].Blobs[0].Packed = item.NewBlob([]byte("cod")).Pack().Packed },
	} {
		r := bundle.Pack(nil, item.Blob.Pack)
		change(r)
		if _, ok := c.Match(r); ok != (name == "true") {
			t.Errorf("%s: matches: %v", name, ok)
		}
	}
	if !c.HasPart(bundle.Key, 1, bundle.Parts[1]) || c.HasPart(bundle.Key, 0, bundle.Parts[1]) || c.HasPart(bundle.Key, 2, item.Part{}) {
		t.Error("a part is known at the wrong index")
	}
}
