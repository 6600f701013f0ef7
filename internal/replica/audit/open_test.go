//go:build open

package audit_test

import (
	"testing"
	"testing/synctest"

	"github.com/larchain/tracewell/internal/peer"
)

func TestAnHonestSlowHolderOfALongPartPassesItsAudit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if err := auditLoneHolder(t, 2<<20, func(cfg *peer.Config) { cfg.UploadLimit = 64_000 }); err != nil {
			t.Errorf("an honest holder on a 64 KB/s line failed: %v", err)
		}
	})
}
