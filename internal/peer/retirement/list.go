package retirement

import (
	"os"
	"path/filepath"
	"strings"

	"github.com/larchain/tracewell/internal/storage/disk"
)

// A full disk still lets a file be overwritten. So a peer keeps one of zeros ready for the list of what it has given up.
const (
	listFile = "retire-list"
	listSize = 16 << 10
	// seeLog ends a list that is not whole.
	seeLog = "what the peer's log lists, since the disk had no room for the whole list"
)

func reserveList(fsys disk.FS) {
	if _, err := fsys.Size(listFile); err != nil {
		if room, _ := fsys.Probe(); room >= listSize {
			_ = disk.Replace(fsys, listFile, make([]byte, listSize))
		}
	}
}

func writeList(fsys disk.FS, lines []string) {
	text := strings.Join(lines, "\n")
	if len(text) >= listSize-1 {
		text = text[:strings.LastIndexAny(text[:listSize-len(seeLog)-3], " ,\n")+1] + "\n" + seeLog
	}
	if fsys.WriteAt(listFile, []byte(text+"\n\x00"), 0) != nil || fsys.Sync(listFile) != nil {
		_ = fsys.Remove(listFile)
	}
}

func readList(dir string) []string {
	file, _ := os.ReadFile(filepath.Join(dir, listFile))
	if text, _, whole := strings.Cut(string(file), "\n\x00"); whole {
		return strings.Split(text, "\n")
	}
	return []string{seeLog}
}
