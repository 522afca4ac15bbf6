# promtool test rules deploy/alerts.test.yml
# Each case lists every alert that fires after 15 minutes of its series.
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: values at the thresholds fire nothing
    interval: 15s
    input_series:
      - { series: 'up{job="tuvalu", instance="a"}', values: 1+0x60 }
      - { series: 'tuvalu_node_ready{instance="a"}', values: 1+0x60 }
      - { series: 'tuvalu_cluster_members{instance="a", role="coordinator"}', values: 3+0x60 }
      - { series: 'tuvalu_storage_nodes{instance="a", state="writable"}', values: 4+0x60 }
      - { series: 'tuvalu_storage_nodes{instance="a", state="read_only"}', values: 0+0x60 }
      - { series: 'tuvalu_storage_writable_machines{instance="a"}', values: 4+0x60 }
      - { series: 'tuvalu_storage_insufficient{instance="a"}', values: 0+0x60 }
      - { series: 'tuvalu_serving_age_seconds{instance="a"}', values: 5+0x60 }
      - { series: 'tuvalu_serving_lag_seconds{instance="a"}', values: 5+0x60 }
      - { series: 'tuvalu_table_memory_bytes{instance="a"}', values: 95+0x60 }
      - { series: 'tuvalu_table_memory_limit_bytes{instance="a"}', values: 100+0x60 }
      - { series: 'tuvalu_api_request_duration_seconds_bucket{instance="a", operation="score", le="0.05"}', values: 0+995x60 }
      - { series: 'tuvalu_api_request_duration_seconds_bucket{instance="a", operation="score", le="0.1"}', values: 0+1000x60 }
      - { series: 'tuvalu_api_request_duration_seconds_bucket{instance="a", operation="score", le="+Inf"}', values: 0+1000x60 }
    promql_expr_test:
      - expr: &firing count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples: []

  - name: lost and unready nodes
    interval: 15s
    input_series:
      - { series: 'up{job="tuvalu", instance="a"}', values: 0+0x60 }
      - { series: 'tuvalu_node_ready{instance="b"}', values: 0+0x60 }
      - { series: 'tuvalu_cluster_members{instance="a", role="coordinator"}', values: 2+0x60 }
      - { series: 'tuvalu_storage_nodes{instance="a", state="writable"}', values: 4+0x60 }
      - { series: 'tuvalu_storage_writable_machines{instance="a"}', values: 3+0x60 }
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="TuvaluNodeDown"}', value: 1 }
          - { labels: '{alertname="TuvaluNodeNotReady"}', value: 1 }
          - { labels: '{alertname="TuvaluCoordinatorMissing"}', value: 1 }
          - { labels: '{alertname="TuvaluStorageWithoutSpare"}', value: 1 }

  - name: one cut-off replica is not a cluster outage
    interval: 15s
    input_series:
      - { series: 'tuvalu_controller_silence_seconds{instance="a"}', values: 0+15x60 }
      - { series: 'tuvalu_controller_silence_seconds{instance="b"}', values: 0.1+0x60 }
      - { series: 'tuvalu_serving_lag_seconds{instance="a"}', values: 0+15x60 }
      - { series: 'tuvalu_serving_age_seconds{instance="a"}', values: 0+15x60 }
      - { series: 'tuvalu_serving_age_seconds{instance="b"}', values: 0.3+0x60 }
      - { series: 'tuvalu_node_ready{instance="a"}', values: 1+0x60 }
      - { series: 'tuvalu_node_ready{instance="b"}', values: 1+0x60 }
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="TuvaluReplicaLagging"}', value: 1 }

  - name: two coordinators stop together, so the placement still has three
    interval: 15s
    input_series:
      - { series: 'tuvalu_cluster_members{instance="a", role="coordinator"}', values: 3+0x60 }
      - { series: 'tuvalu_node_ready{instance="a", role="coordinator"}', values: 1+0x60 }
      - { series: 'tuvalu_controller_silence_seconds{instance="a"}', values: 0+15x60 }
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples: &without_quorum
          - { labels: '{alertname="TuvaluCoordinatorMissing"}', value: 1 }
          - { labels: '{alertname="TuvaluNoController"}', value: 1 }

  - name: all coordinators stop together
    interval: 15s
    input_series:
      - { series: 'tuvalu_cluster_members{instance="a", role="coordinator"}', values: 3+0x60 }
      - { series: 'tuvalu_node_ready{instance="a", role="replica"}', values: 1+0x60 }
      - { series: 'tuvalu_controller_silence_seconds{instance="a"}', values: 0+15x60 }
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples: *without_quorum

  - name: quorum loss
    interval: 15s
    input_series:
      - { series: 'tuvalu_controller_silence_seconds{instance="a"}', values: 0+15x60 }
      - { series: 'tuvalu_storage_nodes{instance="a", state="writable"}', values: 4+0x60 }
      - { series: 'tuvalu_storage_insufficient{instance="a"}', values: 1+0x60 }
      - { series: 'tuvalu_storage_nodes{instance="a", state="read_only"}', values: 2+0x60 }
      - { series: 'tuvalu_checkpoints_total{instance="a", result="failed"}', values: 0+5x60 }
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="TuvaluNoController"}', value: 1 }
          - { labels: '{alertname="TuvaluStorageInsufficient"}', value: 1 }
          - { labels: '{alertname="TuvaluStorageReadOnly"}', value: 1 }
          - { labels: '{alertname="TuvaluCheckpointsFailing"}', value: 1 }

  - name: a loading replica does not hide a training outage
    interval: 15s
    input_series:
      - { series: 'tuvalu_serving_age_seconds{instance="a"}', values: 0+15x60 }
      - { series: 'tuvalu_node_ready{instance="a"}', values: 1+0x60 }
      - { series: 'tuvalu_serving_age_seconds{instance="b"}', values: 0+0x60 }
      - { series: 'tuvalu_node_ready{instance="b"}', values: 0+0x60 }
      - { series: 'tuvalu_ingest_backlog_bytes{instance="a"}', values: 0+100000000x60 }
      - { series: 'tuvalu_api_errors_total{instance="a", operation="events", code="OVERLOADED"}', values: 0+9x60 }
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="TuvaluTrainingBehind"}', value: 1 }
          - { labels: '{alertname="TuvaluNodeNotReady"}', value: 1 }
          - { labels: '{alertname="TuvaluBacklogHigh"}', value: 1 }
          - { labels: '{alertname="TuvaluEventsRefused"}', value: 1 }

  - name: client errors, one failed checkpoint and one reload fire nothing
    interval: 15s
    input_series:
      - { series: 'tuvalu_api_errors_total{instance="a", operation="events", code="INVALID_ARGUMENT"}', values: 0+99x60 }
      - { series: 'tuvalu_api_errors_total{instance="a", operation="score", code="UNAUTHENTICATED"}', values: 0+99x60 }
      - { series: 'tuvalu_api_request_duration_seconds_count{instance="a", operation="score"}', values: 0+99x60 }
      - { series: 'tuvalu_checkpoints_total{instance="a", result="failed"}', values: 0+0x55 1+0x4 }
      - { series: 'tuvalu_catch_up_reloads_total{instance="a"}', values: 0+0x45 17+0x14 }
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples: []

  - name: replicas that refuse only whole batches
    interval: 15s
    input_series:
      - { series: 'tuvalu_api_errors_total{instance="a", operation="score_batch", code="OVERLOADED"}', values: 0+5x60 }
      - { series: 'tuvalu_api_request_duration_seconds_count{instance="a", operation="score_batch"}', values: 0+100x60 }
      - { series: 'tuvalu_api_request_duration_seconds_count{instance="a", operation="score"}', values: 0+1000x60 }
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="TuvaluScoringErrors"}', value: 1 }

  - name: overloaded replicas
    interval: 15s
    input_series:
      - { series: 'tuvalu_api_errors_total{instance="a", operation="score", code="OVERLOADED"}', values: 0+20x60 }
      - { series: 'tuvalu_api_request_duration_seconds_count{instance="a", operation="score"}', values: 0+1000x60 }
      - { series: 'tuvalu_catch_up_reloads_total{instance="a"}', values: 0+1x60 }
      - { series: 'tuvalu_api_request_duration_seconds_bucket{instance="a", operation="score", le="0.05"}', values: 0+900x60 }
      - { series: 'tuvalu_api_request_duration_seconds_bucket{instance="a", operation="score", le="0.1"}', values: 0+1000x60 }
      - { series: 'tuvalu_api_request_duration_seconds_bucket{instance="a", operation="score", le="+Inf"}', values: 0+1000x60 }
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="TuvaluScoringErrors"}', value: 1 }
          - { labels: '{alertname="TuvaluScoringSlow"}', value: 1 }
          - { labels: '{alertname="TuvaluReloadsRepeated"}', value: 1 }

  - name: an idle trainer does not hide a bad model
    interval: 15s
    input_series:
      - { series: 'tuvalu_model_auc{instance="a"}', values: 0.51+0x60 }
      - { series: 'tuvalu_model_mean_prediction{instance="a"}', values: 0.9+0x60 }
      - { series: 'tuvalu_model_positive_ratio{instance="a"}', values: 0.4+0x60 }
      - { series: 'tuvalu_worker_events_total{instance="a"}', values: 0+1000x60 }
      - { series: 'tuvalu_model_auc{instance="b"}', values: 0.9+0x60 }
      - { series: 'tuvalu_worker_events_total{instance="b"}', values: 1000+0x60 }
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="TuvaluModelAucLow"}', value: 1 }
          - { labels: '{alertname="TuvaluModelMiscalibrated"}', value: 1 }

  - name: full tables
    interval: 15s
    input_series:
      - { series: 'tuvalu_table_memory_bytes{instance="a"}', values: 98+0x60 }
      - { series: 'tuvalu_table_memory_limit_bytes{instance="a"}', values: 100+0x60 }
      - { series: 'tuvalu_step_rows_total{instance="a", change="evicted"}', values: 0+50x60 }
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="TuvaluTableMemoryHigh"}', value: 1 }
          - { labels: '{alertname="TuvaluRowsEvicted"}', value: 1 }

  - name: unlimited tables and expiry fire nothing
    interval: 15s
    input_series:
      - { series: 'tuvalu_table_memory_bytes{instance="a"}', values: 85+0x60 }
      - { series: 'tuvalu_table_memory_limit_bytes{instance="a"}', values: 0+0x60 }
      - { series: 'tuvalu_step_rows_total{instance="a", change="expired"}', values: 0+50x60 }
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples: []

  - name: each cause of the verdict fires its alert
    interval: 15s
    input_series:
      - { series: 'tuvalu_cluster_unhealthy{instance="a", cause="node_missing"}', values: 1+0x60 }
      - { series: 'tuvalu_cluster_unhealthy{instance="a", cause="role_unavailable"}', values: 1+0x60 }
      - { series: 'tuvalu_cluster_unhealthy{instance="a", cause="partition_unavailable"}', values: 1+0x60 }
      - { series: 'tuvalu_cluster_unhealthy{instance="a", cause="shard_unavailable"}', values: 1+0x60 }
      - { series: 'tuvalu_cluster_unhealthy{instance="a", cause="ledgers_under_replicated"}', values: 1+0x60 }
      - { series: 'tuvalu_cluster_unhealthy{instance="a", cause="ledgers_unavailable"}', values: 1+0x60 }
      - { series: 'tuvalu_cluster_unhealthy{instance="a", cause="restore_incomplete"}', values: 1+0x60 }
      - { series: 'tuvalu_cluster_unhealthy{instance="a", cause="disk_low"}', values: 1+0x60 }
      - { series: 'tuvalu_cluster_unhealthy{instance="a", cause="disk_full"}', values: 1+0x60 }
      - { series: 'tuvalu_cluster_unhealthy{instance="a", cause="table_memory_exhausted"}', values: 1+0x60 }
      - { series: 'tuvalu_cluster_unhealthy{instance="a", cause="settings_differ"}', values: 1+0x60 }
      - { series: 'tuvalu_cluster_unhealthy{instance="a", cause="token_file_invalid"}', values: 1+0x60 }
      - { series: 'tuvalu_cluster_unhealthy{instance="a", cause="drain_blocked"}', values: 1+0x60 }
      - { series: 'tuvalu_cluster_unhealthy{instance="a", cause="zone_loss_unsafe"}', values: 1+0x60 }
      - { series: 'tuvalu_cluster_unhealthy{instance="a", cause="node_without_zone"}', values: 1+0x60 }
      - { series: 'tuvalu_cluster_unhealthy{instance="a", cause="node_slow"}', values: 1+0x60 }
      # A node that is cut off from the controllers suppresses nothing.
      - { series: 'tuvalu_cluster_unhealthy{instance="b", cause="node_missing"}', values: NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN }
    promql_expr_test:
      - expr: count(ALERTS{alertname="TuvaluNodeMissing", alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - { labels: "{}", value: 1 }
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="TuvaluNodeMissing"}', value: 1 }
          - { labels: '{alertname="TuvaluNodeSlow"}', value: 1 }
          - { labels: '{alertname="TuvaluRoleUnavailable"}', value: 1 }
          - { labels: '{alertname="TuvaluRecoveryStuck"}', value: 2 }
          - { labels: '{alertname="TuvaluLedgersUnderReplicated"}', value: 1 }
          - { labels: '{alertname="TuvaluLedgersUnavailable"}', value: 1 }
          - { labels: '{alertname="TuvaluRestoreIncomplete"}', value: 1 }
          - { labels: '{alertname="TuvaluDiskLow"}', value: 1 }
          - { labels: '{alertname="TuvaluDiskFull"}', value: 1 }
          - { labels: '{alertname="TuvaluTableMemoryExhausted"}', value: 1 }
          - { labels: '{alertname="TuvaluSettingsDiffer"}', value: 1 }
          - { labels: '{alertname="TuvaluTokenFileInvalid"}', value: 1 }
          - { labels: '{alertname="TuvaluDrainBlocked"}', value: 1 }
          - { labels: '{alertname="TuvaluZoneLossUnsafe"}', value: 2 }

  - name: a restart, a short repair and a rolling change of settings fire nothing
    interval: 15s
    input_series:
      - { series: 'tuvalu_cluster_unhealthy{instance="a", cause="node_missing"}', values: 0+0x56 1+0x3 }
      - { series: 'tuvalu_cluster_unhealthy{instance="a", cause="shard_unavailable"}', values: 0+0x56 1+0x3 }
      - { series: 'tuvalu_cluster_unhealthy{instance="a", cause="ledgers_under_replicated"}', values: 0+0x44 1+0x15 }
      - { series: 'tuvalu_cluster_unhealthy{instance="a", cause="settings_differ"}', values: 0+0x19 1+0x40 }
      - { series: 'tuvalu_cluster_unhealthy{instance="a", cause="zone_loss_unsafe"}', values: 0+0x19 1+0x40 }
      - { series: 'tuvalu_cluster_unhealthy{instance="a", cause="disk_full"}', values: 0+0x60 }
      - { series: 'tuvalu_storage_free_bytes{instance="a", storage_node="s"}', values: 1000000-10x60 }
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples: []

  - name: one lost storage node of five, and a disk that fills
    interval: 15s
    input_series:
      - { series: 'tuvalu_storage_nodes{instance="a", state="writable"}', values: 4+0x80 }
      - { series: 'tuvalu_storage_nodes{instance="a", state="missing"}', values: 1+0x80 }
      - { series: 'tuvalu_storage_free_bytes{instance="a", storage_node="s"}', values: 2000-10x80 }
    promql_expr_test:
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="TuvaluStorageNodeMissing"}', value: 1 }
          - { labels: '{alertname="TuvaluDiskFilling"}', value: 1 }

  - name: a consumer at the thresholds
    interval: 15s
    input_series:
      - { series: 'tuvalu_consumer_events_total{instance="a"}', values: 0+1000x60 }
      - { series: 'tuvalu_consumer_invalid_records_total{instance="a"}', values: 0+9x60 }
      - { series: 'tuvalu_consumer_dropped_records_total{instance="a"}', values: 0+0x60 }
      - { series: 'tuvalu_consumer_skipped_offsets_total{instance="a"}', values: 0+0x60 }
      - { series: 'tuvalu_consumer_lag_offsets{instance="a"}', values: 100000+0x60 }
      - { series: 'tuvalu_consumer_stall_seconds{instance="a"}', values: 60+0x60 }
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples: []

  - name: an old consumer beyond the thresholds
    interval: 15s
    input_series:
      - { series: 'tuvalu_consumer_events_total{instance="a"}', values: 1000000+1000x60 }
      - { series: 'tuvalu_consumer_invalid_records_total{instance="a"}', values: 0+11x60 }
      - { series: 'tuvalu_consumer_dropped_records_total{instance="a"}', values: 0+0x60 }
      - { series: 'tuvalu_consumer_skipped_offsets_total{instance="a"}', values: 0+0x60 }
      - { series: 'tuvalu_consumer_lag_offsets{instance="a"}', values: 100001+0x60 }
      - { series: 'tuvalu_consumer_stall_seconds{instance="a"}', values: 61+0x60 }
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="TuvaluConsumerStalled"}', value: 1 }
          - { labels: '{alertname="TuvaluConsumerLagging"}', value: 1 }
          - { labels: '{alertname="TuvaluConsumerDiscarding"}', value: 1 }

  - name: a consumer that skipped records before its first scrape
    interval: 15s
    input_series:
      - { series: 'tuvalu_consumer_events_total{instance="a"}', values: 0+1000x60 }
      - { series: 'tuvalu_consumer_invalid_records_total{instance="a"}', values: 0+0x60 }
      - { series: 'tuvalu_consumer_dropped_records_total{instance="a"}', values: 0+0x60 }
      - { series: 'tuvalu_consumer_skipped_offsets_total{instance="a"}', values: 5000+0x60 }
      - { series: 'tuvalu_consumer_lag_offsets{instance="a"}', values: 0+0x60 }
      - { series: 'tuvalu_consumer_stall_seconds{instance="a"}', values: 0+0x60 }
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - { labels: '{alertname="TuvaluConsumerDiscarding"}', value: 1 }
