package runqueue

import (
	"io"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// keptShare is the part of the process's limit on open files that may stay open here.
const keptShare = 32

// kernelFiles reads what the kernel makes up in memory. No such call waits, so Go's scheduler is not told
// of it: that would wake its monitor thread. Files stay open, since finding one costs several times as much as reading it.
type kernelFiles struct {
	open   map[string]uintptr
	buffer []byte
}

func (k *kernelFiles) text(file string) string { return string(k.readAll(file, unix.SYS_READ)) }

func (k *kernelFiles) names(folder string) []string {
	_, _, names := unix.ParseDirent(k.readAll(folder, unix.SYS_GETDENTS64), -1, nil)
	return names
}

// readAll repeats a call that reads, until that brings nothing. The result lasts until the next readAll.
func (k *kernelFiles) readAll(name string, read uintptr) []byte {
	const leastRoom = 1024
	fd, kept := k.open[name]
	if !kept {
		path, cwd := []byte("/"+name+"\x00"), unix.AT_FDCWD
		var errno unix.Errno
		if fd, _, errno = unix.RawSyscall6(unix.SYS_OPENAT, uintptr(cwd), uintptr(unsafe.Pointer(&path[0])), unix.O_RDONLY|unix.O_CLOEXEC, 0, 0, 0); errno != 0 {
			return nil
		}
		if !k.keep(name, fd) {
			defer unix.RawSyscallNoError(unix.SYS_CLOSE, fd, 0, 0)
		}
	}
	unix.RawSyscallNoError(unix.SYS_LSEEK, fd, 0, io.SeekStart)
	for k.buffer = k.buffer[:0]; ; {
		k.buffer = slices.Grow(k.buffer, leastRoom)
		room := k.buffer[len(k.buffer):cap(k.buffer)]
		n, _, errno := unix.RawSyscall(read, fd, uintptr(unsafe.Pointer(&room[0])), uintptr(len(room)))
		if errno != 0 && kept { // Its thread has ended, and another may have the name.
			unix.RawSyscallNoError(unix.SYS_CLOSE, fd, 0, 0)
			delete(k.open, name)
		}
		if errno != 0 || n == 0 {
			return k.buffer
		}
		k.buffer = k.buffer[:len(k.buffer)+int(n)]
	}
}

func (k *kernelFiles) keep(name string, fd uintptr) bool {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil || uint64(len(k.open)) >= min(limit.Cur/keptShare, 64) {
		return false
	}
	if k.open == nil {
		k.open = map[string]uintptr{}
	}
	k.open[name] = fd
	return true
}
