package feed

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

// maxAnswer leaves room for the largest bundle, and its block's locators.
const maxAnswer = 2 * item.MaxSize

// longestSilence ends a call in which nothing comes. One that makes progress may take any time.
const longestSilence = time.Minute

var errSilent = fmt.Errorf("nothing has come for %v", longestSilence)

// A Remote is a node at a URL, as a bridge's or an attester's source. It verifies nothing. But an answer
// that does not even have the feed's form, such as a proxy's page, is a failed call, and says nothing of the chain.
type Remote struct {
	at     location
	client *http.Client
	pass   string
	code   *Code                                         // may be nil
	more   func(context.Context, uint64) (uint64, error) // may be nil
	// keepsIndex is what the last answer about the checkpoint said.
	keepsIndex atomic.Bool
}

// NewRemote returns the node at a URL, whose "http://" may be left out. It sends nothing yet.
func NewRemote(address string) *Remote {
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment, MaxIdleConnsPerHost: 64, IdleConnTimeout: time.Minute}
	return &Remote{at: parseLocation(address), client: &http.Client{Transport: transport, CheckRedirect: keepMethod}}
}

// ShowPass has each request show an attester's [Pass], so that it waits behind nobody else's. Call it before any request.
func (r *Remote) ShowPass(pass string) { r.pass = pass }

// ShareCode has the node leave out the blobs that a cache has, and fills that. Call it before any request.
func (r *Remote) ShareCode(c *Code) { r.code = c }

// keepMethod sends a vote on to where it is redirected. After status 301 or 302, net/http would send a GET.
func keepMethod(next *http.Request, via []*http.Request) (err error) {
	const maxRedirects = 10
	if len(via) >= maxRedirects {
		return fmt.Errorf("stopped after %d redirects", maxRedirects)
	}
	if first := via[0]; first.Method != next.Method {
		next.Method, next.ContentLength, next.GetBody = first.Method, first.ContentLength, first.GetBody
		next.Body, err = first.GetBody()
	}
	return err
}

// Close closes the connections that are not in use.
func (r *Remote) Close() { r.client.CloseIdleConnections() }

// Checkpoint implements [history.Feed].
func (r *Remote) Checkpoint(ctx context.Context) ([]byte, error) {
	body, err := r.get(ctx, checkpointPath)
	if err == nil && history.CheckpointSize(body) == 0 {
		return nil, r.notTheFeed(checkpointPath, body)
	}
	return body, err
}

func (r *Remote) notTheFeed(path string, body []byte) error {
	return fmt.Errorf("the answer to %s%s is %.100q; is it from a Larchain archive node?", feedPath, path, r.at.masked(body))
}

// EpochRoots implements [history.Feed].
func (r *Remote) EpochRoots(ctx context.Context, first uint64, count int) ([][32]byte, error) {
	return r.getHashes(ctx, fmt.Sprintf("epochs/%d/%d", first, count), count)
}

// HeaderHashes implements [history.Feed].
func (r *Remote) HeaderHashes(ctx context.Context, first uint64, count int) ([][32]byte, error) {
	return r.getHashes(ctx, fmt.Sprintf("headers/%d/%d", first, count), count)
}

var itemBodies = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// Items returns a final block's bundle, and then its locators.
func (r *Remote) Items(ctx context.Context, block uint64) ([]item.Item, error) {
	return r.ItemsWithin(ctx, block, maxAnswer)
}

// ItemsWithin is [Remote.Items], or gives [item.ErrTooLarge] if they take more than some bytes.
func (r *Remote) ItemsWithin(ctx context.Context, block uint64, size int) ([]item.Item, error) {
	items, err := r.items(ctx, block, size, r.code.list())
	r.code.keep(items)
	return items, err
}

func (r *Remote) items(ctx context.Context, block uint64, size int, has *listed) ([]item.Item, error) {
	const maxKept = 2 << 20
	room := itemBodies.Get().(*bytes.Buffer)
	defer func() {
		if room.Cap() <= maxKept {
			itemBodies.Put(room)
		}
	}()
	room.Reset()
	path := fmt.Sprintf("items/%d", block)
	body, err := r.call(ctx, http.MethodGet, path, nil, has.header, room, min(size, maxAnswer))
	if err != nil {
		return nil, err
	}
	items, err := decodeItems(block, body, has.blobs)
	if err != nil && has.header != "" { // a blob's hash may only begin like one of those
		return r.items(ctx, block, size, &listed{})
	} else if err != nil || len(items) == 0 {
		return nil, r.notTheFeed(path, body)
	}
	return items, nil
}

// Cast sends an attester's vote, as [history.Tally.Cast] says.
func (r *Remote) Cast(ctx context.Context, v history.Vote) (proposed uint64, err error) {
	vote, _ := json.Marshal(v) // every field has a JSON form
	if proposed, err = r.number(ctx, http.MethodPost, "votes", vote); errors.Is(err, history.ErrBehind) {
		err = ErrUnconfirmed
	}
	return proposed, err
}

// IsPublished implements [Voting].
func (r *Remote) IsPublished(ctx context.Context) (bool, error) {
	n, err := r.number(ctx, http.MethodGet, publishedPath, nil)
	return n != 0, err
}

// AskChainID implements [Voting].
func (r *Remote) AskChainID(ctx context.Context) (uint64, error) {
	return r.number(ctx, http.MethodGet, chainIDPath, nil)
}

