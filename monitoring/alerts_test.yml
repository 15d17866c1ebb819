# promtool test rules monitoring/alerts_test.yml
# Four replicas. Most cases begin to fail after two minutes, and r3 always claims the opposite of the truth.
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: outage
    interval: 15s
    input_series:
      - {series: 'up{job="selex",instance="r0"}', values: 1x60}
      - {series: 'up{job="selex",instance="r1"}', values: 1x60}
      - {series: 'up{job="selex",instance="r2"}', values: 1x60}
      - {series: 'up{job="selex",instance="r3"}', values: 1x60}
      - {series: 'selex_serving{job="selex",instance="r0"}', values: 1x8 0x52}
      - {series: 'selex_serving{job="selex",instance="r1"}', values: 1x8 0x52}
      - {series: 'selex_serving{job="selex",instance="r2"}', values: 1x8 0x52}
      - {series: 'selex_serving{job="selex",instance="r3"}', values: 0x8 1x52}
    alert_rule_test:
      - alertname: SelexOutage
        eval_time: 2m
      - alertname: SelexOutage
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "Requests are not being accepted, or the replicas cannot be reached. Run selex status."}
  - name: no replica can be scraped
    interval: 15s
    input_series:
      - {series: 'up{job="selex",instance="r0"}', values: 0x60}
    alert_rule_test:
      - alertname: SelexOutage
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "Requests are not being accepted, or the replicas cannot be reached. Run selex status."}
      - alertname: SelexProcessDown
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: warning, job: selex, instance: r0}
            exp_annotations: {summary: "A process is down or not ready. Its /readyz has the reason."}
  - name: one faulty replica
    interval: 15s
    input_series:
      - {series: 'selex_max_faults{job="selex",instance="r0"}', values: 1x60}
      - {series: 'selex_max_faults{job="selex",instance="r1"}', values: 1x60}
      - {series: 'selex_max_faults{job="selex",instance="r2"}', values: 1x60}
      - {series: 'selex_max_faults{job="selex",instance="r3"}', values: 1x60}
      - {series: 'selex_faulty_replicas{job="selex",instance="r0"}', values: 0x8 1x52}
      - {series: 'selex_faulty_replicas{job="selex",instance="r1"}', values: 0x8 1x52}
      - {series: 'selex_faulty_replicas{job="selex",instance="r2"}', values: 0x8 1x52}
      - {series: 'selex_faulty_replicas{job="selex",instance="r3"}', values: 1x8 0x52}
    alert_rule_test:
      - alertname: SelexNoFaultTolerated
        eval_time: 2m
      - alertname: SelexNoFaultTolerated
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "One more faulty replica stops the cluster."}
      - alertname: SelexRedundancyReduced
        eval_time: 4m
      - alertname: SelexRedundancyReduced
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "A replica is demoted, is repairing or does not vote."}
  - name: clock difference
    interval: 15s
    input_series:
      - {series: 'selex_clock_difference_seconds{job="selex",instance="r0"}', values: 0x8 61x52}
      - {series: 'selex_clock_difference_seconds{job="selex",instance="r1"}', values: 60x60}
    alert_rule_test:
      - alertname: SelexClockDifference
        eval_time: 2m
      - alertname: SelexClockDifference
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: warning, job: selex, instance: r0}
            exp_annotations: {summary: "Block time is over a minute from a system clock. Check the clocks."}
  - name: overload
    interval: 15s
    input_series:
      - {series: 'selex_overloaded{job="selex",instance="r0"}', values: 0x8 1x52}
      - {series: 'selex_overloaded{job="selex",instance="r1"}', values: 0x8 1x52}
      - {series: 'selex_overloaded{job="selex",instance="r2"}', values: 0x8 1x52}
      - {series: 'selex_overloaded{job="selex",instance="r3"}', values: 1x8 0x52}
    alert_rule_test:
      - alertname: SelexOverloaded
        eval_time: 2m
      - alertname: SelexOverloaded
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Requests are refused or wait long. See selex_client_requests_per_second."}
  - name: stuck request
    interval: 15s
    input_series:
      - {series: 'selex_oldest_request_age_seconds{job="selex",instance="r0"}', values: 0x8 20x52}
      - {series: 'selex_oldest_request_age_seconds{job="selex",instance="r1"}', values: 0x8 20x52}
      - {series: 'selex_oldest_request_age_seconds{job="selex",instance="r2"}', values: 0x8 20x52}
      - {series: 'selex_oldest_request_age_seconds{job="selex",instance="r3"}', values: 20x8 0x52}
    alert_rule_test:
      - alertname: SelexRequestStuck
        eval_time: 2m
      - alertname: SelexRequestStuck
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "An ordered request does not finish. Start the replicas that are down."}
  - name: old checkpoint
    interval: 15s
    input_series:
      - {series: 'selex_checkpoint_age_seconds{job="selex",instance="r0"}', values: 15x8 50x52}
      - {series: 'selex_checkpoint_age_seconds{job="selex",instance="r1"}', values: 15x8 50x52}
      - {series: 'selex_checkpoint_age_seconds{job="selex",instance="r2"}', values: 15x8 50x52}
      - {series: 'selex_checkpoint_age_seconds{job="selex",instance="r3"}', values: 50x8 15x52}
    alert_rule_test:
      - alertname: SelexCheckpointStalled
        eval_time: 2m
      - alertname: SelexCheckpointStalled
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "Objects are not reaching the disks. Admission will slow down."}
  - name: wrong results
    interval: 15s
    input_series:
      - {series: 'selex_wrong_receipt_total{job="selex",instance="r0"}', values: 0x8 5x52}
      - {series: 'selex_wrong_receipt_total{job="selex",instance="r1"}', values: 0x8 5x52}
      - {series: 'selex_wrong_receipt_total{job="selex",instance="r2"}', values: 0x8 5x52}
      - {series: 'selex_wrong_receipt_total{job="selex",instance="r3"}', values: 5x8 0x52}
    alert_rule_test:
      - alertname: SelexWrongResults
        eval_time: 2m
      - alertname: SelexWrongResults
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "A replica has stated a wrong result. Replace it."}
  - name: lagging archiver
    interval: 15s
    input_series:
      - {series: 'selex_archive_lag_percent{job="selex",instance="r0"}', values: 0x8 25x52}
      - {series: 'selex_archive_lag_percent{job="selex",instance="r1"}', values: 0x8 25x52}
      - {series: 'selex_archive_lag_percent{job="selex",instance="r2"}', values: 0x8 25x52}
      - {series: 'selex_archive_lag_percent{job="selex",instance="r3"}', values: 25x8 0x52}
    alert_rule_test:
      - alertname: SelexArchiverBehind
        eval_time: 2m
      - alertname: SelexArchiverBehind
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "The archiver's lag is a quarter of the history's retention."}
  - name: archiver near the limit
    interval: 15s
    input_series:
      - {series: 'selex_archive_lag_percent{job="selex",instance="r0"}', values: 25x8 50x52}
      - {series: 'selex_archive_lag_percent{job="selex",instance="r1"}', values: 25x8 50x52}
      - {series: 'selex_archive_lag_percent{job="selex",instance="r2"}', values: 25x8 50x52}
      - {series: 'selex_archive_lag_percent{job="selex",instance="r3"}', values: 50x8 25x52}
    alert_rule_test:
      - alertname: SelexArchiveAtRisk
        eval_time: 2m
      - alertname: SelexArchiveAtRisk
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "Start the archiver: clients that fill the history are refused, or soon will be."}
  - name: history that fills within an hour
    interval: 15s
    input_series:
      - {series: 'selex_archiver_attached{job="selex",instance="r0"}', values: 1x60}
      - {series: 'selex_archiver_attached{job="selex",instance="r1"}', values: 1x60}
      - {series: 'selex_archiver_attached{job="selex",instance="r2"}', values: 1x60}
      - {series: 'selex_archiver_attached{job="selex",instance="r3"}', values: 1x60}
      - {series: 'selex_history_time_left_seconds{job="selex",instance="r0"}', values: 31536000x11 3000x48}
      - {series: 'selex_history_time_left_seconds{job="selex",instance="r1"}', values: 31536000x11 3000x48}
      - {series: 'selex_history_time_left_seconds{job="selex",instance="r2"}', values: 31536000x11 3000x48}
      - {series: 'selex_history_time_left_seconds{job="selex",instance="r3"}', values: 0x60}
    alert_rule_test:
      - alertname: SelexHistoryFillsSoon
        eval_time: 2m
      - alertname: SelexHistoryFillsSoon
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "The archiver is behind, and all clients will be refused within an hour."}
  - name: stale prices
    interval: 15s
    input_series:
      - {series: 'selex_shared_data_age_seconds{job="selex",name="prices",instance="r0"}', values: 1x8 400x52}
      - {series: 'selex_shared_data_age_seconds{job="selex",name="prices",instance="r1"}', values: 1x8 400x52}
      - {series: 'selex_shared_data_age_seconds{job="selex",name="prices",instance="r2"}', values: 1x8 400x52}
      - {series: 'selex_shared_data_age_seconds{job="selex",name="prices",instance="r3"}', values: 400x8 1x52}
    alert_rule_test:
      - alertname: SelexPricesStale
        eval_time: 2m
      - alertname: SelexPricesStale
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "No price update has been applied for five minutes."}
  - name: damage
    interval: 15s
    input_series:
      - {series: 'selex_worker_damaged_object_total{job="selex",instance="r0"}', values: 0x8 1x52}
    alert_rule_test:
      - alertname: SelexDiskDamage
        eval_time: 2m
      - alertname: SelexDiskDamage
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: warning, job: selex, instance: r0}
            exp_annotations: {summary: "A stored object was damaged. Check the disk."}
  - name: crash, which also restarts the counter
    interval: 15s
    input_series:
      - {series: 'selex_crashed_request_total{job="selex",instance="r0"}', values: 0x8 1x60}
      - {series: 'selex_start_time_seconds{job="selex",instance="r0"}', values: 0x8 130x60}
    alert_rule_test:
      - alertname: SelexServiceCrashed
        eval_time: 2m
      - alertname: SelexServiceCrashed
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: page, job: selex, instance: r0}
            exp_annotations: {summary: "A request crashed or hung the service. The replica's log names it."}
      - alertname: SelexServiceCrashed
        eval_time: 15m
  - name: slow disks
    interval: 15s
    input_series:
      - {series: 'selex_checkpoint_backlog_percent{job="selex",instance="r0"}', values: 0x8 50x52}
      - {series: 'selex_checkpoint_backlog_percent{job="selex",instance="r1"}', values: 0x8 50x52}
      - {series: 'selex_checkpoint_backlog_percent{job="selex",instance="r2"}', values: 0x8 50x52}
      - {series: 'selex_checkpoint_backlog_percent{job="selex",instance="r3"}', values: 50x8 0x52}
    alert_rule_test:
      - alertname: SelexCheckpointBacklog
        eval_time: 2m
      - alertname: SelexCheckpointBacklog
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "The disks are falling behind. Admission stops at 100 percent."}
  - name: lost object
    interval: 15s
    input_series:
      - {series: 'selex_lost_objects{job="selex",instance="r0"}', values: 0x8 1x52}
      - {series: 'selex_lost_objects{job="selex",instance="r1"}', values: 0x8 1x52}
      - {series: 'selex_lost_objects{job="selex",instance="r2"}', values: 0x8 1x52}
      - {series: 'selex_lost_objects{job="selex",instance="r3"}', values: 1x8 0x52}
    alert_rule_test:
      - alertname: SelexObjectsLost
        eval_time: 2m
      - alertname: SelexObjectsLost
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "No replica has a copy of an object. Restore a backup with the archive."}
  - name: second crash, after which the counter has its earlier value again
    interval: 15s
    input_series:
      - {series: 'selex_crashed_request_total{job="selex",instance="r0"}', values: 1x100 0 1x60}
      - {series: 'selex_crashed_request_total{job="selex",instance="r1"}', values: 1x162}
      - {series: 'selex_crashed_request_total{job="selex",instance="r2"}', values: 1x162}
      - {series: 'selex_start_time_seconds{job="selex",instance="r0"}', values: 0x100 1510x61}
      - {series: 'selex_start_time_seconds{job="selex",instance="r1"}', values: 0x100 1510x61}
      - {series: 'selex_start_time_seconds{job="selex",instance="r2"}', values: 0x162}
    alert_rule_test:
      - alertname: SelexServiceCrashed
        eval_time: 28m
        exp_alerts:
          - exp_labels: {severity: page, job: selex, instance: r0}
            exp_annotations: {summary: "A request crashed or hung the service. The replica's log names it."}
          - exp_labels: {severity: page, job: selex, instance: r1}
            exp_annotations: {summary: "A request crashed or hung the service. The replica's log names it."}
  - name: one replica and its workers report false values in many series
    interval: 15s
    input_series:
      - {series: 'up{job="selex",instance="r0"}', values: 1x60}
      - {series: 'up{job="selex",instance="r1"}', values: 1x60}
      - {series: 'up{job="selex",instance="r2"}', values: 1x60}
      - {series: 'up{job="selex",instance="r3"}', values: 1x60}
      - {series: 'selex_max_faults{job="selex",instance="r3"}', values: -1x20}
      - {series: 'selex_serving{job="selex",instance="r0"}', values: 0x20}
      - {series: 'selex_serving{job="selex",instance="r1"}', values: 0x20}
      - {series: 'selex_serving{job="selex",instance="r2"}', values: 0x20}
      - {series: 'selex_serving{job="selex",instance="r3",copy="0"}', values: 2x20}
      - {series: 'selex_serving{job="selex",instance="r3",copy="1"}', values: 2x20}
      - {series: 'selex_serving{job="selex",instance="r3",copy="2"}', values: 2x20}
      - {series: 'selex_serving{job="selex",instance="r3",copy="3"}', values: 2x20}
      - {series: 'selex_serving{job="selex-workers",instance="r3w1"}', values: 2x20}
      - {series: 'selex_serving{job="selex-workers",instance="r3w2"}', values: 2x20}
      - {series: 'selex_serving{job="selex-workers",instance="r3w3"}', values: 2x20}
      - {series: 'selex_lost_objects{job="selex",instance="r0"}', values: 1x20}
      - {series: 'selex_lost_objects{job="selex",instance="r1"}', values: 1x20}
      - {series: 'selex_lost_objects{job="selex",instance="r2"}', values: 1x20}
      - {series: 'selex_lost_objects{job="selex",instance="r3",copy="0"}', values: 0x20}
      - {series: 'selex_lost_objects{job="selex",instance="r3",copy="1"}', values: 0x20}
      - {series: 'selex_lost_objects{job="selex",instance="r3",copy="2"}', values: 0x20}
      - {series: 'selex_lost_objects{job="selex",instance="r3",copy="3"}', values: 0x20}
      - {series: 'selex_lost_objects{job="selex-workers",instance="r3w1"}', values: 0x20}
      - {series: 'selex_lost_objects{job="selex-workers",instance="r3w2"}', values: 0x20}
      - {series: 'selex_lost_objects{job="selex-workers",instance="r3w3"}', values: 0x20}
    alert_rule_test:
      - alertname: SelexOutage
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "Requests are not being accepted, or the replicas cannot be reached. Run selex status."}
      - alertname: SelexObjectsLost
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "No replica has a copy of an object. Restore a backup with the archive."}
