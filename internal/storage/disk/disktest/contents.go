package disktest

import "slices"

const pageSize = 4096

// The contents of a file are pages that never change, so that copies share
// them. Bytes past the end of a short page are zero.
type contents struct {
	pages [][]byte
	size  int64
}

func (c contents) clone() contents { return contents{slices.Clone(c.pages), c.size} }

// page returns a page, which is nil if it has never been written.
func (c contents) page(i int) []byte {
	if i < len(c.pages) {
		return c.pages[i]
	}
	return nil
}

func (c *contents) resize(size int64) {
	n := int((size + pageSize - 1) / pageSize)
	if n < len(c.pages) {
		c.pages = slices.Delete(c.pages, n, len(c.pages))
	}
	c.pages = append(c.pages, make([][]byte, n-len(c.pages))...)
	if last := int(size % pageSize); last > 0 && last < len(c.pages[n-1]) {
		c.pages[n-1] = c.pages[n-1][:last]
	}
	c.size = size
}

func (c *contents) read(p []byte, off int64) {
	clear(p)
	for len(p) > 0 {
		page, at := c.pages[off/pageSize], int(off%pageSize)
		n := min(len(p), pageSize-at)
		copy(p[:n], page[min(at, len(page)):])
		p, off = p[n:], off+int64(n)
	}
}

func (c *contents) write(p []byte, off int64) {
	if len(p) > 0 {
		c.resize(max(c.size, off+int64(len(p))))
	}
	for len(p) > 0 {
		old, at := c.pages[off/pageSize], int(off%pageSize)
		n := min(len(p), pageSize-at)
		page := make([]byte, max(len(old), at+n))
		copy(page, old)
		copy(page[at:], p[:n])
		c.pages[off/pageSize] = page
		p, off = p[n:], off+int64(n)
	}
}

func (c *contents) flip(off int64, mask byte) {
	if off < c.size {
		var b [1]byte
		c.read(b[:], off)
		c.write([]byte{b[0] ^ mask}, off)
	}
}

// mix returns c with the size and the pages of newer that survive.
func (c contents) mix(newer contents, survives func() bool) contents {
	c = c.clone()
	if survives() {
		c.resize(newer.size)
	}
	for i := range min(len(c.pages), len(newer.pages)) {
		if survives() {
			c.pages[i] = newer.pages[i]
		}
	}
	c.resize(c.size)
	return c
}
