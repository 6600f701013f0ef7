package custody

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/replica/holdings"
)

var (
	listed  = holdings.Contents{{Count: 30, Digest: 1}, {Count: 900, Digest: 2}}
	missing = holdings.Contents{{Count: 10, Digest: 3}}
)

func host(i int) netip.Prefix {
	return netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 0, 0, byte(i)}), 32)
}

// proved returns a case in which so many hosts have places, and have just shown all that is listed.
func proved(hosts int) Case {
	c := Case{Copy: Copy{Listed: listed}, MaxAge: time.Minute}
	for i := range hosts {
		c.Holders = append(c.Holders, Holder{Contact: transport.Contact{ID: transport.ID(i)}, Host: host(i), Place: true, Owner: true, Asked: true, Shown: listed})
	}
	return c
}

func TestMayGo(t *testing.T) {
	retiring := func(c *Case, least int) { c.Retiring = &Terms{Least: least, Host: host(200)} }
	showMissing := func(c *Case) {
		for i := range c.Holders {
			c.Holders[i].Shown = listed.Plus(missing)
		}
	}
	for name, row := range map[string]struct {
		hosts   int
		change  func(*Case)
		want    Obstacle
		provers int
	}{
		"eight hosts have shown it":  {8, func(*Case) {}, 0, 8},
		"a ninth is not needed":      {9, func(*Case) {}, 0, 8},
		"seven have":                 {7, func(*Case) {}, TooFewHosts, 0},
		"seven, and one is copying":  {8, func(c *Case) { c.Holders[7] = Holder{Host: host(7), Slow: true} }, Copying, 0},
		"two share a host":           {8, func(c *Case) { c.Holders[7].Host = host(0) }, TooFewHosts, 0},
		"one owns it no more":        {8, func(c *Case) { c.Holders[3].Owner = false }, Copying, 0},
		"one has failed":             {8, func(c *Case) { c.Holders[3].Shown, c.Holders[3].Failing = holdings.Contents{}, true }, Unshown, 0},
		"one proof is too old":       {8, func(c *Case) { c.Holders[3].Age = time.Hour }, Copying, 0},
		"an item has come since":     {8, func(c *Case) { c.Listed = listed.Plus(missing) }, Copying, 0},
		"an item has been swapped":   {8, func(c *Case) { c.Listed[1].Digest++ }, Copying, 0},
		"this peer owns it":          {8, func(c *Case) { c.State = Owned }, Copying, 0},
		"this peer stands in":        {8, func(c *Case) { c.State = StandIn }, Copying, 0},
		"it is a mirror":             {8, func(c *Case) { c.State = Mirror }, Copying, 0},
		"it was yielded":             {8, func(c *Case) { c.State = Yielded }, 0, 8},
		"the core is checked too":    {9, func(c *Case) { c.Holders[8].Core = true }, 0, 9},
		"a place in the core fails":  {9, func(c *Case) { c.Holders[8].Core, c.Holders[8].Owner = true, false }, Copying, 0},
		"one past the core fails":    {9, func(c *Case) { c.Holders[0].Owner = false }, 0, 8},
		"one has just joined a core": {9, func(c *Case) { c.Holders[8] = Holder{Host: host(8), Place: true, Core: true} }, 0, 8},

		"items are missing":              {8, func(c *Case) { c.Missing = missing }, Unread, 0},
		"others have shown those":        {8, func(c *Case) { c.Missing = missing; showMissing(c) }, 0, 8},
		"only missing items are left":    {0, func(c *Case) { c.Copy = Copy{Missing: missing} }, Unread, 0},
		"what is missing has no name":    {8, func(c *Case) { c.Missing, c.Unknown = missing, true; showMissing(c) }, Unread, 0},
		"a folder that lists nothing":    {0, func(c *Case) { c.Copy = Copy{Unknown: true}; retiring(c, 1) }, Unread, 0},
		"a drop never abandons":          {8, func(c *Case) { c.Missing, c.Abandon = missing, true }, Unread, 0},
		"a retirement waits for missing": {8, func(c *Case) { c.Missing = missing; retiring(c, 5) }, Unread, 0},
		"unless it may abandon":          {8, func(c *Case) { c.Missing, c.Unknown, c.Abandon = missing, true, true; retiring(c, 5) }, 0, 8},
		"nothing is left but that":       {0, func(c *Case) { c.Copy = Copy{Unknown: true, Abandon: true}; retiring(c, 5) }, 0, 0},
		"the rest is still handed over":  {4, func(c *Case) { c.Unknown, c.Abandon = true, true; retiring(c, 5) }, TooFewHosts, 0},

		"it retires onto five":          {5, func(c *Case) { retiring(c, 5) }, 0, 5},
		"not onto four":                 {4, func(c *Case) { retiring(c, 5) }, TooFewHosts, 0},
		"unless there are no more":      {4, func(c *Case) { retiring(c, 4) }, 0, 4},
		"never onto none":               {0, func(c *Case) { retiring(c, 0) }, TooFewHosts, 0},
		"its own host is not of those":  {5, func(c *Case) { retiring(c, 5); c.Retiring.Host = host(0) }, TooFewHosts, 0},
		"every place must show it":      {7, func(c *Case) { retiring(c, 5); c.Holders[6].Shown = holdings.Contents{} }, Copying, 0},
		"not while hosts are silent":    {7, func(c *Case) { retiring(c, 5); c.Retiring.Silence = true }, Silence, 0},
		"nor while a place is kept":     {7, func(c *Case) { retiring(c, 5); c.Retiring.Awaited = true }, Copying, 0},
		"eight do, whoever is silent":   {8, func(c *Case) { retiring(c, 5); c.Retiring.Silence = true }, 0, 8},
		"a holder with no place is not": {5, func(c *Case) { retiring(c, 5); c.Holders[0].Place = false }, TooFewHosts, 0},
	} {
		c := proved(row.hosts)
		row.change(&c)
		before := slices.Clone(c.Holders)
		if provers, got := MayGo(c); got != row.want || len(provers) != row.provers || !slices.Equal(before, c.Holders) {
			t.Errorf("%s: %d provers and obstacle %d, want %d and %d", name, len(provers), got, row.provers, row.want)
		}
	}
}
