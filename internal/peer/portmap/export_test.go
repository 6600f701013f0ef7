package portmap

import "context"

// Renew makes the request that [Mapping.Keep] would make after some minutes.
func (m *Mapping) Renew(ctx context.Context, reached func() uint16) (outside uint16, release func() error, err error) {
	g, err := m.ask(ctx, nil, reached)
	return g.outside, g.release, err
}
