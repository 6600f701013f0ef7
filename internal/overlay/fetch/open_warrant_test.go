//go:build open

package fetch_test

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestACommandComesToThreeLegsWithAHolderThatItHasNotMet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newPassingWorld(t).tracer()
		for range 50 {
			c.trace(0)
			c.restart()
			time.Sleep(20 * time.Second)
		}
		if took := c.trace(1); took >= 4*oneWay {
			t.Errorf("it took %v", took)
		}
	})
}
