"""A report of `selex bench` as a few lines for each phase and fault. Pairs are p50/p99 in ms."""


def format_quantiles(values):
    return "/".join(f"{value:.1f}" if value < 100 else f"{value:.0f}" for value in values)


def format_table(quantiles_by_name):
    return " ".join(f"{name} {format_quantiles(row)}" for name, row in quantiles_by_name.items())


def print_period(title, period):
    print(
        f"{title} {period['start_s']:g}+{period['duration_s']:g} s:"
        f" accepted {period['accepted_per_s']:.0f} of {period['offered_per_s']:.0f}/s,"
        f" wait {format_quantiles([period['p50_ms'], period['p99_ms']])}"
        f" max {period['max_ms']:.0f}, failed {period['failed_share']:.1%},"
        f" {period['fetched_bytes_per_request'] / 1e3:.1f} KB fetched,"
        f" {period['executions_per_request']:.2f} executions,"
        f" checkpoint age {period['checkpoint_age_ms_max'] / 1e3:.1f} s"
    )
    client = {name: period[f"{name}_ms"] for name in ("send_delay", "first_reply", "last_reply")}
    print(f"  {format_table(client)} | {format_table(period['stage_ms'])}")
    if "activity_ms" in period:
        print(f"  p50/p99/max {format_table(period['activity_ms'])}")


def print_summary(report):
    print(
        f"{report['workload']}: {report['sent_count']} sent,"
        f" {report['unanswered_count']} unanswered, {report['check']['checked_count']} checked,"
        f" {report['polled_share']:.1%} polled; executions"
        f" {'SLEEP for' if report['sleeping_executions'] else 'take'}"
        f" {report['measured_cost_ms']:.2f} ms"
    )
    for phase in report["phases"]:
        print_period("phase", phase)
    for fault in report["faults"]:
        delays = {name: fault[f"{name}_s"] for name in ("rejoin", "repair")}
        recovery = [
            f"{name} not seen" if delay_s is None else f"{name} {delay_s:.1f} s"
            for name, delay_s in delays.items()
        ]
        print(
            f"fault {fault['kind']} {fault['replicas']} {fault['at_s']:g}+{fault['duration_s']:g}"
            f" s: longest wait {fault['max_ms']:.0f}, {', '.join(recovery)}"
        )
    periods = [fault["steady"] for fault in report["faults"]]
    for index, period in enumerate(periods):
        if period not in periods[:index] and period["offered_per_s"]:
            print_period("during the fault", period)
    for error in report["errors"]:
        print(f"error: {error}")


def print_seconds(report, step_s):
    """Prints one line per `step_s` seconds: the mean rate, and the greatest of the other values."""
    columns = {
        "p50_ms": "p50",
        "p99_ms": "p99",
        "max_ms": "max",
        "checkpoint_age_ms": "checkpoint_age_ms",
        "demoted_count": "demoted",
        "incomplete_bucket_count_max": "incomplete_buckets",
    }
    print("second accepted/s", *columns.values())
    for start in range(0, len(report["seconds"]), step_s):
        seconds = report["seconds"][start : start + step_s]
        rate = sum(second["accepted_count"] for second in seconds) // len(seconds)
        print(start, rate, *(round(max(second[key] for second in seconds)) for key in columns))
