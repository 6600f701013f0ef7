package repair

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/holdings"
)

func TestPaceUsesIdleTimeAndKeepsDeadlines(t *testing.T) {
	for name, c := range map[string]struct {
		idle        float64
		copies      int
		bytes       int64
		least, most time.Duration
	}{
		"idle":                   {1, 7, 300 << 20, 0, 90 * time.Second},
		"half idle, few left":    {0.3, 3, 300 << 20, 0, 90 * time.Second},
		"half idle, many left":   {0.3, 7, 300 << 20, 3 * time.Minute, 4 * time.Minute},
		"busy":                   {0, 7, 300 << 20, 3 * time.Minute, 4 * time.Minute},
		"busy, much to do":       {0, 7, 1 << 30, 3 * time.Minute, 4 * time.Minute},
		"busy, very much to do":  {0, 7, 4 << 30, 3 * time.Minute, 4 * time.Minute},
		"busy, some to do":       {0, 7, 25 << 20, 2 * time.Minute, 4 * time.Minute},
		"busy, four copies":      {0, 4, 10 << 20, 10 * time.Second, 30 * time.Second},
		"busy, four, much to do": {0, 4, 300 << 20, 30 * time.Second, time.Minute},
		"busy, two copies":       {0, 2, 300 << 20, 0, 0},
		"busy, little to do":     {0, 7, 10 << 20, 90 * time.Second, 2 * time.Minute},
		"busy, next to nothing":  {0, 8, 3 << 20, 0, 20 * time.Second},
		"busy, none lost":        {0, 8, 300 << 20, 45 * time.Minute, 65 * time.Minute},
		"busy, the last copy":    {0, 1, 300 << 20, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				began := time.Now()
				p := pace{turn: make(chan struct{}, 1), idle: func() time.Duration { return time.Duration(c.idle * float64(time.Since(began))) }}
				for left := c.bytes; left > 0; {
					if p.owe(owedFor(left, c.copies, time.Since(began)), c.bytes); p.spend(t.Context(), holdings.PullSize, c.copies) == nil {
						left -= holdings.PullSize
					} else {
						time.Sleep(max(time.Until(p.next(c.copies)), writePause))
					}
				}
				if took := time.Since(began); took < c.least || took > c.most {
					t.Errorf("took %v, want %v to %v", took, c.least, c.most)
				}
			})
		})
	}
}
