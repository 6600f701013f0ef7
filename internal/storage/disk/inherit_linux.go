package disk

import (
	"io/fs"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// inherit gives a file the owner, the group and the extended attributes of the one at a path. Those include its access list and its SELinux label.
func inherit(file *os.File, path string, old fs.FileInfo) {
	inheritOwner(file, old)
	const most = 64 << 10 // the kernel's limit for the list, and for each value
	buffer := make([]byte, most)
	n, _ := unix.Listxattr(path, buffer)
	for name := range strings.SplitSeq(string(buffer[:max(n, 0)]), "\x00") {
		if n, err := unix.Getxattr(path, name, buffer); err == nil {
			_ = unix.Fsetxattr(int(file.Fd()), name, buffer[:n], 0)
		}
	}
}
