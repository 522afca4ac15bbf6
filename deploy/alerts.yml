# Example Prometheus rules. They expect one scrape job per cluster, named tuvalu or tuvalu-SOMETHING.
# Each runbook annotation is a heading of docs/runbook.md.
groups:
  - name: tuvalu-nodes
    rules:
      - alert: TuvaluNodeDown
        expr: up{job=~"tuvalu(-.+)?"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not respond"
          runbook: Lost, paused or cut-off nodes
      - alert: TuvaluNodeNotReady
        expr: tuvalu_node_ready == 0
        for: 3m
        labels: { severity: warning }
        annotations:
          summary: "The {{ $labels.role }} {{ $labels.instance }} is not ready"
          runbook: Slow catch-up
      - alert: TuvaluCoordinatorMissing
        # Without a controller the placement cannot change, so the coordinators that respond to scrapes are counted.
        expr: >-
          (
            (count by (job) (tuvalu_node_ready{role="coordinator"}) or 0 * max by (job) (tuvalu_node_ready)) < 3
            and min by (job) (tuvalu_controller_silence_seconds) > 10
          )
          or max by (job) (tuvalu_cluster_members{role="coordinator"}) < 3
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Only {{ $value }} coordinators are alive"
          runbook: Coordinator
      - alert: TuvaluNoController
        expr: min by (job) (tuvalu_controller_silence_seconds) > 10
        labels: { severity: critical }
        annotations:
          summary: No controller is acting, so a failed node would not be replaced
          runbook: Coordinator quorum loss

  # These follow the cluster's verdict. "tuvalu status" and the status page name the nodes, logs or settings.
  - name: tuvalu-verdict
    rules:
      - alert: TuvaluNodeSlow
        expr: max by (job) (tuvalu_cluster_unhealthy{cause="node_slow"} == 1)
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: A node is much slower than its peers, which do its work
          runbook: Slow nodes
      - alert: TuvaluNodeMissing
        expr: max by (job) (tuvalu_cluster_unhealthy{cause="node_missing"} == 1)
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: A node is missing, and has been neither drained nor removed
          runbook: Lost, paused or cut-off nodes
      - alert: TuvaluRoleUnavailable
        expr: max by (job) (tuvalu_cluster_unhealthy{cause="role_unavailable"} == 1)
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: The cluster has no ingest node, no trainer or no ready replica
          runbook: Lost, paused or cut-off nodes
      - alert: TuvaluRecoveryStuck
        expr: max by (job, cause) (tuvalu_cluster_unhealthy{cause=~"partition_unavailable|shard_unavailable"} == 1)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "A log has no writer: {{ $labels.cause }}"
          runbook: Stuck recovery
      - alert: TuvaluRestoreIncomplete
        expr: max by (job) (tuvalu_cluster_unhealthy{cause="restore_incomplete"} == 1)
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: A restore has not finished, so the model is partly restored
          runbook: Undoing bad events
      - alert: TuvaluLedgersUnavailable
        expr: max by (job) (tuvalu_cluster_unhealthy{cause="ledgers_unavailable"} == 1)
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: No running storage node has a complete copy of some ledgers
          runbook: Storage quorum loss
      - alert: TuvaluLedgersUnderReplicated
        expr: max by (job) (tuvalu_cluster_unhealthy{cause="ledgers_under_replicated"} == 1)
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Ledgers still wait for their third copy
          runbook: Storage node
      - alert: TuvaluDiskLow
        expr: max by (job) (tuvalu_cluster_unhealthy{cause="disk_low"} == 1)
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: A storage node has less than four times storage.min_free_space
          runbook: Full disk
      - alert: TuvaluDiskFull
        expr: max by (job) (tuvalu_cluster_unhealthy{cause="disk_full"} == 1)
        labels: { severity: critical }
        annotations:
          summary: Events are refused for lack of disk space
          runbook: Full disk
      - alert: TuvaluTableMemoryExhausted
        expr: max by (job) (tuvalu_cluster_unhealthy{cause="table_memory_exhausted"} == 1)
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: Standbys or serving copies do not fit in table.max_memory, or their disk fails
          runbook: Memory and expiry
      - alert: TuvaluSettingsDiffer
        # Longer than a rolling restart.
        expr: max by (job) (tuvalu_cluster_unhealthy{cause="settings_differ"} == 1)
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: Nodes have a value of a shared setting that is not in effect
          runbook: Differing settings
      - alert: TuvaluZoneLossUnsafe
        # Longer than the loading of a moved copy.
        expr: max by (job, cause) (tuvalu_cluster_unhealthy{cause=~"zone_loss_unsafe|node_without_zone"} == 1)
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The cluster may not survive the loss of a zone: {{ $labels.cause }}"
          runbook: Lost zone
      - alert: TuvaluDrainBlocked
        expr: max by (job) (tuvalu_cluster_unhealthy{cause="drain_blocked"} == 1)
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: No other node can take the work of a draining node
          runbook: Blocked drain
      - alert: TuvaluTokenFileInvalid
        expr: max by (job) (tuvalu_cluster_unhealthy{cause="token_file_invalid"} == 1)
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: A node's API token file is missing, invalid or not private
          runbook: Invalid token file

  - name: tuvalu-storage
    rules:
      - alert: TuvaluStorageNodeMissing
        expr: min by (job) (tuvalu_storage_nodes{state="missing"}) > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} storage nodes are missing"
          runbook: Storage node
      - alert: TuvaluDiskFilling
        expr: min by (job, storage_node) (predict_linear(tuvalu_storage_free_bytes[30m], 3600)) < 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "At this rate {{ $labels.storage_node }} becomes read-only within an hour"
          runbook: Full disk
      - alert: TuvaluStorageWithoutSpare
        expr: max by (job) (tuvalu_storage_writable_machines) == 3
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: Only 3 machines have a writable storage node, and every new ledger needs 3
          runbook: Storage node
      - alert: TuvaluStorageInsufficient
        expr: min by (job) (tuvalu_storage_insufficient) == 1
        labels: { severity: critical }
        annotations:
          summary: The writable storage nodes span too few machines or zones, so no ledger can be created
          runbook: Storage quorum loss
      - alert: TuvaluStorageReadOnly
        expr: max by (job) (tuvalu_storage_nodes{state="read_only"}) > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} storage nodes refuse writes"
          runbook: Full disk
      - alert: TuvaluCheckpointsFailing
        expr: sum by (job) (increase(tuvalu_checkpoints_total{result="failed"}[2m])) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Checkpoints keep failing, so the delta logs are not truncated
          runbook: Full disk

  - name: tuvalu-training
    rules:
      - alert: TuvaluTrainingBehind
        expr: min by (job) (tuvalu_serving_age_seconds and on (job, instance) tuvalu_node_ready == 1) > 5
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Even the freshest replica may lack the events of the last {{ $value | humanizeDuration }}"
          runbook: Training outage
      - alert: TuvaluBacklogHigh
        # A tenth of the default ingest.max_backlog.
        expr: sum by (job) (tuvalu_ingest_backlog_bytes) > 2^30
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanize1024 }}B of acknowledged events are not trained"
          runbook: Overload and backlog
      - alert: TuvaluEventsRefused
        expr: sum by (job, code) (rate(tuvalu_api_errors_total{operation="events", code=~"OVERLOADED|UNAVAILABLE|INTERNAL"}[1m])) > 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "Batches of events fail with {{ $labels.code }}"
          runbook: Overload and backlog
      - alert: TuvaluModelAucLow
        # An idle trainer keeps its last value, and one without events reports NaN.
        expr: >-
          avg by (job, objective) (tuvalu_model_auc >= 0 and ignoring (objective)
          rate(tuvalu_worker_events_total[5m]) > 0) < 0.55
        for: 10m
        labels: { severity: critical }
        annotations:
          summary: "The live AUC is {{ $value | printf \"%.3f\" }}"
          runbook: Bad model
      - alert: TuvaluModelMiscalibrated
        expr: |
          max by (job) (
            abs(tuvalu_model_mean_prediction - tuvalu_model_positive_ratio)
            and ignoring (objective) rate(tuvalu_worker_events_total[5m]) > 0
          ) > 0.05
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The mean prediction is {{ $value | printf \"%.3f\" }} from the ratio of positive events"
          runbook: Bad model

  - name: tuvalu-serving
    rules:
      - alert: TuvaluReplicaLagging
        expr: tuvalu_serving_lag_seconds > 5
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} may lack the steps of the last {{ $value | humanizeDuration }}"
          runbook: Stale replica
      - alert: TuvaluScoringErrors
        expr: |
          sum by (job, operation) (rate(tuvalu_api_errors_total{operation=~"score|score_batch", code=~"OVERLOADED|STALE|UNAVAILABLE|INTERNAL"}[1m]))
            > 0.01 * sum by (job, operation) (rate(tuvalu_api_request_duration_seconds_count{operation=~"score|score_batch"}[1m]))
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "More than 1 {{ $labels.operation }} call fails for every 100 that succeed"
          runbook: Slow or refused scoring
      - alert: TuvaluScoringSlow
        expr: histogram_quantile(0.99, sum by (job, le) (rate(tuvalu_api_request_duration_seconds_bucket{operation="score"}[1m]))) > 0.05
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Scoring p99 is {{ $value | humanizeDuration }}"
          runbook: Slow or refused scoring
      - alert: TuvaluReloadsRepeated
        # One long pause reloads each shard once, which ends before the alert fires.
        expr: increase(tuvalu_catch_up_reloads_total[5m]) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps falling behind and reloading shards"
          runbook: Slow catch-up

  - name: tuvalu-memory
    rules:
      - alert: TuvaluTableMemoryHigh
        # A healthy scorer fills 95%, and any other node 90%. A loading copy is discarded at 98%.
        expr: tuvalu_table_memory_bytes / (tuvalu_table_memory_limit_bytes > 0) > 0.97
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} uses {{ $value | humanizePercentage }} of table.max_memory"
          runbook: Memory and expiry
      - alert: TuvaluRowsEvicted
        expr: sum by (job) (rate(tuvalu_step_rows_total{change="evicted"}[2m])) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The model has reached its row capacity, and rows are removed before their TTL
          runbook: Memory and expiry

  - name: tuvalu-kafka
    rules:
      - alert: TuvaluConsumerStalled
        expr: tuvalu_consumer_stall_seconds > 60
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The consumer {{ $labels.instance }} waits for Kafka or the cluster"
          runbook: Kafka consumers
      - alert: TuvaluConsumerLagging
        expr: (tuvalu_consumer_lag_offsets > 100000) > 60 * rate(tuvalu_consumer_events_total[5m])
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The consumer {{ $labels.instance }} is {{ $value }} offsets behind"
          runbook: Kafka consumers
      - alert: TuvaluConsumerDiscarding
        # A rate misses the records before the first scrape, which the totals include.
        expr: >
          rate(tuvalu_consumer_invalid_records_total[5m]) + rate(tuvalu_consumer_dropped_records_total[5m])
            + rate(tuvalu_consumer_skipped_offsets_total[5m]) > 0.01 * rate(tuvalu_consumer_events_total[5m])
          or tuvalu_consumer_invalid_records_total + tuvalu_consumer_dropped_records_total
            + tuvalu_consumer_skipped_offsets_total > 0.01 * tuvalu_consumer_events_total
        labels: { severity: warning }
        annotations:
          summary: "The consumer {{ $labels.instance }} leaves over 1% of its records untrained"
          runbook: Kafka consumers
