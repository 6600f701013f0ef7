//go:build open

package census_test

import (
	"testing"
	"time"
)

func TestACheckFromBesideAPeerFailsSoonAfterAPortCloses(t *testing.T) {
	checkAfterAPortCloses(t, 15*time.Second)
}
