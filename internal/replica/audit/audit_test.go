package audit

import (
	"testing"

	"github.com/larchain/tracewell/internal/replica/holdings"
)

func TestRecord(t *testing.T) {
	// A history has + for a pass, - for a failure and ! for an invalid proof.
	for history, want := range map[string]string{
		"": "unknown", "-": "unknown", "+": "sound", "+-": "sound", "+-+-+-": "sound", "-+": "sound",
		"--": "failing", "+--": "failing", "+--+": "failing", "+--++": "sound", "--+-+-+": "failing",
		"+!": "failing", "+!+++++": "failing",
	} {
		var r Record
		for _, outcome := range history {
			r = map[rune]func() Record{'+': r.Pass, '-': r.Fail, '!': r.Condemn}[outcome]()
		}
		if r.Sound() != (want == "sound") || r.Failing() != (want == "failing") {
			t.Errorf("%q: sound %v, failing %v; want %s", history, r.Sound(), r.Failing(), want)
		}
	}
}

func TestRetriesBackOff(t *testing.T) {
	if _, again := (Record{}).Pass().Retry(); again {
		t.Error("a sound peer is retried")
	}
	r := Record{}.Fail()
	for range maxStrikes - 1 {
		before, _ := r.Retry()
		r = r.Fail()
		if after, again := r.Retry(); !again || after <= before {
			t.Errorf("the wait went from %v to %v", before, after)
		}
	}
}

func TestDrawWeighsClaimsByTheirItems(t *testing.T) {
	claims := []holdings.Claim{
		{Shard: 1, Contents: holdings.Contents{{Count: 10}, {}}},
		{Shard: 2},
		{Shard: 3, Contents: holdings.Contents{{Count: 90}, {}}},
	}
	small := 0
	for range 10_000 {
		a := Draw(claims, 100)
		if a.Probes[0].Claim.Count == 0 || a.Probes[1].Claim.Count > 0 {
			t.Fatalf("an audit of bundles alone is %+v", a)
		}
		if a.Probes[0].Section.Shard == 1 {
			small++
		}
	}
	if small < 750 || small > 1250 { // eight standard deviations
		t.Errorf("a tenth of the items was drawn %d times in 10,000", small)
	}
	if Draw(claims[1:2], 100).Probes != (Audit{}).Probes {
		t.Error("an empty claim can be audited")
	}
}
