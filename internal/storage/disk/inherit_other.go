//go:build !linux

package disk

import (
	"io/fs"
	"os"
)

func inherit(file *os.File, _ string, old fs.FileInfo) { inheritOwner(file, old) }
