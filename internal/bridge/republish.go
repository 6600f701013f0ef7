package bridge

import "context"

func (b *Bridge) republish(ctx context.Context) error { <-ctx.Done(); return nil }
