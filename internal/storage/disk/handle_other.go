//go:build !linux

package disk

import "os"

// readCached reads nothing, since only Linux has a read that cannot wait.
func (*handle) readCached([]byte, int64) int { return 0 }

func (h *handle) syncData() error { return h.Sync() }

func (*handle) adviseRandom() {}

func setsAside(*os.File) bool { return false }

func (*handle) allocate(int64, int) {}

// uncache does nothing, since only Linux is known to need it.
func (*handle) uncache() error { return nil }
