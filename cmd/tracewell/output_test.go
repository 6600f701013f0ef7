package main

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestASpoolWaitsOnceForAStalledReaderAndCountsWhatItLoses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, w := io.Pipe()
		s, began := &spool{to: w}, time.Now()
		const lines, size = 3 * maxSpooled / 1000, 1000
		for i := range lines {
			fmt.Fprintf(s, "%*d\n", size-1, i)
		}
		if waited := time.Since(began); waited != lineTimeout {
			t.Errorf("the writer has waited for %v", waited)
		}
		go func() {
			s.flush(time.Hour)
			fmt.Fprintln(s, "end")
			w.Close()
		}()
		var read []string
		for scanner := bufio.NewScanner(r); scanner.Scan(); {
			read = append(read, strings.TrimSpace(scanner.Text()))
		}
		kept := len(read) - 2
		if kept < maxSpooled/size || read[kept-1] != fmt.Sprint(kept-1) || !strings.Contains(read[kept], fmt.Sprint(lines-kept, " lines were lost")) || read[kept+1] != "end" {
			t.Errorf("%d lines, which end with %q", len(read), read[max(kept-1, 0):])
		}
	})
}
