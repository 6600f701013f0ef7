package portmap

import (
	"errors"
	"testing"
	"time"
)

func TestOnlyAPermanentMappingOutlastsItsLeaseUnrenewed(t *testing.T) {
	for _, permanent := range []bool{true, false} {
		var held term
		now := time.Now()
		held.update(now, grant{permanent: permanent}, nil)
		for range 2 * lease / renewEvery {
			now = now.Add(renewEvery)
			held.update(now, grant{unrenewed: true}, nil)
		}
		if held.update(now, grant{}, errors.New("no answer")); held.ends.After(now) != permanent {
			t.Errorf("permanent %v: it ends in %v", permanent, held.ends.Sub(now))
		}
	}
}

func TestAPortThatWasGivenBackIsAskedForAtOnce(t *testing.T) {
	for _, restarted := range []bool{false, true} {
		var held term
		now := time.Now()
		if !restarted {
			held.update(now, grant{}, nil)
		}
		held.update(now, grant{}, errGivenBack)
		if wait := nextRequest(held.ends.Sub(now)); wait > answerTime {
			t.Errorf("restarted %v: it waits for %v", restarted, wait)
		}
	}
}

func TestARouterThatAllowsNoChangeIsAskedEverLess(t *testing.T) {
	var held term
	now := time.Now()
	held.update(now, grant{}, nil)
	requests := 0
	for end := now.Add(lease); now.Before(end); now = now.Add(nextRequest(held.ends.Sub(now))) {
		held.update(now, grant{}, errGivenBack)
		requests++
	}
	if requests > 40 {
		t.Errorf("%d requests in %v", requests, lease)
	}
}
