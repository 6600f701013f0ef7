package main

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
)

// build has an archive node build every block once, in order, as each machine of the
// full test does with its range. It returns the URL of a copy of the node that has them ready.
func build(node string) (string, error) {
	target, err := url.Parse(node)
	if err != nil {
		return "", err
	}
	mux := http.NewServeMux()
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ErrorLog = log.New(io.Discard, "", 0) // a bridge that ends drops its last call
	mux.Handle("/", proxy)
	for block := 1; block <= *blocks; block++ {
		path := fmt.Sprint("/feed/1/items/", block)
		resp, err := http.Get(node + path)
		if err != nil {
			return "", err
		}
		items, err := io.ReadAll(resp.Body)
		if resp.Body.Close(); err != nil || resp.StatusCode != http.StatusOK {
			return "", errors.Join(fmt.Errorf("block %d: %s", block, resp.Status), err)
		}
		mux.HandleFunc(path, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Length", strconv.Itoa(len(items)))
			_, _ = w.Write(items) // the bridge would ask again
		})
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	go func() { _ = http.Serve(listener, mux) }() // until the program ends
	return "http://" + listener.Addr().String(), nil
}

// writeIdentity gives a peer a key from the seed, so that every build has the same copies to make.
func writeIdentity(folder string, peer int) error {
	key := sha256.Sum256(fmt.Append(nil, *seed, peer))
	identity := append([]byte("twid\x01"), key[:]...)
	identity = binary.BigEndian.AppendUint32(identity, crc32.ChecksumIEEE(identity))
	return errors.Join(os.Mkdir(folder, 0o700), os.WriteFile(filepath.Join(folder, "identity"), bytes.Repeat(identity, 2), 0o600))
}
