// Package ethereum lets the package tracewell read Ethereum chains. Import it for that effect:
//
//	import _ "github.com/larchain/tracewell/ethereum"
//
// It links go-ethereum's library, which adds about 9 MB to a program, and is under the LGPL-3.0.
package ethereum

import (
	"github.com/larchain/tracewell/internal/chains"
	"github.com/larchain/tracewell/internal/ethereum/execution"
)

func init() { chains.LinkEthereum(execution.OfRoot) }
