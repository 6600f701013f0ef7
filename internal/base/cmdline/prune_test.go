package cmdline

import (
	"testing"

	"github.com/alecthomas/kong"
)

type runs struct {
	Flag int
	ran  bool
}

func (r *runs) Run() error {
	r.ran = true
	return nil
}

func TestAPrunedCommandRunsAlone(t *testing.T) {
	var cli struct {
		A runs `cmd:""`
		B struct {
			C runs `cmd:""`
			D runs `cmd:""`
		} `cmd:""`
	}
	command, err := Parse(kong.Must(&cli), []string{"b", "d", "--flag", "3"})
	if err != nil {
		t.Fatal(err)
	}
	Prune(command)
	if err := command.Run(); err != nil || !cli.B.D.ran || cli.B.D.Flag != 3 || len(command.Model.Leaves(false)) != 1 {
		t.Errorf("%+v, %d commands: %v", cli, len(command.Model.Leaves(false)), err)
	}
}
