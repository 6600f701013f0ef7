package feed

import (
	"errors"
	"net/url"
	"strings"
)

// mask stands for the parts of a URL in which providers put a key.
const mask = "***"

// A location is a [Remote]'s URL. Its login, path and query may hold a key, so no message shows them.
type location struct {
	url *url.URL // nil if the text is no URL
}

var errNoURL = errors.New("the source is not a valid URL; write one such as http://127.0.0.1:8546")

func parseLocation(text string) location {
	if text = strings.TrimSpace(text); !strings.Contains(text, "://") {
		text = "http://" + text
	}
	u, _ := url.Parse(text) // its error quotes the text
	return location{u}
}

// of returns the URL of a path in the feed, and how a message names it.
func (l location) of(path string) (whole, shown string, err error) {
	if l.url == nil {
		return "", "", errNoURL
	}
	shown = l.url.Scheme + "://" + l.url.Host
	if strings.Trim(l.url.Path, "/") != "" {
		shown += "/" + mask
	}
	return l.url.JoinPath(feedPath, path).String(), shown + feedPath + path, nil
}

// masked returns a server's text without the path and the query, which error pages often repeat.
func (l location) masked(text []byte) string {
	const longest = 4096 // more than any message quotes
	var pairs []string
	for _, part := range []string{strings.TrimRight(l.url.EscapedPath(), "/"), strings.TrimRight(l.url.Path, "/"), "?" + l.url.RawQuery} {
		if len(part) > 1 {
			pairs = append(pairs, part, part[:1]+mask)
		}
	}
	return strings.TrimSpace(strings.NewReplacer(pairs...).Replace(string(text[:min(len(text), longest)])))
}
