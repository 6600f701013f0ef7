//go:build !linux

package attester

import (
	"errors"
	"os"
)

func createUnnamed(string) (*os.File, error) { return nil, errors.ErrUnsupported }

func nameFile(*os.File, string) error { return errors.ErrUnsupported }

func supersede(_ string, _ []byte, replace func() error) error { return replace() }
