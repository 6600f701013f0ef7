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
	var held term
	now := time.Now()
	held.update(now, grant{}, nil)
	held.update(now, grant{}, errGivenBack)
	if wait := nextRequest(held.ends.Sub(now)); wait > answerTime {
		t.Errorf("it waits for %v", wait)
	}
}