// Blocks implements [Node].
func (r *Remote) Blocks(ctx context.Context) (blockset.Range, error) {
	body, err := r.get(ctx, blocksPath)
	if err != nil {
		return blockset.Range{}, err
	}
	from, through, _ := strings.Cut(string(body[:min(len(body), 64)]), "-")
	first, err1 := strconv.ParseUint(from, 10, 64)
	last, err2 := strconv.ParseUint(through, 10, 64)
	if blocks := blockset.Through(first, last); err1 == nil && err2 == nil && blocks.Len() > 0 {
		return blocks, nil
	}
	return blockset.Range{}, r.notTheFeed(blocksPath, body)
}

// number makes a call whose answer is one.
func (r *Remote) number(ctx context.Context, method, path string, content []byte) (n uint64, err error) {
	body, err := r.call(ctx, method, path, content, "", new(bytes.Buffer), maxAnswer)
	if err != nil {
		return 0, err
	}
	if n, err = strconv.ParseUint(string(body[:min(len(body), 32)]), 10, 64); err != nil {
		return 0, r.notTheFeed(path, body)
	}
	return n, nil
}

func (r *Remote) getHashes(ctx context.Context, path string, count int) ([][32]byte, error) {
	body, err := r.get(ctx, path)
	if err != nil {
		return nil, err
	}
	// Any bytes of that length are hashes, but those are never text.
	if len(body) != 32*count || count > 0 && bytes.IndexFunc(body, isBinary) < 0 {
		return nil, r.notTheFeed(path, body)
	}
	return history.ReadHashes(codec.NewReader(body)), nil
}

func isBinary(r rune) bool { return r == utf8.RuneError || unicode.IsControl(r) && !unicode.IsSpace(r) }

func (r *Remote) get(ctx context.Context, path string) ([]byte, error) {
	return r.call(ctx, http.MethodGet, path, nil, "", new(bytes.Buffer), maxAnswer)
}

// exchange makes a request, and gives the answer to read, with the URL as it may be shown. Only a silence while read waits ends it.
func (r *Remote) exchange(ctx context.Context, method, path string, content []byte, code string, read func(_ *http.Response, body io.Reader, shown string) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(longestSilence, func() { cancel(errSilent) })
	defer silence.Stop()
	whole, shown, err := r.at.of(path)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, method, whole, bytes.NewReader(content))
	if err != nil {
		return err
	}
	if r.pass != "" {
		request.Header.Set(passHeader, r.pass)
	}
	if code != "" {
		request.Header.Set(codeHeader, code)
	}
	response, err := r.client.Do(request)
	if failed, ok := errors.AsType[*url.Error](err); ok {
		failed.URL = shown
	}
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return read(response, watched{response.Body, silence}, shown)
}

// call reads the answer into body. Past some bytes that are fewer than any answer may have, it gives [item.ErrTooLarge].
func (r *Remote) call(ctx context.Context, method, path string, content []byte, code string, body *bytes.Buffer, most int) ([]byte, error) {
	err := r.exchange(ctx, method, path, content, code, func(response *http.Response, from io.Reader, shown string) error {
		return r.readAnswer(response, from, shown, method, path, body, most)
	})
	if err != nil {
		return nil, err
	}
	return body.Bytes(), nil
}

func (r *Remote) readAnswer(response *http.Response, from io.Reader, shown, method, path string, body *bytes.Buffer, most int) error {
	if path == checkpointPath && (response.StatusCode == http.StatusOK || response.StatusCode == statusBehind) {
		r.keepsIndex.Store(response.Header.Get(indexHeader) != "")
	}
	if most < maxAnswer && response.ContentLength > int64(most) {
		return item.ErrTooLarge
	}
	body.Grow(int(min(max(response.ContentLength, 0), maxAnswer)) + bytes.MinRead)
	_, err := body.ReadFrom(io.LimitReader(from, int64(most)+1))
	switch {
	case err != nil:
		return fmt.Errorf("reading %s: %w", shown, err)
	case response.StatusCode == statusBehind:
		return fmt.Errorf("%w: the archive has no %s yet", history.ErrBehind, path)
	case response.StatusCode == http.StatusConflict && method == http.MethodPost:
		return fmt.Errorf("%w: the archive has another history", history.ErrConflict)
	case response.StatusCode == http.StatusForbidden:
		return fmt.Errorf("%s refuses: %.200q", shown, r.at.masked(body.Bytes()))
	case response.StatusCode != http.StatusOK:
		err = fmt.Errorf("%s answered with status %d, %.200q; is it a Larchain archive node?",
			shown, response.StatusCode, r.at.masked(body.Bytes()))
		if response.StatusCode == http.StatusNotFound {
			err = noSuchPath{err}
		}
		return err
	case body.Len() > maxAnswer:
		return fmt.Errorf("%s answered with more than %d bytes", shown, maxAnswer)
	case body.Len() > most:
		return item.ErrTooLarge
	}
	return nil
}

// A watched reader runs a timer while it waits.
type watched struct {
	io.Reader
	silence *time.Timer
}

func (w watched) Read(p []byte) (int, error) {
	w.silence.Reset(longestSilence)
	defer w.silence.Stop()
	return w.Reader.Read(p)
}
