package portmap

import (
	"context"
	"crypto/sha256"
	"errors"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strconv"

	"github.com/huin/goupnp"
	"github.com/huin/goupnp/dcps/internetgateway2"
	"github.com/huin/goupnp/httpu"
	"github.com/huin/goupnp/soap"
)

// The faults of UPnP's WANIPConnection that asking otherwise gets round.
var (
	// otherPortFaults say that the outside port is taken, or is not allowed.
	otherPortFaults = []int{606, 718, 729}
	// permanentFaults say that the router takes only leases without an end. Some give a general fault for that.
	permanentFaults = []int{402, 501, 725}
)

// direct goes by no proxy, and follows no redirect: the router is the only one to ask.
var direct = http.Client{
	Transport:     &http.Transport{DisableKeepAlives: true},
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

func init() { goupnp.HTTPClientDefault = &direct } // the library has no other way to take it

// errGivenBack says that a mapping was deleted in order to renew it, and has not been made again.
var errGivenBack = errors.New("the port was given back for its renewal")

// mapByUPnP has a router forward an outside port: the wanted one, if it is free.
// works reports whether a port was granted before, and still leads here.
func mapByUPnP(ctx context.Context, r Router, secret []byte, inside, wanted uint16, works func(uint16) bool) (grant, error) {
	ctx, cancel := context.WithTimeout(ctx, 30*answerTime)
	defer cancel()
	services, err := findServices(ctx, r)
	// A router may list a connection for each kind of line that it could have, and use one.
	for _, s := range services {
		g, refusal := s.forward(ctx, r, secret, inside, wanted, works)
		if refusal == nil {
			return g, nil
		}
		err = errors.Join(err, refusal)
	}
	return grant{}, err
}

// forward is [mapByUPnP] for one service.
func (s service) forward(ctx context.Context, r Router, secret []byte, inside, wanted uint16, works func(uint16) bool) (_ grant, err error) {
	seconds, freed := uint32(lease.Seconds()), false
	defer func() {
		if err != nil && freed {
			err = errors.Join(errGivenBack, err)
		}
	}()
	// A restarted peer tries the same other ports, and so finds the mapping that a kill left behind.
	others := rand.New(rand.NewChaCha8(sha256.Sum256(slices.Concat([]byte("tracewell UPnP ports"), secret))))
	for range 5 {
		err = s.add(ctx, inside, wanted, r, seconds)
		fault, refused := errors.AsType[*soap.SOAPFaultError](err)
		switch {
		case err == nil:
			return grant{outside: wanted, permanent: seconds == 0, release: func() error { return s.release(wanted) }}, nil
		case refused && slices.Contains(otherPortFaults, fault.Detail.UPnPError.Errorcode):
			// Some routers call a renewal a conflict.
			own, named := s.isOwn(ctx, r, inside, wanted)
			if !named && works(wanted) {
				return grant{outside: wanted, unrenewed: true, release: func() error {
					if !works(wanted) { // It may be another machine's by now.
						return nil
					}
					return s.release(wanted)
				}}, nil
			}
			if !freed && own {
				_ = s.remove(ctx, wanted) // Only asking for the port again shows whether it is free.
				freed = true
				continue
			}
			wanted = 1<<15 + uint16(others.UintN(1<<15))
		case refused && seconds > 0 && slices.Contains(permanentFaults, fault.Detail.UPnPError.Errorcode):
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

// isOwn reports whether the router says that an outside port is forwarded to this machine's inside one, and whether it names any.
func (s service) isOwn(ctx context.Context, r Router, inside, outside uint16) (own, named bool) {
	var entry struct{ NewInternalPort, NewInternalClient string }
	err := s.soap.PerformActionCtx(ctx, s.kind, "GetSpecificPortMappingEntry", entryOf(outside), &entry)
	named = err == nil && entry.NewInternalClient != ""
	return named && entry.NewInternalClient == r.Local.String() && entry.NewInternalPort == text(inside), named
}

type entryName struct{ NewRemoteHost, NewExternalPort, NewProtocol string }

func entryOf(outside uint16) *entryName { return &entryName{"", text(outside), "UDP"} }

// connected reports whether the service says that its line is up. One that is down may take a mapping all the same.
func (s service) connected(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, answerTime)
	defer cancel()
	var status struct{ NewConnectionStatus string }
	return s.soap.PerformActionCtx(ctx, s.kind, "GetStatusInfo", nil, &status) == nil && status.NewConnectionStatus == "Connected"
}

// release is remove for a peer that is stopping, and so does not wait for a slow router.
func (s service) release(outside uint16) error {
	ctx, cancel := context.WithTimeout(context.Background(), answerTime)
	defer cancel()
	return s.remove(ctx, outside)
}

func (s service) remove(ctx context.Context, outside uint16) error {
	return s.soap.PerformActionCtx(ctx, s.kind, "DeletePortMapping", entryOf(outside), nil)
}

func text[N uint16 | uint32](n N) string { return strconv.FormatUint(uint64(n), 10) }

// findServices searches for the router's services, and puts those that are connected first. Any device on the network may
// answer a search, so it follows only addresses that are the router's own.
func findServices(ctx context.Context, r Router) ([]service, error) {
	client, err := httpu.NewHTTPUClientAddr(r.Local.String())
	if err != nil {
		return nil, err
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
		return nil, err
	}
	for _, answer := range answers {
		location, err := answer.Location()
		if err != nil || location.Hostname() != r.Addr.String() {
			continue
		}
		device, err := goupnp.DeviceByURLCtx(ctx, location)
		if err != nil {
			return nil, err
		}
		var connected, others []service
		for _, kind := range []string{internetgateway2.URN_WANIPConnection_2, internetgateway2.URN_WANIPConnection_1, internetgateway2.URN_WANPPPConnection_1} {
			for _, found := range device.Device.FindService(kind) {
				s := service{found.NewSOAPClient(), kind}
				switch s.soap.HTTPClient = direct; {
				case found.ControlURL.URL.Hostname() != r.Addr.String():
				case s.connected(ctx):
					connected = append(connected, s)
				default:
					others = append(others, s)
				}
			}
		}
		if all := slices.Concat(connected, others); len(all) > 0 {
			return all, nil
		}
	}
	return nil, errors.New("the router did not answer a search")
}
