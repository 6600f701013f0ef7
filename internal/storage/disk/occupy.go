package disk

import (
	"errors"

	"github.com/larchain/tracewell/internal/base/occupant"
)

// Occupy is [Open] for one kind of program. It refuses another's folder, and leaves that as it is.
func Occupy(path string, k occupant.Kind) (*Dir, error) {
	d, err := Open(path)
	if err != nil {
		return nil, err
	}
	if err := occupant.Check(path, k); err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}
