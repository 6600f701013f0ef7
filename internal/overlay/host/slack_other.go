//go:build !linux

package host

import "time"

// setTimerSlack does nothing, since only Linux has such a setting.
func setTimerSlack(time.Duration) {}
