package remote

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/larchain/tracewell/internal/api/evidence"
	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

// Refused is a gateway's JSON-RPC error. It proves nothing, and so matches no [query.Reason].
type Refused struct {
	Reason  query.Reason
	Message string
}

func (r *Refused) Error() string { return fmt.Sprintf("it says %.300q", r.Message) }

func says(err error, reason query.Reason) bool {
	r, ok := errors.AsType[*Refused](err)
	return ok && r.Reason == reason
}

// isLie reports whether no honest gateway of the root file's network could have caused an error.
func isLie(err error) bool {
	return errors.Is(err, item.ErrInvalid) || errors.Is(err, history.ErrInvalid)
}

// failures has one error for each gateway.
type failures []error

func (f failures) Error() string {
	if len(f) == 0 {
		return "none is given, and the evidence file does not reach that far"
	}
	texts := make([]string, len(f))
	for i, err := range f {
		texts[i] = strings.Replace(err.Error(), context.DeadlineExceeded.Error(), "time ran out", 1)
	}
	return strings.Join(texts, "; ")
}

func (f failures) Unwrap() []error { return f }

// allSay reports whether some gateway has refused, and all that have give one reason.
func (f failures) allSay(reason query.Reason) bool {
	other := func(err error) bool {
		r, refused := errors.AsType[*Refused](err)
		return refused && r.Reason != reason
	}
	_, some := errors.AsType[*Refused](f)
	return some && !slices.ContainsFunc(f, other)
}

// refusal says why something could not be had. Unless the verifier has found a reason, that is
// fallback: a [query.Reason] or [query.ErrUnknownHash].
func refusal(ctx context.Context, err, fallback error, format string, args ...any) error {
	if errors.Is(ctx.Err(), context.Canceled) {
		return context.Canceled
	}
	detail := fmt.Sprintf("no gateway has proved %s: %v", fmt.Sprintf(format, args...), err)
	failed, _ := errors.AsType[failures](err)
	reason, named := errors.AsType[query.Reason](fallback)
	switch {
	case evidence.ReasonFor(err) != "":
		reason = evidence.ReasonFor(err)
	case len(failed) > 0 && !slices.ContainsFunc(failed, func(err error) bool { return !isLie(err) }):
		reason = query.InvalidProof
	case !named:
		return query.RefuseHash("%s", detail)
	}
	return query.Refuse(reason, "%s", detail)
}
