package drive

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/larchain/tracewell/test/system/machine"
	"github.com/larchain/tracewell/test/system/plan"
	"github.com/larchain/tracewell/test/system/record"
)

// A Program is the tracewell program, and who runs it.
type Program struct {
	Path string
	User machine.User
}

// A Setup says what a part of the check is to try, and where.
type Setup struct {
	Program   Program
	Settings  plan.Settings
	Seed      uint64
	Work, Out string
	Log       *record.Writer
}

// Start starts a command that goes on running.
func (p Program) Start(log string, args ...string) (*machine.Process, error) {
	return p.User.Start(log, append([]string{p.Path}, args...)...)
}

// A Result is how a command ended. Its code is -1 if it did not start, or did not end within a minute.
type Result struct {
	Code           int
	Stdout, Stderr string
}

func (r Result) String() string {
	return fmt.Sprintf("exit code %d, stdout %.100q, stderr %.400q", r.Code, r.Stdout, r.Stderr)
}

// Run runs a command to its end.
func (p Program) Run(ctx context.Context, args ...string) Result {
	var stdout bytes.Buffer
	r := p.RunInto(ctx, &stdout, args...)
	r.Stdout = stdout.String()
	return r
}

// RunInto is [Program.Run] with the output sent elsewhere. Into a file, the program does not wait for this busy process to read it.
func (p Program) RunInto(ctx context.Context, stdout io.Writer, args ...string) Result {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	var stderr bytes.Buffer
	cmd := exec.CommandContext(ctx, p.Path, args...)
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = stdout, &stderr, p.User.Attributes()
	if err := cmd.Run(); cmd.ProcessState == nil {
		stderr.WriteString(err.Error())
	}
	return Result{cmd.ProcessState.ExitCode(), "", stderr.String()}
}

var refusal = regexp.MustCompile(`refused: (\w+)(?:: no transaction or block up to block (\d+))?`)

// Outcome reads the result of a trace with --json.
func (r Result) Outcome() record.Outcome {
	if answer, whole := strings.CutSuffix(r.Stdout, "\n"); r.Code == 0 && whole {
		return record.Outcome{Digest: digest([]byte(answer))}
	}
	if match := refusal.FindStringSubmatch(r.Stderr); r.Code == 3 && r.Stdout == "" && match != nil {
		outcome := record.Outcome{Refused: match[1], Message: strings.TrimSpace(r.Stderr)}
		if through, err := strconv.ParseUint(match[2], 10, 64); err == nil {
			outcome.Through = &through
		}
		return outcome
	}
	return record.Outcome{Malformed: r.String()}
}

var bootstrap = regexp.MustCompile(`"bootstrap": \[[^\]]*\]`)

// BootstrapFrom edits a root file to name just the given peers.
func BootstrapFrom(root []byte, addrs ...string) []byte {
	return bootstrap.ReplaceAll(root, fmt.Appendf(nil, `"bootstrap": ["%s"]`, strings.Join(addrs, `", "`)))
}

var attesters = regexp.MustCompile(`"attesters": \[[^\]]*\]`)

// PinOnly edits a root file to name no attesters. Its clients cannot use the index, so they find a hash only by its locator.
func PinOnly(root []byte) []byte { return attesters.ReplaceAll(root, []byte(`"attesters": []`)) }
