// Package cmdline has what the programs' command lines share.
package cmdline

import (
	"fmt"
	"reflect"
	"strings"

	"github.com/alecthomas/kong"
)

// Parse is the parser's own, but it refuses a flag that is given an empty text.
// Such a value is nearly always an unset variable, and the command would take it for a flag that was left out.
func Parse(parser *kong.Kong, args []string) (*kong.Context, error) {
	command, err := parser.Parse(args)
	if err != nil {
		return command, err
	}
	for _, given := range command.Path {
		if flag := given.Flag; flag != nil && hasEmptyText(flag.Target) {
			return command, fmt.Errorf("--%s: the value is empty; give one, or leave the flag out", flag.Name)
		}
	}
	return command, nil
}

func hasEmptyText(target reflect.Value) bool {
	switch value := target.Interface().(type) {
	case string:
		return value == ""
	case []string:
		return strings.Join(value, "") == ""
	}
	return false
}

// Prune lets go of every command but the chosen one. Their flags are a quarter of what the collector has to scan in a new process.
func Prune(command *kong.Context) {
	for node := command.Selected(); node != nil && node.Parent != nil; node = node.Parent {
		node.Parent.Children = []*kong.Node{node}
	}
}
