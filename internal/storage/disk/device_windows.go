package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
)

// Windows has the clients, which hold no folder. It cannot sync a folder, on which a peer's receipts rest.
var errWindows = fmt.Errorf("%w: peers, bridges and archive folders need Linux or macOS", errors.ErrUnsupported)

func (*Dir) lock() error { return errWindows }

func (*Dir) available() (int64, error) { return 0, errWindows }

func measureUnit(*os.Root) int64 { return blockSize }

func fileLimit() int { return 1 << 24 }

func inheritOwner(*os.File, fs.FileInfo) {}
