version: "2"
linters:
  default: standard
  enable: [bodyclose, copyloopvar, depguard, errorlint, gocritic, intrange, misspell, nilerr, nolintlint, revive, unconvert, unparam, usestdlibvars, wastedassign]
  settings:
    depguard:
      rules:
        # Each layer may import only those that its rule names. docs/architecture.md has the picture.
        base:
          list-mode: lax
          files: ["!$test", "**/internal/base/**"]
          deny: [{pkg: github.com/larchain/tracewell/internal/, desc: imports point down the layers}]
          allow:
            - github.com/larchain/tracewell/internal/base
        proof:
          list-mode: lax
          files: ["!$test", "**/internal/proof/**"]
          deny: [{pkg: github.com/larchain/tracewell/internal/, desc: imports point down the layers}]
          allow:
            - github.com/larchain/tracewell/internal/base
            - github.com/larchain/tracewell/internal/proof
        storage:
          list-mode: lax
          files: ["!$test", "**/internal/storage/**"]
          deny: [{pkg: github.com/larchain/tracewell/internal/, desc: imports point down the layers}]
          allow:
            - github.com/larchain/tracewell/internal/base
            - github.com/larchain/tracewell/internal/proof
            - github.com/larchain/tracewell/internal/storage
        overlay:
          list-mode: lax
          files: ["!$test", "**/internal/overlay/**"]
          deny: [{pkg: github.com/larchain/tracewell/internal/, desc: imports point down the layers}]
          allow:
            - github.com/larchain/tracewell/internal/base
            - github.com/larchain/tracewell/internal/proof
            - github.com/larchain/tracewell/internal/storage
            - github.com/larchain/tracewell/internal/overlay
        replica:
          list-mode: lax
          files: ["!$test", "**/internal/replica/**"]
          deny: [{pkg: github.com/larchain/tracewell/internal/, desc: imports point down the layers}]
          allow:
            - github.com/larchain/tracewell/internal/base
            - github.com/larchain/tracewell/internal/proof
            - github.com/larchain/tracewell/internal/storage
            - github.com/larchain/tracewell/internal/overlay
            - github.com/larchain/tracewell/internal/replica
        peer:
          list-mode: lax
          files: ["!$test", "**/internal/peer/**", "!**/peertest/**"]
          deny: [{pkg: github.com/larchain/tracewell/internal/, desc: imports point down the layers}]
          allow:
            - github.com/larchain/tracewell/internal/base
            - github.com/larchain/tracewell/internal/proof
            - github.com/larchain/tracewell/internal/storage
            - github.com/larchain/tracewell/internal/overlay
            - github.com/larchain/tracewell/internal/replica
            - github.com/larchain/tracewell/internal/peer
        bridge:
          list-mode: lax
          files: ["!$test", "**/internal/bridge/**"]
          deny: [{pkg: github.com/larchain/tracewell/internal/, desc: imports point down the layers}]
          allow:
            - github.com/larchain/tracewell/internal/base
            - github.com/larchain/tracewell/internal/proof
            - github.com/larchain/tracewell/internal/storage
            - github.com/larchain/tracewell/internal/overlay
            - github.com/larchain/tracewell/internal/replica
            - github.com/larchain/tracewell/internal/bridge
        chain:
          list-mode: lax
          files: ["!$test", "**/internal/chain/**"]
          deny: [{pkg: github.com/larchain/tracewell/internal/, desc: imports point down the layers}]
          allow:
            - github.com/larchain/tracewell/internal/base
            - github.com/larchain/tracewell/internal/proof
            - github.com/larchain/tracewell/internal/chain
        larchain:
          list-mode: lax
          files: ["!$test", "**/internal/larchain/**"]
          deny: [{pkg: github.com/larchain/tracewell/internal/, desc: imports point down the layers}]
          allow:
            - github.com/larchain/tracewell/internal/base
            - github.com/larchain/tracewell/internal/proof
            - github.com/larchain/tracewell/internal/chain
            - github.com/larchain/tracewell/internal/larchain
        ethereum:
          list-mode: lax
          files: ["!$test", "**/internal/ethereum/**"]
          deny: [{pkg: github.com/larchain/tracewell/internal/, desc: imports point down the layers}]
          allow:
            - github.com/larchain/tracewell/internal/base
            - github.com/larchain/tracewell/internal/proof
            - github.com/larchain/tracewell/internal/chain
            - github.com/larchain/tracewell/internal/ethereum
        without-geth:
          list-mode: lax
          files: ["!**/ethereum/**", "!**/internal/node/follower/**", "!**/cmd/tracewell-follow/**", "!**/cmd/tracewell/ethereum*.go", "!**/test/geth/**", "!**/experiments/**"]
          deny:
            - {pkg: github.com/ethereum/go-ethereum, desc: it is slow to build and large to link}
            - {pkg: github.com/larchain/tracewell/internal/ethereum, desc: it imports go-ethereum}
        api:
          list-mode: lax
          files: ["!$test", "**/internal/api/**"]
          deny: [{pkg: github.com/larchain/tracewell/internal/, desc: imports point down the layers}]
          allow:
            - github.com/larchain/tracewell/internal/base
            - github.com/larchain/tracewell/internal/proof
            - github.com/larchain/tracewell/internal/chain
            - github.com/larchain/tracewell/internal/larchain
            - github.com/larchain/tracewell/internal/api
        node:
          list-mode: lax
          files: ["!$test", "**/internal/node/**"]
          deny: [{pkg: github.com/larchain/tracewell/internal/, desc: imports point down the layers}]
          allow:
            - github.com/larchain/tracewell/internal/base
            - github.com/larchain/tracewell/internal/proof
            - github.com/larchain/tracewell/internal/storage/disk
            - github.com/larchain/tracewell/internal/storage/indexdisk
            - github.com/larchain/tracewell/internal/chain
            - github.com/larchain/tracewell/internal/larchain
            - github.com/larchain/tracewell/internal/api
            - github.com/larchain/tracewell/internal/ethereum
            - github.com/larchain/tracewell/internal/node
        client:
          list-mode: lax
          files: ["!$test", "**/internal/client/**", "!**/lighttest/**"]
          deny: [{pkg: github.com/larchain/tracewell/internal/, desc: imports point down the layers}]
          allow:
            - github.com/larchain/tracewell/internal/base
            - github.com/larchain/tracewell/internal/proof
            - github.com/larchain/tracewell/internal/storage
            - github.com/larchain/tracewell/internal/overlay
            - github.com/larchain/tracewell/internal/chain
            - github.com/larchain/tracewell/internal/larchain
            - github.com/larchain/tracewell/internal/api
            - github.com/larchain/tracewell/internal/client
    errcheck:
      exclude-functions: [fmt.Fprint, fmt.Fprintf, fmt.Fprintln]
  exclusions:
    presets: [std-error-handling]
formatters:
  enable: [gofmt, goimports]
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
run:
  allow-parallel-runners: true
