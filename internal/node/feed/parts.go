package feed

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"slices"
	"strconv"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

// Parts yields every part of a final block, even those that do not fit into its bundle. An attester must replay them all.
type Parts func(ctx context.Context, block uint64) iter.Seq2[item.Part, error]

// usualPart is the most that is read on a follower's word alone. It has room for all the code of a genesis file, which no gas bounds.
const usualPart = 1 << 30

// AllowLongParts has [Remote.Parts] read a part that is longer than 1 GiB, by as much as more gives for its block. Call it before any request.
func (r *Remote) AllowLongParts(more func(ctx context.Context, block uint64) (uint64, error)) {
	r.more = more
}

// checkLength bounds what a lying follower can make its reader hold.
func (r *Remote) checkLength(ctx context.Context, block, size uint64) (err error) {
	var more uint64
	if size > usualPart && r.more != nil {
		more, err = r.more(ctx, block)
	}
	if err == nil && size > usualPart+more {
		err = errors.New("a part is too long")
	}
	return err
}

// serveParts sends each part after its length, and then a length of 0.
func (s *Server) serveParts(w http.ResponseWriter, r *http.Request) {
	block, err := strconv.ParseUint(r.PathValue("block"), 10, 64)
	if err != nil {
		writeError(w, errBadPath)
		return
	}
	lane := s.gate.laneOf(r)
	next, stop := iter.Pull2(s.cfg.Parts(r.Context(), block))
	defer stop()
	w.Header().Set("Content-Type", "application/octet-stream")
	for begun, ended := false, false; !ended; begun = true {
		frames, err := lane.build(r.Context(), func() (frames []byte, _ error) {
			for len(frames) < chunk {
				part, err, more := next()
				if ended = !more; ended {
					return append(frames, 0), nil
				} else if err != nil {
					return nil, err
				}
				frames = appendFrame(frames, part)
			}
			return frames, nil
		})
		if err == nil {
			if err = lane.out.send(w, frames); err != nil && !errors.Is(err, errBusy) {
				return // the caller has gone
			}
		}
		if err != nil {
			if !begun { // otherwise the missing end shows it
				writeError(w, err)
			}
			return
		}
	}
}

// appendFrame copies a part once, since it may have gigabytes.
func appendFrame(b []byte, p item.Part) []byte {
	length := func(n int) int { return len(binary.AppendUvarint(make([]byte, 0, binary.MaxVarintLen64), uint64(n))) }
	size := length(len(p.Data)) + len(p.Data) + length(len(p.Blobs))
	for _, blob := range p.Blobs {
		size += length(len(blob.Bytes())) + len(blob.Bytes())
	}
	return appendPart(binary.AppendUvarint(slices.Grow(b, length(size)+size+1), uint64(size)), p, nil)
}

// Parts implements [Parts].
func (r *Remote) Parts(ctx context.Context, block uint64) iter.Seq2[item.Part, error] {
	return func(yield func(item.Part, error) bool) {
		path := fmt.Sprintf("parts/%d", block)
		err := r.exchange(ctx, http.MethodGet, path, nil, "", func(response *http.Response, body io.Reader, shown string) error {
			switch response.StatusCode {
			case http.StatusOK:
				return readParts(bufio.NewReader(body), func(size uint64) error { return r.checkLength(ctx, block, size) }, func(p item.Part) bool { return yield(p, nil) })
			case statusBehind:
				return fmt.Errorf("%w: the follower has no %s yet", history.ErrBehind, path)
			}
			text, _ := io.ReadAll(io.LimitReader(body, 4096))
			return fmt.Errorf("%s answered with status %d, %.200q; is it tracewell-follow?", shown, response.StatusCode, r.at.masked(text))
		})
		if err != nil {
			yield(item.Part{}, err)
		}
	}
}

// readParts returns nil at the end, or once yield has returned false. Its memory follows the bytes that come, and not the lengths that they claim.
func readParts(from *bufio.Reader, checkLength func(uint64) error, yield func(item.Part) bool) error {
	for {
		size, err := binary.ReadUvarint(from)
		var frame bytes.Buffer
		switch {
		case err != nil:
		case size == 0:
			return nil
		default:
			if err = checkLength(size); err == nil {
				_, err = io.CopyN(&frame, from, int64(size))
			}
		}
		if err != nil {
			return fmt.Errorf("reading a block's parts: %w", err)
		}
		r := codec.NewReader(frame.Bytes())
		part := readPart(r, frame.Len()/32, nil) // the part's data names each blob by its hash
		if err := r.Finish(); err != nil {
			return fmt.Errorf("reading a block's parts: %w", err)
		} else if !yield(part) {
			return nil
		}
	}
}
