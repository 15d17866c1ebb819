# Prometheus alert rules for one cluster, whose processes are scraped by the job "selex".
# A faulty replica may lie in its metrics, so a rule about the cluster needs f + 1 replicas or the median.
groups:
  - name: selex
    rules:
      - alert: SelexOutage
        expr: (sum(selex_serving) or vector(0)) <= (quantile(0.5, selex_max_faults) or vector(0))
        for: 15s
        labels: {severity: page}
        annotations: {summary: "Requests are not being accepted, or the replicas cannot be reached. Run selex status."}
      - alert: SelexNoFaultTolerated
        expr: quantile(0.5, selex_faulty_replicas) >= quantile(0.5, selex_max_faults)
        for: 1m
        labels: {severity: page}
        annotations: {summary: "One more faulty replica stops the cluster."}
      - alert: SelexRedundancyReduced
        expr: quantile(0.5, selex_faulty_replicas) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "A replica is demoted, is repairing or does not vote."}
      - alert: SelexProcessDown
        expr: up{job="selex"} == 0 or selex_ready == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "A process is down or not ready. Its /readyz has the reason."}
      - alert: SelexOverloaded
        expr: quantile(0.5, selex_overloaded) > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Requests are refused or wait long. See selex_client_requests_per_second."}
      - alert: SelexRequestStuck
        expr: quantile(0.5, selex_oldest_request_age_seconds) > 10
        labels: {severity: page}
        annotations: {summary: "An ordered request does not finish. Start the replicas that are down."}
      - alert: SelexCheckpointStalled
        expr: quantile(0.5, selex_checkpoint_age_seconds) > 45
        labels: {severity: page}
        annotations: {summary: "Objects are not reaching the disks. Admission will slow down."}
      - alert: SelexCheckpointBacklog
        expr: quantile(0.5, selex_checkpoint_backlog_percent) >= 50
        labels: {severity: warning}
        annotations: {summary: "The disks are falling behind. Admission stops at 100 percent."}
      - alert: SelexObjectsLost
        expr: quantile(0.5, selex_lost_objects) > 0
        labels: {severity: page}
        annotations: {summary: "No replica has a copy of an object. Restore a backup with the archive."}
      - alert: SelexWrongResults
        expr: quantile(0.5, increase(selex_wrong_receipt_total[5m])) > 0
        labels: {severity: page}
        annotations: {summary: "A replica has stated a wrong result. Replace it."}
      - alert: SelexServiceCrashed
        expr: max_over_time(selex_crashed_request_total[10m]) > (selex_crashed_request_total offset 10m or 0 * selex_crashed_request_total)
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
        expr: quantile(0.5, selex_archive_lag_percent) >= 25
        labels: {severity: warning}
        annotations: {summary: "The archiver's lag is a quarter of the history's retention."}
      - alert: SelexArchiveAtRisk
        expr: quantile(0.5, selex_archive_lag_percent) >= 50 or quantile(0.5, selex_history_refused_clients) > 0
        labels: {severity: page}
        annotations: {summary: "Start the archiver, or the archive will have a gap."}
      - alert: SelexPricesStale
        expr: quantile(0.5, selex_shared_data_age_seconds{name="prices"}) > 300
        labels: {severity: warning}
        annotations: {summary: "No price update has been applied for five minutes."}
