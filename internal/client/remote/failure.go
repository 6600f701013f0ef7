package remote

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/base/budget"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

// Refused is a gateway's JSON-RPC error. It proves nothing, and so matches no [query.Reason].
type Refused struct{ Reason query.Reason }

func (r *Refused) Error() string {
	switch r.Reason {
	case query.NotFound, query.TooRecent, query.Unavailable, query.InvalidProof, query.TooLarge, query.Unsupported, query.ConflictingCheckpoints:
		return fmt.Sprintf("it says %s", r.Reason)
	}
	return "it gave an error"
}

// NoReply says why a call has brought neither a result nor an error. It must have none of the gateway's words.
type NoReply string

func (n NoReply) Error() string { return string(n) }

func says(err error, reason query.Reason) bool {
	r, ok := errors.AsType[*Refused](err)
	return ok && r.Reason == reason
}

// isLie reports whether no honest gateway of the root file's network could have caused an error.
func isLie(err error) bool {
	return errors.Is(err, item.ErrInvalid) || errors.Is(err, history.ErrInvalid)
}

// A failure is why one gateway has proved nothing.
type failure struct {
	gateway Gateway
	err     error
}

// Error has only words of this program's own, whereas err may quote the gateway or its
// evidence. ethers and viem search a message for phrases such as "execution reverted".
func (f failure) Error() string { return fmt.Sprintf("%v: %s", f.gateway, describe(f.err)) }

func (f failure) Unwrap() error { return f.err }

func describe(err error) string {
	if refused, ok := errors.AsType[*Refused](err); ok {
		return refused.Error()
	} else if none, ok := errors.AsType[NoReply](err); ok {
		return none.Error()
	} else if short, ok := errors.AsType[*history.Unlinked](err); ok {
		return short.Error()
	}
	switch {
	case errors.Is(err, history.ErrConflict):
		return "it shows that the attesters have signed two histories"
	case isLie(err):
		return "it is dropped, since what it sent does not verify"
	case errors.Is(err, history.ErrBeyondPin):
		return history.ErrBeyondPin.Error()
	case errors.Is(err, item.ErrUnsupported):
		return "its evidence has a format or rules that this program does not know"
	case errors.Is(err, context.DeadlineExceeded), errors.Is(err, budget.ErrSlow), errors.Is(err, budget.ErrBusy):
		return "time ran out"
	}
	return "its evidence gave no answer"
}

// failures has one [failure] for each gateway.
type failures []error

func (f failures) Error() string {
	if len(f) == 0 {
		return "none is given, and the evidence file does not reach that far"
	}
	texts := make([]string, len(f))
	for i, err := range f {
		texts[i] = err.Error()
	}
	return strings.Join(texts, "; ")
}

func (f failures) Unwrap() []error { return f }

// allFailed reports whether there are gateways, and each has failed in one way.
func allFailed(err error, thus func(error) bool) bool {
	failed, _ := errors.AsType[failures](err)
	return len(failed) > 0 && !slices.ContainsFunc(failed, func(err error) bool { return !thus(err) })
}

// allSay reports whether every gateway has refused for one reason. One that is silent has not.
func allSay(err error, reason query.Reason) bool {
	return allFailed(err, func(err error) bool { return says(err, reason) })
}

// allAre reports whether every gateway's failure matches target.
func allAre(err, target error) bool {
	return allFailed(err, func(err error) bool { return errors.Is(err, target) })
}

// refusal says why something could not be had. Unless the verifier has found a reason, that is
// fallback: a [query.Reason] or [query.ErrUnknownHash]. Only a conflict is proved, so any other reason takes every gateway.
func refusal(ctx context.Context, err, fallback error, format string, args ...any) error {
	if errors.Is(ctx.Err(), context.Canceled) {
		return context.Canceled
	}
	detail := fmt.Sprintf("no gateway has proved %s: %v", fmt.Sprintf(format, args...), err)
	reason, named := errors.AsType[query.Reason](fallback)
	switch {
	case errors.Is(err, history.ErrConflict):
		reason = query.ConflictingCheckpoints
	case allFailed(err, isLie):
		reason = query.InvalidProof
	case allAre(err, item.ErrUnsupported):
		reason = query.Unsupported
	case allAre(err, history.ErrBeyondPin):
		reason = query.TooRecent
	case !named:
		return query.RefuseHash("%s", detail)
	}
	return query.Refuse(reason, "%s", detail)
}
