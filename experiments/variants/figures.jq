# One run's figures, from its history (the input) and its report.
def mean: add / length;
def tenths: . * 10 | round / 10;

$report[0] as $r
| [inputs | select(.request or .peer or .clients or .copies)] as $entries
| [$entries[].request | select(. and (.probe | not))] as $requests
| [$entries[].peer | select(.)] as $peers
| {
    $variant, $base, seed: $r.seed,
    requests: ($requests | length), warm: $r.warm_requests, first: $r.first_requests,
    p50_ms: $r.p50_ms, p99_ms: $r.p99_ms, first_p50_ms: $r.first_p50_ms, first_p99_ms: $r.first_p99_ms,
    refused: $r.refused_stored, wrong: $r.wrong, broken: $r.promises_broken,
    calls: ($requests | map(.spent.asked) | mean | tenths),
    data_kb: ($requests | map(.spent.bytes) | mean / 1000 | tenths),
    wire_kb: (($peers | map(.served_bytes) | add) / ($requests | length) / 1000 | tenths),
    busiest_mbit: ($peers | map(select(.uptime_ms > 0) | .served_bytes * 8 / 1000 / .uptime_ms) | max | tenths),
    stored_kb: (($entries | map(.copies.bundle // 0) | add) as $copies | if $copies > 0 then $r.stored_mb * 1000 / $copies | round else null end),
    cpu_ms: (($entries | map(.clients.cpu_ms // 0) | add) / ($requests | length) | tenths),
    client_kb: $r.client_state_max_kb
  }
