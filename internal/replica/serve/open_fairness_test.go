//go:build open

package serve_test

import "testing"

// Now and then an audit of the long block overflows the holder's line, which has just become slower.
func TestAuditsDoNotSlowAClientOfABusyHolder(t *testing.T) {
	for run := 0; run < 40 && !t.Failed(); run++ {
		readAmongOtherHosts(t, true)
	}
}
