package transport_test

import (
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/transport"
)

// A lateReader's packets seem to have waited in its socket.
type lateReader struct {
	*netsim.Conn
	waits chan time.Duration
}

func (r lateReader) Waited() time.Duration { return <-r.waits }

func TestALateReplyCountsUntilAnotherComesAndALateTimerForAMoment(t *testing.T) {
	run(t, "backlog", func(t *testing.T) {
		const late = 300 * time.Millisecond
		n := netsim.New(link(100, netsim.Path{Delay: 10 * time.Millisecond}), 1)
		start(t, n, serverAddr, transport.Config{Handler: transport.HandlerFunc(serveContent)}, nil)
		conn, err := n.Listen(callerAddr(0), netsim.Client)
		if err != nil {
			t.Fatal(err)
		}
		reader := lateReader{conn, make(chan time.Duration, 1)}
		caller := transport.New(reader, transport.Config{})
		defer caller.Close()
		defer close(reader.waits)
		for _, wait := range []time.Duration{late, 0, late} {
			reader.waits <- wait
			if _, err := caller.Do(t.Context(), transport.Contact{Addr: serverAddr}, transport.Ask{Body: sized(10)}); err != nil {
				t.Fatal(err)
			}
			if time.Sleep(15 * time.Second); caller.Backlog() != wait {
				t.Errorf("15 s after a wait of %v, the backlog is %v", wait, caller.Backlog())
			}
		}
		if time.Sleep(10 * time.Second); caller.Backlog() != 0 {
			t.Error("the last reply's wait never lapses")
		}
		caller.Overslept(late)
		atOnce := caller.Backlog()
		if time.Sleep(time.Second); atOnce != late || caller.Backlog() != 0 {
			t.Errorf("after a late timer it is %v, and then %v", atOnce, caller.Backlog())
		}
	})
}
