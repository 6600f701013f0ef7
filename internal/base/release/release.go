// Package release names the version of the programs.
package release

import "runtime/debug"

// packaged is the version of a package or an archive. Their build sets it with the linker's -X.
var packaged string

// Version is the package's, or what the go command has made of the commit or its tag.
func Version() string {
	if packaged != "" {
		return "tracewell " + packaged
	}
	if info, ok := debug.ReadBuildInfo(); ok {
		return "tracewell " + info.Main.Version
	}
	return "tracewell"
}
