# Each alert fires for an instance that has its fault, and not for one that is well.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="tracewell",instance="bad"}', values: 0x200}
      - {series: 'up{job="tracewell",instance="well"}', values: 1x200}
    alert_rule_test:
      - eval_time: 2h
        alertname: TracewellProgramDown
        exp_alerts: [{exp_labels: {severity: critical, instance: bad, job: tracewell}, exp_annotations: {summary: 'Start it.'}}]
  - interval: 1m
    input_series:
      - {series: 'tracewell_attester_state{state="signing",instance="bad"}', values: 0x200}
      - {series: 'tracewell_attester_state{state="signing",instance="well"}', values: 1x200}
    alert_rule_test:
      - eval_time: 2h
        alertname: TracewellAttesterNotSigning
        exp_alerts: [{exp_labels: {severity: critical, instance: bad, state: signing}, exp_annotations: {summary: 'Read the attester''s /health.'}}]
  - interval: 1m
    input_series:
      - {series: 'tracewell_follower_state{state="no_node",instance="bad"}', values: 1x117 0x82}
      - {series: 'tracewell_follower_state{state="refusing",instance="bad"}', values: 0x117 1x82}
      - {series: 'tracewell_follower_state{state="no_node",instance="well"}', values: 0x200}
    alert_rule_test:
      - eval_time: 2h
        alertname: TracewellFollowerStuck
        exp_alerts: [{exp_labels: {severity: critical, instance: bad}, exp_annotations: {summary: 'Read the follower''s /health.'}}]
  - interval: 1m
    input_series:
      - {series: 'tracewell_bridge_final_age_seconds{instance="bad"}', values: 0+60x200}
      - {series: 'tracewell_bridge_expects_blocks{instance="bad"}', values: 1x200}
      - {series: 'tracewell_bridge_final_age_seconds{instance="backfill"}', values: 0+60x200}
      - {series: 'tracewell_bridge_expects_blocks{instance="backfill"}', values: 0x200}
      - {series: 'tracewell_bridge_final_age_seconds{instance="well"}', values: 12x200}
    alert_rule_test:
      - eval_time: 2h
        alertname: TracewellNoNewBlocks
        exp_alerts: [{exp_labels: {severity: critical, instance: bad}, exp_annotations: {summary: 'See to the node and the attesters.'}}]
  - interval: 1m
    input_series:
      - {series: 'tracewell_bridge_state{state="no_room",instance="bad"}', values: 1x117 0x82}
      - {series: 'tracewell_bridge_state{state="slow",instance="bad"}', values: 0x117 1x82}
      - {series: 'tracewell_bridge_state{state="no_room",instance="well"}', values: 0x200}
      - {series: 'tracewell_bridge_state{state="storing",instance="bad"}', values: 0x200}
      - {series: 'tracewell_bridge_state{state="storing",instance="well"}', values: 1x200}
    alert_rule_test:
      - eval_time: 2h
        alertname: TracewellBridgeNotStoring
        exp_alerts: [{exp_labels: {severity: critical, instance: bad}, exp_annotations: {summary: 'Read the bridge''s /health. With no_room, add peers or raise their --capacity.'}}]
  - interval: 1m
    input_series: # Peer b takes over from a.
      - {series: 'tracewell_bridge_missing_blocks{job="bridges",instance="d"}', values: 0x100 1x100}
      - {series: 'tracewell_bridge_missing_index_items{job="bridges",instance="d"}', values: 0x100 1x100}
      - {series: 'tracewell_bridge_missing_epochs{job="bridges",instance="d"}', values: 0x100 1x100}
      - {series: 'tracewell_bridge_missing_locator_shards{job="bridges",instance="d"}', values: 0x100 1x100}
      - {series: 'tracewell_lost_blocks{job="bad",instance="a"}', values: 0x100 1x15 0x85}
      - {series: 'tracewell_lost_blocks{job="bad",instance="b"}', values: 0x116 1x84}
      - {series: 'tracewell_lost_blocks{job="well",instance="c"}', values: 0x115 1x5 0x80}
      - {series: 'tracewell_lost_index_items{job="bad",instance="a"}', values: 0x100 1x15 0x85}
      - {series: 'tracewell_lost_index_items{job="bad",instance="b"}', values: 0x116 1x84}
      - {series: 'tracewell_lost_index_items{job="well",instance="c"}', values: 0x115 1x5 0x80}
      - {series: 'tracewell_lost_epochs{job="bad",instance="a"}', values: 0x100 1x15 0x85}
      - {series: 'tracewell_lost_epochs{job="bad",instance="b"}', values: 0x116 1x84}
      - {series: 'tracewell_lost_epochs{job="well",instance="c"}', values: 0x115 1x5 0x80}
      - {series: 'tracewell_rebuilding_locators{job="bad",instance="a"}', values: 0x100 1x15 0x85}
      - {series: 'tracewell_rebuilding_locators{job="bad",instance="b"}', values: 0x116 1x84}
      - {series: 'tracewell_rebuilding_locators{job="well",instance="c"}', values: 0x115 1x5 0x80}
    alert_rule_test:
      - eval_time: 2h
        alertname: TracewellDataLost
        exp_alerts:
          - {exp_labels: {severity: critical, job: bad, data: blocks}, exp_annotations: &lost {summary: 'No peer has a copy. Run "tracewell status --check", and a bridge over what it lists.'}}
          - {exp_labels: {severity: critical, job: bad, data: index}, exp_annotations: *lost}
          - {exp_labels: {severity: critical, job: bad, data: epochs}, exp_annotations: *lost}
          - {exp_labels: {severity: critical, job: bad, data: locators}, exp_annotations: &locators {summary: 'Some hashes are not found until the peers have rebuilt their locators. A bridge is faster.'}}
          - {exp_labels: {severity: critical, job: bridges, data: blocks}, exp_annotations: *lost}
          - {exp_labels: {severity: critical, job: bridges, data: index}, exp_annotations: *lost}
          - {exp_labels: {severity: critical, job: bridges, data: epochs}, exp_annotations: *lost}
          - {exp_labels: {severity: critical, job: bridges, data: locators}, exp_annotations: *locators}
  - interval: 1m
    input_series: # The chain has ended.
      - {series: 'tracewell_bridge_final_block{instance="bridge"}', values: 70x200}
      - {series: 'tracewell_gateway_newest_block{instance="bad"}', values: 60x200}
      - {series: 'tracewell_gateway_newest_block{instance="well"}', values: 70x200}
    alert_rule_test:
      - eval_time: 2h
        alertname: TracewellGatewayBehind
        exp_alerts: [{exp_labels: {severity: critical, instance: bad}, exp_annotations: {summary: 'It has heard of no new block. Read the gateway''s /health.'}}]
  - interval: 1m
    input_series:
      - {series: 'tracewell_bridge_lost_blocks_total{instance="bad"}', values: 0x100 1x100}
      - {series: 'tracewell_bridge_lost_blocks_total{instance="well"}', values: 3x200}
    alert_rule_test:
      - eval_time: 2h
        alertname: TracewellBlockLost
        exp_alerts: [{exp_labels: {severity: critical, instance: bad}, exp_annotations: {summary: 'The bridge found no copy, and stores it again. Find out why its holders left.'}}]
  - interval: 1m
    input_series:
      - {series: 'tracewell_fewest_copies{instance="bad"}', values: 4x200}
      - {series: 'tracewell_shards{instance="bad"}', values: 9x200}
      - {series: 'tracewell_scarce_shards{instance="bad"}', values: 1x200}
      - {series: 'tracewell_fewest_copies{instance="well"}', values: 0x200}
      - {series: 'tracewell_shards{instance="well"}', values: 0x200}
      - {series: 'tracewell_scarce_shards{instance="well"}', values: 0x200}
      - {series: 'tracewell_fewest_copies{instance="counting"}', values: 8x90 1x40 8x70}
      - {series: 'tracewell_shards{instance="counting"}', values: 9x200}
      - {series: 'tracewell_scarce_shards{instance="counting"}', values: 0x200}
      - {series: 'tracewell_bridge_scarce_shards{instance="bridge"}', values: 0x100 2x100}
      - {series: 'tracewell_fewest_copies{instance="old"}', values: 8x100 4x100}
      - {series: 'tracewell_shards{instance="old"}', values: 9x200}
      - {series: 'tracewell_fewest_copies{instance="old and well"}', values: 8x200}
      - {series: 'tracewell_shards{instance="old and well"}', values: 9x200}
      - {series: 'tracewell_fewest_copies{instance="stuck"}', values: 1x200}
      - {series: 'tracewell_shards{instance="stuck"}', values: 9x200}
      - {series: 'tracewell_scarce_shards{instance="stuck"}', values: 0x200}
    alert_rule_test:
      - eval_time: 2h
        alertname: TracewellFewCopies
        exp_alerts:
          - {exp_labels: {severity: critical, instance: bad}, exp_annotations: &few {summary: 'The network is not restoring copies. Add peers.'}}
          - {exp_labels: {severity: critical, instance: old}, exp_annotations: *few}
          - {exp_labels: {severity: critical, instance: bridge}, exp_annotations: *few}
      - eval_time: 2h
        alertname: TracewellCopiesUnconfirmed
        exp_alerts:
          - {exp_labels: {severity: warning, instance: bad}, exp_annotations: &unconfirmed {summary: 'For an hour the peer has not found 5 copies of every shard. Run "tracewell status --check".'}}
          - {exp_labels: {severity: warning, instance: stuck}, exp_annotations: *unconfirmed}
  - interval: 1m
    input_series:
      - {series: 'tracewell_state{state="serving",instance="bad"}', values: 0x200}
      - {series: 'tracewell_state{state="serving",instance="well"}', values: 1x115 0x5 1x80}
    alert_rule_test:
      - eval_time: 2h
        alertname: TracewellPeerNotServing
        exp_alerts: [{exp_labels: {severity: warning, instance: bad, state: serving}, exp_annotations: {summary: 'Read the peer''s /health.'}}]
  - interval: 1m
    input_series:
      - {series: 'tracewell_reachable{instance="bad"}', values: 0x200}
      - {series: 'tracewell_reachable{instance="well"}', values: 1x200}
    alert_rule_test:
      - eval_time: 2h
        alertname: TracewellPeerUnreachable
        exp_alerts: [{exp_labels: {severity: warning, instance: bad}, exp_annotations: {summary: 'Open and forward its UDP port.'}}]
  - interval: 1m
    input_series:
      - {series: 'tracewell_damaged_total{instance="bad"}', values: 0x10 2x190}
      - {series: 'tracewell_damaged_total{instance="well"}', values: 2x10 0x190}
    alert_rule_test:
      - eval_time: 2h
        alertname: TracewellPeerDiskDamaged
        exp_alerts: [{exp_labels: {severity: warning, instance: bad}, exp_annotations: {summary: 'The disk is changing data. Check it.'}}]
  - interval: 1m
    input_series:
      - {series: 'tracewell_unread{instance="bad"}', values: 0x200}
      - {series: 'tracewell_unread{instance="well"}', values: 3x30 0x170}
      - {series: 'tracewell_set_aside{instance="bad"}', values: 2x200}
      - {series: 'tracewell_set_aside{instance="well"}', values: 0x200}
      - {series: 'tracewell_unprovable_blocks{instance="bad"}', values: 0x200}
      - {series: 'tracewell_unprovable_blocks{instance="well"}', values: 0x200}
    alert_rule_test:
      - eval_time: 2h
        alertname: TracewellPeerDataUnservable
        exp_alerts: [{exp_labels: {severity: warning, instance: bad}, exp_annotations: {summary: 'The peer has data that it cannot serve, and has found no other copy.'}}]
  - interval: 1m
    input_series:
      - {series: 'tracewell_over_capacity_bytes{instance="bad"}', values: 5000x200}
      - {series: 'tracewell_over_capacity_bytes{instance="well"}', values: 0x200}
    alert_rule_test:
      - eval_time: 2h
        alertname: TracewellPeerOverCapacity
        exp_alerts: [{exp_labels: {severity: warning, instance: bad}, exp_annotations: {summary: 'Others have not taken what the folder has beyond its capacity.'}}]
  - interval: 1m
    input_series:
      - {series: 'tracewell_gateway_newest_block{instance="bad"}', values: 70x200}
      - {series: 'tracewell_gateway_newest_block{instance="well"}', values: 0+5x200}
    alert_rule_test:
      - eval_time: 2h
        alertname: TracewellGatewayBehind
        exp_alerts: [{exp_labels: {severity: critical, instance: bad}, exp_annotations: {summary: 'It has heard of no new block. Read the gateway''s /health.'}}]
  - interval: 1m
    input_series:
      - {series: 'tracewell_gateway_refusals_total{reason="unavailable",instance="bad"}', values: 0+60x200}
      - {series: 'tracewell_gateway_refusals_total{reason="unavailable",instance="well"}', values: 0+1x200}
      - {series: 'tracewell_gateway_calls_total{method="debug_traceTransaction",outcome="result",instance="bad"}', values: 0+6000x200}
      - {series: 'tracewell_gateway_calls_total{method="debug_traceTransaction",outcome="result",instance="well"}', values: 0+6000x200}
    alert_rule_test:
      - eval_time: 2h
        alertname: TracewellGatewayRefusing
        exp_alerts: [{exp_labels: {severity: warning, instance: bad}, exp_annotations: {summary: 'The peers fail over 0.1% of its calls. Run "tracewell status".'}}]
  - interval: 1m
    input_series:
      - {series: 'tracewell_gateway_refusals_total{reason="overloaded",instance="bad"}', values: 0+9x200}
      - {series: 'tracewell_gateway_refusals_total{reason="overloaded",instance="well"}', values: 0x50 9x150}
    alert_rule_test:
      - eval_time: 2h
        alertname: TracewellGatewayOverloaded
        exp_alerts: [{exp_labels: {severity: warning, instance: bad, reason: overloaded}, exp_annotations: {summary: 'Give it more cores, or add a gateway.'}}]
  - interval: 1m
    input_series:
      - {series: 'tracewell_gateway_call_seconds_bucket{method="debug_traceTransaction",le="2",instance="bad"}', values: 0+90x200}
      - {series: 'tracewell_gateway_call_seconds_bucket{method="debug_traceTransaction",le="2",instance="well"}', values: 0+100x200}
      - {series: 'tracewell_gateway_call_seconds_bucket{method="debug_traceTransaction",le="4",instance="bad"}', values: 0+100x200}
      - {series: 'tracewell_gateway_call_seconds_bucket{method="debug_traceTransaction",le="4",instance="well"}', values: 0+100x200}
      - {series: 'tracewell_gateway_call_seconds_bucket{method="debug_traceTransaction",le="+Inf",instance="bad"}', values: 0+100x200}
      - {series: 'tracewell_gateway_call_seconds_bucket{method="debug_traceTransaction",le="+Inf",instance="well"}', values: 0+100x200}
    alert_rule_test:
      - eval_time: 2h
        alertname: TracewellGatewaySlow
        exp_alerts: [{exp_labels: {severity: warning, instance: bad, method: debug_traceTransaction}, exp_annotations: {summary: 'The slowest 1% of its traces take over 2 s.'}}]
