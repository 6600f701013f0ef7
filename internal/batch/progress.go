package batch

import (
	"fmt"
	"io"
	"time"

	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"

	"github.com/larchain/tracewell/internal/query"
)

// logInterval is the time between lines of progress where there is no bar.
const logInterval = 10 * time.Second

// Progress tells a person how a batch is going, and of each refusal.
type Progress struct {
	w                    io.Writer
	display              *mpb.Progress // nil without a bar
	bar                  *mpb.Bar
	total, seen, refused int64
	first                query.Reason
	started, logged      time.Time
}

// NewProgress starts to show progress through total targets, as a bar or as
// occasional lines. The caller must call [Progress.Finish].
func NewProgress(w io.Writer, total int64, bar bool) *Progress {
	p := &Progress{w: w, total: total, started: time.Now(), logged: time.Now()}
	if bar {
		p.display = mpb.New(mpb.WithOutput(w), mpb.WithWidth(40), mpb.WithAutoRefresh())
		p.bar = p.display.AddBar(total,
			mpb.PrependDecorators(decor.CountersNoUnit("tracing %d of %d")),
			mpb.AppendDecorators(decor.AverageETA(decor.ET_STYLE_GO), decor.Name(" left")))
	}
	return p
}

// Report serves as [Job.Report].
func (p *Progress) Report(t query.Target, refusal *query.Refusal) {
	w := p.w
	if p.bar != nil {
		w = p.display // which prints above the bar
	}
	if refusal != nil {
		fmt.Fprintf(w, "%v: %v\n", t, refusal)
		if p.refused++; p.refused == 1 {
			p.first = refusal.Reason
		}
	}
	if p.seen++; p.bar != nil {
		p.bar.Increment()
	} else if time.Since(p.logged) >= logInterval {
		p.logged = time.Now()
		fmt.Fprintf(w, "tracing %d of %d\n", p.seen, p.total)
	}
}

// Finish sums up a run that ended with err. It returns err, or else a refusal
// if any target was refused.
func (p *Progress) Finish(err error) error {
	if p.bar != nil {
		p.bar.Abort(false)
		p.display.Wait()
	}
	fmt.Fprintf(p.w, "%d of %d verified and written, in %v\n", p.seen-p.refused, p.total, time.Since(p.started).Round(time.Millisecond))
	if err == nil && p.refused > 0 {
		return query.Refuse(p.first, "%d of %d targets have no line", p.refused, p.total)
	}
	return err
}
