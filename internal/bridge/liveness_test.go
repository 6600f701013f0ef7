package bridge

import (
	"slices"
	"testing"

	"github.com/larchain/tracewell/internal/proof/item"
)

// rollCall stores one lot on exactly five peers, and then runs its liveness check. It returns that, and the peers that have signed.
func rollCall(t *testing.T, answers func(p *peer, first []*peer, signers int) bool) (*livenessCheck, []*peer) {
	t.Helper()
	pl, lots := oneShard(1)
	r := &livenessCheck{priority: backfill, unstored: 1}
	lots[0].tickets = []ticket{{group: &group{livenessCheck: r}}}
	offers := pl.take(wideBudget(laneData)).offers
	var signers []*peer
	sign := func() {
		pl.conclude(outcome{offer: offers[0], held: []bool{true}}, pl.now)
		signers, offers = append(signers, offers[0].peer), offers[1:]
	}
	for range item.Quorum {
		sign()
	}
	for step := range 100 {
		pl.tick(pl.now.Add(minBackoff))
		do := pl.take(wideBudget(laneData))
		if len(do.decided) > 0 {
			return r, signers
		}
		for _, c := range do.pings {
			pl.pinged(c, answers(c.peer, signers[:item.Quorum], len(signers)))
		}
		if step%4 == 3 && len(offers) > 0 {
			sign()
		}
	}
	t.Fatal("the check is not decided")
	return nil, nil
}

func TestOneLostPingHasNoBlockReadAgain(t *testing.T) {
	r, signers := rollCall(t, func(p *peer, first []*peer, _ int) bool { return p != first[0] })
	if r.failed || len(signers) != item.Quorum+1 {
		t.Errorf("failed: %v, with %d signers", r.failed, len(signers))
	}
}

// Four answer, and have died by the time that the next has signed.
func TestAFurtherSignerDoesNotCountWithEarlierAnswers(t *testing.T) {
	r, _ := rollCall(t, func(p *peer, first []*peer, signers int) bool {
		return !slices.Contains(first, p) || p != first[0] && signers == item.Quorum
	})
	if !r.failed {
		t.Error("the block was stored on three live hosts")
	}
}
