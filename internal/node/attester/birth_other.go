//go:build !linux

package attester

import (
	"errors"
	"os"
)

// birth is the same for a file and its copies, since only Linux tells them apart.
func birth(string) (string, error) { return "", nil }

func createUnnamed(string) (*os.File, error) { return nil, errors.ErrUnsupported }

func nameFile(*os.File, string) error { return errors.ErrUnsupported }

func supersede(_ string, _ []byte, replace func() error) error { return replace() }
