# Alerts for Prometheus. Name this file under rule_files, and scrape each program's /metrics in a job whose name begins with "tracewell".
groups:
  - name: tracewell
    rules:
      - alert: TracewellProgramDown
        expr: up{job=~"tracewell.*"} == 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: 'Start it.'}
      - alert: TracewellAttesterNotSigning
        expr: tracewell_attester_state{state="signing"} == 0
        for: 10m
        labels: {severity: critical}
        annotations: {summary: 'Read the attester''s /health.'}
      - alert: TracewellFollowerStuck
        expr: max without (state) (tracewell_follower_state{state=~"no_node|refusing"}) == 1
        for: 5m
        labels: {severity: critical}
        annotations: {summary: 'Read the follower''s /health.'}
      - alert: TracewellNoNewBlocks
        expr: tracewell_bridge_final_age_seconds > 600 unless tracewell_bridge_expects_blocks == 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: 'See to the node and the attesters.'}
      - alert: TracewellBridgeNotStoring
        expr: max without (state) (tracewell_bridge_state{state!~"up_to_date|storing"}) == 1
        for: 5m
        labels: {severity: critical}
        annotations: {summary: 'Read the bridge''s /health. With no_room, add peers or raise their --capacity.'}
      # A loss is the network's, and who reports it changes as peers come and go. So these rules keep no instance.
      - alert: TracewellDataLost
        expr: sum without (instance) (tracewell_lost_blocks) > 0 or max without (instance) (tracewell_bridge_missing_blocks) > 0
        for: 10m
        labels: {severity: critical, data: blocks}
        annotations: &lost {summary: 'No peer has a copy. Run "tracewell status --check", and a bridge over what it lists.'}
      - alert: TracewellDataLost
        expr: sum without (instance) (tracewell_lost_index_items) > 0 or max without (instance) (tracewell_bridge_missing_index_items) > 0
        for: 10m
        labels: {severity: critical, data: index}
        annotations: *lost
      - alert: TracewellDataLost
        expr: sum without (instance) (tracewell_lost_epochs) > 0 or max without (instance) (tracewell_bridge_missing_epochs) > 0
        for: 10m
        labels: {severity: critical, data: epochs}
        annotations: *lost
      - alert: TracewellDataLost
        expr: sum without (instance) (tracewell_rebuilding_locators) > 0 or max without (instance) (tracewell_bridge_missing_locator_shards) > 0
        for: 10m
        labels: {severity: critical, data: locators}
        annotations: {summary: 'Some hashes are not found until the peers have rebuilt their locators. A bridge is faster.'}
      - alert: TracewellBlockLost
        expr: increase(tracewell_bridge_lost_blocks_total[1h]) > 0
        labels: {severity: critical}
        annotations: {summary: 'The bridge found no copy, and stores it again. Find out why its holders left.'}
      - alert: TracewellFewCopies
        # The last part is for peers that have not been upgraded yet.
        expr: tracewell_scarce_shards > 0 or tracewell_bridge_scarce_shards > 0 or (tracewell_fewest_copies < 5 and tracewell_shards > 0 unless tracewell_scarce_shards)
        for: 10m
        labels: {severity: critical}
        annotations: {summary: 'The network is not restoring copies. Add peers.'}
      - alert: TracewellCopiesUnconfirmed
        expr: tracewell_fewest_copies < 5 and tracewell_shards > 0
        for: 1h
        labels: {severity: warning}
        annotations: {summary: 'For an hour the peer has not found 5 copies of every shard. Run "tracewell status --check".'}
      - alert: TracewellPeerNotServing
        expr: tracewell_state{state="serving"} == 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: 'Read the peer''s /health.'}
      - alert: TracewellPeerUnreachable
        expr: tracewell_reachable == 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: 'Open and forward its UDP port.'}
      - alert: TracewellPeerDiskDamaged
        expr: increase(tracewell_damaged_total[1d]) > 0
        labels: {severity: warning}
        annotations: {summary: 'The disk is changing data. Check it.'}
      - alert: TracewellPeerDataUnservable
        expr: tracewell_unread + tracewell_set_aside + tracewell_unprovable_blocks > 0
        for: 1h
        labels: {severity: warning}
        annotations: {summary: 'The peer has data that it cannot serve, and has found no other copy.'}
      - alert: TracewellPeerOverCapacity
        expr: tracewell_over_capacity_bytes > 0
        for: 1h
        labels: {severity: warning}
        annotations: {summary: 'Others have not taken what the folder has beyond its capacity.'}
      - alert: TracewellGatewayBehind
        expr: changes(tracewell_gateway_newest_block[30m]) == 0 unless tracewell_gateway_newest_block >= scalar(max(tracewell_bridge_final_block > 0))
        for: 30m
        labels: {severity: critical}
        annotations: {summary: 'It has heard of no new block. Read the gateway''s /health.'}
      - alert: TracewellGatewayRefusing
        expr: sum without (reason) (rate(tracewell_gateway_refusals_total{reason=~"unavailable|invalid_proof"}[10m])) > 0.001 * sum without (method, outcome) (rate(tracewell_gateway_calls_total[10m]))
        for: 10m
        labels: {severity: warning}
        annotations: {summary: 'The peers fail over 0.1% of its calls. Run "tracewell status".'}
      - alert: TracewellGatewayOverloaded
        expr: rate(tracewell_gateway_refusals_total{reason="overloaded"}[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: 'Give it more cores, or add a gateway.'}
      - alert: TracewellGatewaySlow
        expr: histogram_quantile(0.99, rate(tracewell_gateway_call_seconds_bucket{method="debug_traceTransaction"}[10m])) > 2
        for: 10m
        labels: {severity: warning}
        annotations: {summary: 'The slowest 1% of its traces take over 2 s.'}
