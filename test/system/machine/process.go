// Package machine does to one Linux host what the world does: it kills processes, cuts the power to a disk,
// and drops packets. It needs root.
package machine

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

// A Process is a child whose output goes to a log. It dies with its parent.
type Process struct {
	cmd   *exec.Cmd
	ended chan struct{}
	peak  atomic.Int64
}

// Start starts a process as the user.
func (u User) Start(log string, argv ...string) (*Process, error) {
	out, err := os.OpenFile(log, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	if err != nil {
		return nil, err
	}
	defer out.Close()
	p := &Process{cmd: exec.Command(argv[0], argv[1:]...), ended: make(chan struct{})}
	p.cmd.Stdout, p.cmd.Stderr = out, out
	p.cmd.SysProcAttr = u.Attributes()
	if err := p.cmd.Start(); err != nil {
		return nil, err
	}
	go func() {
		_ = p.cmd.Wait() // Wait reports the exit status.
		close(p.ended)
	}()
	return p, nil
}

// PID is the process's number.
func (p *Process) PID() int { return p.cmd.Process.Pid }

// UDPPort finds the port of the process's one UDP socket.
func (p *Process) UDPPort() (uint16, error) {
	out, err := exec.Command("ss", "-Huanp").Output()
	sockets := regexp.MustCompile(fmt.Sprintf(`:(\d+) .*pid=%d,`, p.PID())).FindAllSubmatch(out, -1)
	if err != nil || len(sockets) != 1 {
		return 0, errors.Join(fmt.Errorf("process %d has %d UDP sockets", p.PID(), len(sockets)), err)
	}
	port, err := strconv.ParseUint(string(sockets[0][1]), 10, 16)
	return uint16(port), err
}

// Signal sends a signal. It fails if the process has ended.
func (p *Process) Signal(s syscall.Signal) error { return p.cmd.Process.Signal(s) }

// Wait returns nil once the process has exited with 0.
func (p *Process) Wait(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return fmt.Errorf("still running: %w", context.Cause(ctx))
	case <-p.ended:
	}
	if !p.cmd.ProcessState.Success() {
		return errors.New(p.cmd.ProcessState.String())
	}
	return nil
}

// Kill ends the process at once. It fails if the process had ended by itself.
func (p *Process) Kill() error {
	err := p.Signal(syscall.SIGKILL)
	<-p.ended
	if err != nil {
		return fmt.Errorf("it had ended by itself: %v", p.cmd.ProcessState)
	}
	return nil
}

// Stop interrupts the process. It fails unless that makes it exit with 0 in 20 s.
func (p *Process) Stop() error {
	if p.Signal(syscall.SIGTERM) != nil {
		return p.Kill()
	}
	ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
	defer cancel()
	err := p.Wait(ctx)
	_ = p.Kill() // In case it has not ended.
	return err
}

// WatchMemory notes the process's peak until it ends. The kernel's own figure after that would
// include this program's memory, which a child shares until it has started.
func (p *Process) WatchMemory() {
	for {
		p.peak.Store(p.PeakResident())
		select {
		case <-p.ended:
			return
		case <-time.After(20 * time.Millisecond):
		}
	}
}

// PeakResident is the most memory that the process has had, in bytes, if it runs or was watched.
func (p *Process) PeakResident() int64 { return max(p.peak.Load(), PeakResident(p.PID())) }

// PeakResident is the most memory that a running process has had, in bytes, or 0 if it has ended.
func PeakResident(pid int) int64 {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	figure, _, _ := strings.Cut(rest, "kB")
	kib, _ := strconv.ParseInt(strings.TrimSpace(figure), 10, 64)
	return kib << 10
}

// tool runs a system's program.
func tool(argv ...string) error {
	if out, err := exec.Command(argv[0], argv[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", strings.Join(argv, " "), err, out)
	}
	return nil
}
