// Command image packs the programs of a Linux archive into a container image, for "docker load" or "podman load".
// Its output depends only on its arguments and on those files' contents.
//
//	image ARCHIVE_DIR ARCH VERSION UNIX_TIME OUT
package main

import (
	"archive/tar"
	"bytes"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"golang.org/x/crypto/x509roots/fallback/bundle"
)

// user is a number, so that Kubernetes can see that it is not root. It owns only /data.
const user = 65532

func main() {
	log.SetFlags(0)
	if len(os.Args) != 6 {
		log.Fatal("usage: image ARCHIVE_DIR ARCH VERSION UNIX_TIME OUT")
	}
	seconds, err := strconv.ParseInt(os.Args[4], 10, 64)
	if err == nil {
		err = write(os.Args[1], os.Args[2], os.Args[3], time.Unix(seconds, 0).UTC(), os.Args[5])
	}
	if err != nil {
		log.Fatal(err)
	}
}

func write(dir, arch, version string, made time.Time, out string) error {
	tag, err := name.NewTag("tracewell:" + strings.ReplaceAll(version, "+", "-"))
	if err != nil {
		return err
	}
	files, err := fileSystem(dir, made)
	if err != nil {
		return err
	}
	layer, err := tarball.LayerFromOpener(func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(files)), nil }, tarball.WithCompressedCaching)
	if err != nil {
		return err
	}
	image, err := mutate.ConfigFile(empty.Image, &v1.ConfigFile{
		OS: "linux", Architecture: arch, Created: v1.Time{Time: made}, RootFS: v1.RootFS{Type: "layers"},
		Config: v1.Config{
			User:       fmt.Sprintf("%d:%[1]d", user),
			Entrypoint: []string{"/usr/bin/tracewell"},
			Env:        []string{"PATH=/usr/bin", "HOME=/data", "TRACEWELL_ROOT=/etc/tracewell/root.json"},
			WorkingDir: "/data",
			Volumes:    map[string]struct{}{"/data": {}},
			Labels:     map[string]string{"org.opencontainers.image.title": "Tracewell", "org.opencontainers.image.version": version},
		},
	})
	if err != nil {
		return err
	}
	if image, err = mutate.Append(image, mutate.Addendum{Layer: layer, History: v1.History{Created: v1.Time{Time: made}, CreatedBy: "packaging/build"}}); err != nil {
		return err
	}
	return tarball.WriteToFile(out, tag, image)
}

// fileSystem returns the image's only layer, as a tar file.
func fileSystem(dir string, made time.Time) (_ []byte, err error) {
	var layer bytes.Buffer
	w := tar.NewWriter(&layer)
	add := func(path string, mode int64, owner int, content []byte) {
		err = errors.Join(err, w.WriteHeader(&tar.Header{Name: path, Mode: mode, Uid: owner, Gid: owner, Size: int64(len(content)), ModTime: made}))
		_, failed := w.Write(content)
		err = errors.Join(err, failed)
	}
	copyTo := func(folder, file string, mode int64) {
		content, failed := os.ReadFile(filepath.Join(dir, file))
		err = errors.Join(err, failed)
		add(folder+file, mode, 0, content)
	}
	for folder := range strings.FieldsSeq("etc/ etc/ssl/ etc/ssl/certs/ etc/tracewell/ usr/ usr/bin/ usr/share/") {
		add(folder, 0o755, 0, nil)
	}
	add("data/", 0o700, user, nil)
	add("tmp/", 0o1777, 0, nil)
	add("etc/ssl/certs/ca-certificates.crt", 0o644, 0, authorities())
	copyTo("usr/bin/", "tracewell", 0o755)
	copyTo("usr/bin/", "tracewell-follow", 0o755)
	copyTo("usr/share/", "THIRD-PARTY-NOTICES", 0o644)
	err = errors.Join(err, w.Close())
	return layer.Bytes(), err
}

// authorities returns the roots for an HTTPS --node or --source. go.mod pins them, so they do not vary with the building machine.
func authorities() []byte {
	all := []byte("From Mozilla's NSS, by golang.org/x/crypto/x509roots. Its terms are at https://mozilla.org/MPL/2.0/.\n")
	for root := range bundle.Roots() {
		if root.Constraint == nil { // PEM cannot say that a root is trusted only in part
			all = append(all, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: root.Certificate})...)
		}
	}
	return all
}
