package planner

const largestBurst = 28

// A burst is how many jobs of a kind may run beyond the fewest. Only a plan starts a job, and a small
// shard's is over long before the next plan. So a burst grows with each quick job, and halves with each slow one.
type burst int

func (b burst) size(fewest int) int { return fewest + int(b) }

func (b burst) after(quick bool) burst {
	if quick {
		return min(b+1, largestBurst)
	}
	return b / 2
}
