package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// A Dir opens nothing outside its folder, since whoever can write there could then have it change any file.
// So a link that leads out stands for a file that may not be opened, which costs only that file.
var errLeadsOut = fmt.Errorf("%w: it is a link that leads out of the folder. Put the file itself there; only the whole folder may be a link", fs.ErrPermission)

// leadsOut reports whether d.root failed because a name is such a link. Any other failure comes from the system.
func (d *Dir) leadsOut(name string, err error) bool {
	if _, ofSystem := errors.AsType[syscall.Errno](err); err == nil || ofSystem {
		return false
	}
	link, err := d.root.Lstat(name)
	return err == nil && link.Mode().Type() == fs.ModeSymlink
}

// stat follows any link. One to a disk that is not mounted must not pass for no file.
func (d *Dir) stat(name string) (fs.FileInfo, error) {
	info, err := d.root.Stat(name)
	if !d.leadsOut(name, err) {
		return info, d.withPath(err)
	}
	path := filepath.Join(d.path, name)
	if info, err = os.Stat(path); err != nil {
		return nil, fmt.Errorf("%s is a link to a file that cannot be found. Put that file in its place, or delete the link if it is lost", path)
	}
	return info, nil
}
