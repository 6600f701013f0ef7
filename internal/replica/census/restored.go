package census

import (
	"sync/atomic"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/storage/disk"
)

// birthFile has its own [disk.Birth], and the CRC-32 of that. So a copy of it names another file.
const birthFile = "birth"

// A provenance says whether a peer runs on a copy of its folder, which may be older than what it has held since.
// No peer can tell it otherwise, since all may have been restored together. It is safe for concurrent use.
type provenance struct {
	folder   disk.FS
	birth    func(name string) string
	restored atomic.Bool
}

func newProvenance(folder disk.FS, birth func(name string) string) *provenance {
	p := &provenance{folder: folder, birth: birth}
	if birth == nil {
		return p
	}
	saved, _ := disk.ReadFile(folder, birthFile) // without it, nothing shows a copy
	if r := codec.Unseal(saved); r.Err() != nil {
		p.save()
	} else {
		p.restored.Store(string(r.Rest()) != birth(birthFile))
	}
	return p
}

// confirm takes a bridge's word that the history is current.
func (p *provenance) confirm() {
	if p.restored.Swap(false) {
		p.save()
	}
}

// save leaves it to the store to report a folder that takes no writes.
func (p *provenance) save() {
	if disk.Replace(p.folder, birthFile, nil) == nil && p.folder.WriteAt(birthFile, codec.Seal([]byte(p.birth(birthFile))), 0) == nil {
		_ = p.folder.Sync(birthFile)
	}
}
