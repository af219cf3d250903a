# Example Prometheus alert rules. They assume a scrape job named `surge`.
groups:
  - name: surge
    rules:
      - alert: SurgeNodeDown
        expr: up{job="surge"} == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The node does not answer.
      - alert: SurgeNotSynced
        expr: surge_synced == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: The node is not synced, so clients must use another. surge_problem names the cause.
      - alert: SurgeProblem
        expr: surge_problem{cause!~"catching_up|loading_admissions|lagging|restart_required|reload_failed|certificate_not_loaded"} == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "The node reports the problem {{ $labels.cause }}. `surge query status` describes it."
      - alert: SurgeMinorProblem
        expr: surge_problem{cause=~"catching_up|loading_admissions|lagging|restart_required|reload_failed|certificate_not_loaded"} == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The node reports the problem {{ $labels.cause }}. `surge query status` describes it."
      - alert: SurgeBlocksLost
        expr: increase(surge_leader_slots_total[1h]) - increase(surge_forged_blocks_total[1h]) > 0.5 or increase(surge_orphaned_own_blocks_total[1d]) > 3 + 0.2 * increase(surge_forged_blocks_total[1d])
        labels: { severity: warning }
        annotations:
          summary: The pool missed a leader slot, or over a fifth of its blocks were orphaned.
      - alert: SurgeVotesMissed
        expr: increase(surge_ebs_missed_total[10m]) > 10 + 0.2 * increase(surge_ebs_approved_total[10m])
        labels: { severity: warning }
        annotations:
          summary: The pool misses votes. surge_eb_abstentions_total names the reasons.
      - alert: SurgeQuorumMarginLow
        expr: surge_voting_stake_percent < 85
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Under 85% of stake votes in time, and endorser blocks need 75%.
      - alert: SurgeChainStalled
        expr: changes(surge_tip_height[3m]) == 0
        for: 3m
        labels: { severity: critical }
        annotations:
          summary: The tip does not advance.
      - alert: SurgeConfirmationStalled
        expr: changes(surge_confirmed_height[5m]) == 0 and surge_synced == 1
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: Confirmation has paused. surge_problem names the cause.
      - alert: SurgeLaneWithoutQuorum
        expr: increase(surge_ebs_announced_total[2m]) > 5 and increase(surge_ebs_certified_total[2m]) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: Endorser blocks are announced, but none is certified.
      - alert: SurgeFewPeers
        expr: sum without (role) (surge_mesh_peers) < 4 unless surge_behind_relays == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The node has fewer than 4 peers.
      - alert: SurgeClockDrift
        expr: abs(surge_clock_offset_seconds) > 0.25
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: The clock differs from the peers' median by more than 250 ms.
      - alert: SurgeDiskSpaceLow
        expr: surge_disk_free_bytes < 10e9
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: Less than 10 GB of disk space is free.
      - alert: SurgeDiskErrors
        expr: increase(surge_disk_errors_total[5m]) > 0
        labels: { severity: critical }
        annotations:
          summary: Disk writes fail, so the node signs and admits nothing.
      - alert: SurgeLogLinesDropped
        expr: increase(surge_dropped_log_lines_total[5m]) > 0
        labels: { severity: warning }
        annotations:
          summary: The reader of the log has stalled or failed, so the node drops lines.
      - alert: SurgeUplinkCongested
        expr: surge_uplink_queue_bytes > 1e6
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: More than 1 MB waits for the uplink.
      - alert: SurgeCpuSaturated
        expr: rate(surge_job_wait_seconds_sum{class="lane"}[2m]) / rate(surge_job_wait_seconds_count{class="lane"}[2m]) > 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: Validation waits more than 1 s for a core, so votes may be late.
      - alert: SurgeApiErrors
        expr: sum without (route, status) (rate(surge_api_requests_total{status=~"500|503|504",route!~"/ready.*"}[5m])) / sum without (route, status) (rate(surge_api_requests_total[5m])) > 0.05
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The node fails more than 5% of its requests. surge_api_requests_total names the routes.
      - alert: SurgeApiSlow
        expr: histogram_quantile(0.99, sum without (route) (rate(surge_api_request_seconds_bucket[5m]))) > 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: More than 1% of requests take over 1 s. surge_api_request_seconds names the routes.
      - alert: SurgeApiConnectionsEvicted
        expr: increase(surge_api_evicted_connections_total[5m]) > 0
        labels: { severity: warning }
        annotations:
          summary: The node is at its connection limit, and closes its clients' connections and streams.
      - alert: SurgeSubscriptionsNearLimit
        expr: surge_api_streams > 0.9 * surge_api_stream_limit
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The node has 90% of the subscriptions that it can hold. Raise its LimitNOFILE up to 70656, or add a gateway.
      - alert: SurgeSubscriptionsSlow
        expr: histogram_quantile(0.99, sum without (type) (rate(surge_api_subscription_delay_seconds_bucket[5m]))) > 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: More than 1% of the messages of subscriptions wait over 1 s for a core or for their readers.
      - alert: SurgeSubscriptionsClosed
        expr: sum without (cause) (increase(surge_api_subscription_closures_total[5m])) > 100
        labels: { severity: warning }
        annotations:
          summary: The node has closed over 100 subscriptions in 5 minutes. surge_api_subscription_closures_total names the cause.
      - alert: SurgeHistoryIndexBehind
        expr: surge_confirmed_height - surge_history_index_height > 10
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The history index lags the confirmed block, so histories and /v1/feed wait or answer 503.
      - alert: SurgeGatewayPoolDegraded
        expr: surge_gateway_pool_reachable_members < surge_gateway_pool_members or surge_gateway_pool_available == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: A member of the gateway pool is unreachable or behind, so one more failure can stop the pool.
      - alert: SurgeGatewayPoolUnstable
        expr: changes(surge_gateway_pool_term[10m]) > 5
        labels: { severity: warning }
        annotations:
          summary: The gateway pool keeps electing leaders. Check the links between its members, and their disks and CPUs.
      - alert: SurgeKesKeyExpiring
        expr: (surge_kes_expiry_timestamp_seconds > 0) - time() < 14 * 86400
        labels: { severity: warning }
        annotations:
          summary: The KES key expires within 14 days. Run `surge pool rotate-kes` and reload the node.
      - alert: SurgeEquivocation
        expr: surge_equivocations_total > 0 unless surge_equivocations_total == surge_equivocations_total offset 10m
        labels: { severity: warning }
        annotations:
          summary: A pool signed twice. If it is yours, two nodes are using its keys.
