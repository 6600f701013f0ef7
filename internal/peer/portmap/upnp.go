package portmap

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"

	"github.com/huin/goupnp"
	"github.com/huin/goupnp/dcps/internetgateway2"
	"github.com/huin/goupnp/httpu"
	"github.com/huin/goupnp/soap"
)

// The faults of UPnP's WANIPConnection that asking otherwise gets round.
const (
	portIsTaken         = 718
	onlyPermanentLeases = 725
)

// mapByUPnP has a router forward an outside port: the wanted one, if it is free.
func mapByUPnP(ctx context.Context, r Router, inside, wanted uint16) (grant, error) {
	ctx, cancel := context.WithTimeout(ctx, 10*answerTime)
	defer cancel()
	service, err := findService(ctx, r)
	if err != nil {
		return grant{}, err
	}
	seconds := uint32(lease.Seconds())
	for range 4 {
		err = service.add(ctx, inside, wanted, r, seconds)
		fault, refused := errors.AsType[*soap.SOAPFaultError](err)
		switch {
		case err == nil:
			return grant{outside: wanted, release: func() error { return service.remove(wanted) }}, nil
		case refused && fault.Detail.UPnPError.Errorcode == portIsTaken:
			wanted = 1<<15 + rand.N[uint16](1<<15)
		case refused && fault.Detail.UPnPError.Errorcode == onlyPermanentLeases:
			seconds = 0
		default:
			return grant{}, err
		}
	}
	return grant{}, err
}

// A service is a router's connection to the internet. Its three kinds take the same requests.
type service struct {
	soap *soap.SOAPClient
	kind string
}

func (s service) add(ctx context.Context, inside, outside uint16, r Router, seconds uint32) error {
	return s.soap.PerformActionCtx(ctx, s.kind, "AddPortMapping", &struct {
		NewRemoteHost, NewExternalPort, NewProtocol, NewInternalPort, NewInternalClient, NewEnabled, NewPortMappingDescription, NewLeaseDuration string
	}{"", text(outside), "UDP", text(inside), r.Local.String(), "1", "Tracewell", text(seconds)}, nil)
}

func (s service) remove(outside uint16) error {
	ctx, cancel := context.WithTimeout(context.Background(), answerTime)
	defer cancel()
	return s.soap.PerformActionCtx(ctx, s.kind, "DeletePortMapping", &struct{ NewRemoteHost, NewExternalPort, NewProtocol string }{"", text(outside), "UDP"}, nil)
}

func text[N uint16 | uint32](n N) string { return strconv.FormatUint(uint64(n), 10) }

// findService searches for the router's service. Any device on the network may
// answer a search, so it follows only addresses that are the router's own.
func findService(ctx context.Context, r Router) (service, error) {
	client, err := httpu.NewHTTPUClientAddr(r.Local.String())
	if err != nil {
		return service{}, err
	}
	defer client.Close()
	searching, cancel := context.WithTimeout(ctx, 2*answerTime)
	defer cancel()
	// A router of version 2 answers a search for version 1 too.
	search := &http.Request{Method: "M-SEARCH", Host: r.Search.String(), URL: &url.URL{Opaque: "*"}, Header: http.Header{
		"HOST": {r.Search.String()}, "MX": {"1"}, "MAN": {`"ssdp:discover"`}, "ST": {"urn:schemas-upnp-org:device:InternetGatewayDevice:1"},
	}}
	answers, err := client.DoWithContext(search.WithContext(searching), 2) //nolint:bodyclose // they are datagrams
	if err != nil {
		return service{}, err
	}
	for _, answer := range answers {
		location, err := answer.Location()
		if err != nil || location.Hostname() != r.Addr.String() {
			continue
		}
		device, err := goupnp.DeviceByURLCtx(ctx, location)
		if err != nil {
			return service{}, err
		}
		for _, kind := range []string{internetgateway2.URN_WANIPConnection_2, internetgateway2.URN_WANIPConnection_1, internetgateway2.URN_WANPPPConnection_1} {
			for _, found := range device.Device.FindService(kind) {
				if found.ControlURL.URL.Hostname() == r.Addr.String() {
					return service{found.NewSOAPClient(), kind}, nil
				}
			}
		}
	}
	return service{}, errors.New("the router did not answer a search")
}
