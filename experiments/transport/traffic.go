package main

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"io"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"

	"github.com/larchain/tracewell/experiments/transport/overquic"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
)

// meanTrace is about what a trace of the reference workload reads, in bytes.
const meanTrace = 150_000

func traceSize(random *rand.Rand) int {
	const sigma = 0.7
	return int(meanTrace * math.Exp(sigma*random.NormFloat64()-sigma*sigma/2))
}

func address(host int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 1, byte(host >> 8), byte(host)}), 1)
}

func hostOf(addr netip.AddrPort) int {
	ip := addr.Addr().As4()
	return int(binary.BigEndian.Uint16(ip[2:]))
}

// request asks a holder for so many bytes, in the guise of a block's number.
func request(size int, probe bool) []byte {
	return wire.Read{Key: item.BundleKey(uint64(size)), To: 1, Probe: probe}.Encode()
}

var zeros = make([]byte, transport.MaxReply)

const offerSize = 100

// holder configures a peer that answers a request with zeros.
func holder(host int) transport.Config {
	seed := binary.BigEndian.AppendUint64(make([]byte, ed25519.SeedSize-8), uint64(host))
	return transport.Config{
		Key: ed25519.NewKeyFromSeed(seed),
		Handler: transport.HandlerFunc(func(_ context.Context, req transport.Request) transport.Response {
			q, err := wire.DecodeRead(req.Body)
			if err != nil {
				return transport.Response{}
			}
			if q.Probe {
				return transport.Response{Body: zeros[:offerSize], Class: transport.Client}
			}
			resp := transport.Response{Body: slices.Clip(zeros[:min(q.Key.Block(), transport.MaxReply)]), Class: transport.Client}
			if len(resp.Body) == batchSize {
				resp.Class = transport.Background
			}
			return resp
		}),
	}
}

// fetch probes a holder and then reads from it, as a client does.
func fetch(ctx context.Context, client *overquic.Endpoint, peer transport.Contact, size int, w io.Writer) error {
	if _, err := client.Open(ctx, peer, transport.Ask{Body: request(size, true), Expect: offerSize}).Finish(); err != nil {
		return err
	}
	stream := client.Open(ctx, peer, transport.Ask{Body: request(size, false)})
	defer stream.Close()
	_, err := io.Copy(w, stream)
	return err
}
