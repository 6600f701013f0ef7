package main

import (
	"fmt"
	"io"
	"os"

	"github.com/larchain/tracewell/internal/api/evidence"
	"github.com/larchain/tracewell/internal/storage/disk"
)

// saveEvidence writes a file, and replaces only one that is empty or is evidence of the same thing.
func saveEvidence(path string, file []byte) error {
	if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() && info.Size() > 0 {
		there, err := os.Open(path)
		if err != nil {
			return err
		}
		defer there.Close()
		subject := evidence.Subject(file)
		start, err := io.ReadAll(io.LimitReader(there, int64(len(subject))))
		if err != nil {
			return err
		}
		if string(start) != string(subject) {
			return fmt.Errorf("%s exists, and is not evidence of the same thing: remove it, or give --evidence another name", path)
		}
	}
	return disk.Publish(path, file)
}
