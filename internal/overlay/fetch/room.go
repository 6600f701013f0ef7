package fetch

import "sync"

// A room is the memory that a fetch has been granted. What a lie has taken is used
// again, so liars cost the request no more than the largest of them. It is safe for concurrent use.
type room struct {
	more func(bytes int) error

	mu    sync.Mutex
	spare int
}

func (r *room) take(bytes int) error {
	r.mu.Lock()
	reused := min(r.spare, bytes)
	r.spare -= reused
	if r.mu.Unlock(); reused == bytes {
		return nil
	}
	return r.more(bytes - reused)
}

func (r *room) free(bytes int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.spare += bytes
}
