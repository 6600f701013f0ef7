package gateway

import (
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
)

// A guard keeps web pages from elsewhere out. A browser names such a page in
// Origin; and a page that has pointed its own DNS name at this machine, to pass
// as the same origin, still sends that name in Host.
type guard struct {
	next           http.Handler
	hosts, origins []string
}

func (g guard) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	h := w.Header()
	h.Set("X-Content-Type-Options", "nosniff")
	h.Set("Vary", "Origin")
	if host := (&url.URL{Host: r.Host}).Hostname(); !g.allowsHost(host) {
		http.Error(w, fmt.Sprintf("host %q is not allowed; see --allow-host", host), http.StatusForbidden)
		return
	}
	origin := r.Header.Get("Origin")
	if origin != "" && !listed([]string{"http://" + r.Host, "https://" + r.Host}, origin) {
		if !slices.Contains(g.origins, "*") && !listed(g.origins, origin) {
			http.Error(w, fmt.Sprintf("origin %q is not allowed; see --allow-origin", origin), http.StatusForbidden)
			return
		}
		h.Set("Access-Control-Allow-Origin", origin)
		if r.Method == http.MethodOptions {
			h.Set("Access-Control-Allow-Methods", "POST")
			h.Set("Access-Control-Allow-Headers", "Content-Type")
			h.Set("Access-Control-Max-Age", "600")
			w.WriteHeader(http.StatusNoContent)
			return
		}
	}
	g.next.ServeHTTP(w, r)
}

func (g guard) allowsHost(host string) bool {
	_, err := netip.ParseAddr(host)
	// A load balancer's check may name no host. A browser always does.
	return host == "" || err == nil || strings.EqualFold(host, "localhost") || slices.Contains(g.hosts, "*") || listed(g.hosts, host)
}

func listed(list []string, name string) bool {
	return slices.ContainsFunc(list, func(entry string) bool { return strings.EqualFold(strings.TrimSuffix(entry, "/"), name) })
}
