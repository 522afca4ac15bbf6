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
      - { series: 'tuvalu_serving_age_seconds{instance="a"}', values: 5+0x60 }
      - { series: 'tuvalu_serving_lag_seconds{instance="a"}', values: 5+0x60 }
      - { series: 'tuvalu_table_memory_bytes{instance="a"}', values: 80+0x60 }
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
      - { series: 'tuvalu_storage_nodes{instance="a", state="writable"}', values: 3+0x60 }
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

  - name: quorum loss
    interval: 15s
    input_series:
      - { series: 'tuvalu_controller_silence_seconds{instance="a"}', values: 0+15x60 }
      - { series: 'tuvalu_storage_nodes{instance="a", state="writable"}', values: 2+0x60 }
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
      - { series: 'tuvalu_table_memory_bytes{instance="a"}', values: 85+0x60 }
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
