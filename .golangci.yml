version: "2"
linters:
  default: standard
  enable: [bodyclose, copyloopvar, depguard, errorlint, gocritic, intrange, misspell, nilerr, nolintlint, revive, unconvert, unparam, usestdlibvars, wastedassign]
  settings:
    depguard:
      rules:
        overlay:
          files:
            - "!$test"
            - "**/internal/item/*.go"
            - "**/internal/history/*.go"
            - "**/internal/transport/*.go"
            - "**/internal/wire/*.go"
            - "**/internal/routing/*.go"
            - "**/internal/fetch/*.go"
            - "**/internal/serve/*.go"
            - "**/internal/store/*.go"
            - "**/internal/disk/*.go"
            - "**/internal/peer/*.go"
            - "**/internal/bridge/*.go"
            - "**/internal/census/*.go"
            - "**/internal/pointer/*.go"
            - "**/internal/repair/*.go"
            - "**/internal/placement/*.go"
            - "**/internal/holdings/*.go"
            - "**/internal/audit/*.go"
            - "**/internal/admit/*.go"
            - "**/internal/logsync/*.go"
          deny:
            - {pkg: github.com/larchain/tracewell/internal/larchain, desc: the overlay knows no chain}
            - {pkg: github.com/larchain/tracewell/internal/smt, desc: the overlay knows no chain}
            - {pkg: github.com/larchain/tracewell/internal/light, desc: the overlay knows no chain}
            - {pkg: github.com/larchain/tracewell/internal/query, desc: the overlay knows no chain}
            - {pkg: github.com/larchain/tracewell/internal/lab, desc: the lab wraps the product from outside}
            - {pkg: github.com/larchain/tracewell/internal/netsim, desc: the lab wraps the product from outside}
        chain:
          files:
            - "!$test"
            - "**/internal/smt/*.go"
            - "**/internal/larchain/*.go"
            - "**/internal/larchain/vm/*.go"
            - "**/internal/larchain/tracer/*.go"
            - "**/internal/larchain/bundle/*.go"
            - "**/internal/evidence/*.go"
          deny:
            - {pkg: github.com/larchain/tracewell/internal/transport, desc: proofs and the VM do no I/O}
            - {pkg: github.com/larchain/tracewell/internal/wire, desc: proofs and the VM do no I/O}
            - {pkg: github.com/larchain/tracewell/internal/fetch, desc: proofs and the VM do no I/O}
            - {pkg: github.com/larchain/tracewell/internal/store, desc: proofs and the VM do no I/O}
            - {pkg: github.com/larchain/tracewell/internal/disk, desc: proofs and the VM do no I/O}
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
