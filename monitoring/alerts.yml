# Prometheus alert rules for one cluster. The job "selex" scrapes exactly its replicas' coordinators. Jobs with
# names such as "selex-workers" scrape the separate workers, the gateways and the archiver.
# A faulty replica may report any values in any number of series. So a rule about the cluster takes one value
# per coordinator, and needs f + 1 of them or their median.
groups:
  - name: selex
    rules:
      - alert: SelexOutage
        # At most f of the 3f + 1 replicas serve. Prometheus itself creates `up`, so no replica can change f.
        expr: 3 * (count(max by (instance) (selex_serving{job="selex"}) > 0) or vector(0)) < (count(max by (instance) (up{job="selex"})) or vector(1))
        for: 15s
        labels: {severity: page}
        annotations: {summary: "Requests are not being accepted, or the replicas cannot be reached. Run selex status."}
      - alert: SelexNoFaultTolerated
        expr: quantile(0.5, max by (instance) (selex_faulty_replicas{job="selex"})) >= quantile(0.5, max by (instance) (selex_max_faults{job="selex"}))
        for: 1m
        labels: {severity: page}
        annotations: {summary: "One more faulty replica stops the cluster."}
      - alert: SelexRedundancyReduced
        expr: quantile(0.5, max by (instance) (selex_faulty_replicas{job="selex"})) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "A replica is demoted, is repairing or does not vote."}
      - alert: SelexProcessDown
        expr: up{job=~"selex.*"} == 0 or selex_ready == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "A process is down or not ready. Its /readyz has the reason."}
      - alert: SelexOverloaded
        expr: quantile(0.5, max by (instance) (selex_overloaded{job="selex"})) > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Requests are refused or wait long. See selex_client_requests_per_second."}
      - alert: SelexRequestStuck
        expr: quantile(0.5, max by (instance) (selex_oldest_request_age_seconds{job="selex"})) > 10
        labels: {severity: page}
        annotations: {summary: "An ordered request does not finish. Start the replicas that are down."}
      - alert: SelexCheckpointStalled
        expr: quantile(0.5, max by (instance) (selex_checkpoint_age_seconds{job="selex"})) > 45
        labels: {severity: page}
        annotations: {summary: "Objects are not reaching the disks. Admission will slow down."}
      - alert: SelexCheckpointBacklog
        expr: quantile(0.5, max by (instance) (selex_checkpoint_backlog_percent{job="selex"})) >= 50
        labels: {severity: warning}
        annotations: {summary: "The disks are falling behind. Admission stops at 100 percent."}
      - alert: SelexObjectsLost
        expr: quantile(0.5, max by (instance) (selex_lost_objects{job="selex"})) > 0
        labels: {severity: page}
        annotations: {summary: "No replica has a copy of an object. Restore a backup with the archive."}
      - alert: SelexWrongResults
        expr: quantile(0.5, max by (instance) (increase(selex_wrong_receipt_total{job="selex"}[5m]))) > 0
        labels: {severity: page}
        annotations: {summary: "A replica has stated a wrong result. Replace it."}
      - alert: SelexServiceCrashed
        # A crash restarts the counter, which may have its earlier value again by the next scrape.
        expr: increase(selex_crashed_request_total[10m]) > 0 or (selex_crashed_request_total > 0 unless selex_start_time_seconds == selex_start_time_seconds offset 10m)
        labels: {severity: page}
        annotations: {summary: "A request crashed or hung the service. The replica's log names it."}
      - alert: SelexClockDifference
        expr: selex_clock_difference_seconds > 60
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Block time is over a minute from a system clock. Check the clocks."}
      - alert: SelexDiskDamage
        expr: increase(selex_worker_damaged_object_total[1h]) > 0
        labels: {severity: warning}
        annotations: {summary: "A stored object was damaged. Check the disk."}
      - alert: SelexArchiverBehind
        expr: quantile(0.5, max by (instance) (selex_archive_lag_percent{job="selex"})) >= 25
        labels: {severity: warning}
        annotations: {summary: "The archiver's lag is a quarter of the history's retention."}
      - alert: SelexArchiveAtRisk
        expr: quantile(0.5, max by (instance) (selex_archive_lag_percent{job="selex"})) >= 50 or quantile(0.5, max by (instance) (selex_history_refused_clients{job="selex"} + selex_history_full{job="selex"})) > 0
        labels: {severity: page}
        annotations: {summary: "Start the archiver: clients that fill the history are refused, or soon will be."}
      - alert: SelexHistoryFillsSoon
        expr: quantile(0.5, min by (instance) (selex_history_time_left_seconds{job="selex"} and selex_archiver_attached == 1)) < 3600
        for: 1m
        labels: {severity: page}
        annotations: {summary: "The archiver is behind, and all clients will be refused within an hour."}
      - alert: SelexPricesStale
        expr: quantile(0.5, max by (instance) (selex_shared_data_age_seconds{job="selex", name="prices"})) > 300
        labels: {severity: warning}
        annotations: {summary: "No price update has been applied for five minutes."}
