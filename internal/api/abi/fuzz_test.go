package abi

import (
	"slices"
	"strings"
	"testing"

	"github.com/larchain/tracewell/internal/larchain"
)

// FuzzLogs plays a contract, which may emit any topics and data under the name of a known event.
func FuzzLogs(f *testing.F) {
	d := NewDictionary()
	if err := d.Add([]byte("event Said(string indexed who, int8 indexed mood, bool indexed loud, string text, (bytes, uint8[])[] more)")); err != nil {
		f.Fatal(err)
	}
	for topics := range 4 {
		f.Add(make([]byte, 32*topics), make([]byte, 32))
		f.Add(make([]byte, 32*topics), words("40 80 1 1b 0"))
	}
	f.Fuzz(func(t *testing.T, topics, data []byte) {
		for name := range d.events {
			log := larchain.Log{Topics: []larchain.Hash{name}, Data: data}
			for topic := range slices.Chunk(topics[:len(topics)&^31], 32) {
				log.Topics = append(log.Topics, larchain.Hash(topic))
			}
			if got := text(d.Event(log)); strings.ContainsFunc(got, func(r rune) bool { return r < ' ' }) {
				t.Errorf("a control character in %q", got)
			}
		}
	})
}
