package merge

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/larchain/tracewell/internal/lab/record"
	"github.com/larchain/tracewell/internal/lab/workload"
)

func TestOnlyAFinishedLoadHasATime(t *testing.T) {
	r := &Record{Machine: record.Machine{Of: 1}}
	r.add(record.Entry{Machine: &r.Machine})
	r.add(record.Entry{At: 6000, Milestone: new(record.Publishing)})
	r.add(record.Entry{At: 8000, Stored: &record.Stored{Block: 1}})
	r.add(record.Entry{At: 10_000, Placed: &record.Placed{}})
	for machines, want := range map[int]string{
		1: `"load_s":10,"backfill_s":4,"backfill_blocks_per_s":0.25,"unstored":0`,
		2: `"load_s":null,"backfill_s":null,"backfill_blocks_per_s":null,"unstored":1`,
	} {
		r.Machine.Of = machines
		text, err := json.Marshal(measure(Input{Workload: &workload.Workload{Scenario: workload.Scenario{Blocks: 1}}, Records: []*Record{r}}))
		if err != nil || !strings.Contains(string(text), want) {
			t.Errorf("one slice of %d gave %s, %v", machines, text, err)
		}
	}
}
