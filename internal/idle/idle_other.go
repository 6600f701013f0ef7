//go:build !linux

package idle

import "time"

// Clock returns nil, since this system is not known to tell.
func Clock() func() time.Duration { return nil }
