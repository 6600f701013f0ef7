package repair

import (
	"testing"

	"github.com/larchain/tracewell/internal/audit"
	"github.com/larchain/tracewell/internal/holdings"
	"github.com/larchain/tracewell/internal/item"
)

func TestASoundHolderDoesNotWaitBehindAnothersSalvage(t *testing.T) {
	holder := &partner{trial: trial{record: audit.Record{}.Pass()}, summary: &holdings.Summary{}, ties: map[item.Shard]*tie{}}
	s := &shard{taken: true}
	s.claimants = []claimant{{partner: holder, claim: &holdings.Claim{Contents: holdings.Contents{{Count: 3}}}}}
	s.outlasted = []*partner{holder}
	if len(s.sources(0)) > 0 {
		t.Error("a holder that ran out of time is not left to a salvage")
	}
	if s.stopSalvage = func() {}; len(s.sources(0)) != 1 {
		t.Error("it is not asked while the salvage is busy with another")
	}
	if holder.salvaging = true; len(s.sources(0)) > 0 {
		t.Error("it is asked by a sync and a salvage at once")
	}
}
