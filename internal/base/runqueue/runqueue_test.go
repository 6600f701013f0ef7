package runqueue

import (
	"fmt"
	"testing"
	"testing/fstest"
	"testing/synctest"
	"time"
)

type fakeFiles fstest.MapFS

func (f fakeFiles) text(file string) string {
	text, _ := fstest.MapFS(f).ReadFile(file)
	return string(text)
}

func (f fakeFiles) names(folder string) (names []string) {
	entries, _ := fstest.MapFS(f).ReadDir(folder)
	for _, e := range entries {
		names = append(names, e.Name())
	}
	return names
}

func TestAProcessIsStarvedWhileItMostlyWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		threads := fstest.MapFS{}
		g := Gauge{root: fakeFiles(threads)}
		for _, step := range []struct {
			name, first, second string
			want                Queue
		}{
			{"the kernel keeps no count", "", "", Short},
			{"short waits", "100 50 1\n", "100 50 1\n", Short},
			{"one thread waits long", "200 100 2\n", "100 500 2\n", Starving},
			{"that has passed", "300 150 3\n", "100 500 2\n", Short},
			{"it waits twice as long as it runs", "400 350 4\n", "100 500 2\n", Long},
			{"a thread has ended", "410 2000 5\n", "", Short},
		} {
			threads["proc/self/task/7/schedstat"], threads["proc/self/task/8/schedstat"] = &fstest.MapFile{Data: []byte(step.first)}, &fstest.MapFile{Data: []byte(step.second)}
			if time.Sleep(minSpan); g.Queue() != step.want {
				t.Errorf("%s: the queue is not %v", step.name, step.want)
			}
		}
	})
}

func TestAProcessWithAnIdleCoreIsNotStarved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		root := fstest.MapFS{"proc/self/status": {Data: []byte("Name:\ttracewell\nCpus_allowed:\t00000000,00000006\nCpus_allowed_list:\t1-2\n")}}
		g := Gauge{root: fakeFiles(root)}
		var idle [3]int
		throttled := 0
		for i, step := range []struct {
			name      string
			idle      [3]int
			throttled int
			want      Queue
		}{
			{"all cores are full", [3]int{}, 0, Starving},
			{"its cores are mostly idle", [3]int{0, 90, 90}, 0, Short},
			{"one of them is half idle", [3]int{0, 50, 0}, 0, Short},
			{"less than that", [3]int{0, 20, 20}, 0, Long},
			{"they are nearly full", [3]int{0, 10, 10}, 0, Starving},
			{"only a core that it may not use is idle", [3]int{100, 0, 0}, 0, Starving},
			{"a quota keeps it from idle cores", [3]int{90, 90, 90}, 3, Starving},
			{"it is within the quota again", [3]int{90, 90, 90}, 0, Short},
		} {
			stat := fmt.Appendf(nil, "cpu  1 0 0 0 %d 0 0 0 0 0\n", 1000*i)
			for core := range idle {
				idle[core] += step.idle[core]
				stat = fmt.Appendf(stat, "cpu%d %d 0 0 %d 0 0 0 0 0 0\n", core, 100*(i+1)-idle[core], idle[core])
			}
			throttled += step.throttled
			root["proc/stat"] = &fstest.MapFile{Data: append(stat, "intr 1 2 3\n"...)}
			root["sys/fs/cgroup/cpu.stat"] = &fstest.MapFile{Data: fmt.Appendf(nil, "usage_usec 1\nnr_throttled %d\n", throttled)}
			root["proc/self/task/7/schedstat"] = &fstest.MapFile{Data: fmt.Appendf(nil, "%d %d 1\n", 10*(i+1), 100*(i+1))}
			if time.Sleep(minSpan); g.Queue() != step.want {
				t.Errorf("%s: the queue is not %v", step.name, step.want)
			}
		}
	})
}
