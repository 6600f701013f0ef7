//go:build open

package main

import "testing"

func TestAFolderThatIsLeftOnAnotherMachineSignsNoSecondHistory(t *testing.T) { moveAndGoBack(t, true) }
