// Displays overview.json. Text from replicas reaches the page only through textContent.
"use strict";

const REFRESH_INTERVAL_MS = 1000;
const PLOT_WIDTH = 119;
const PLOT_HEIGHT = 40;
const MAX_RESPONSE_TIME_MS = 2000;
const STATE_CLASSES = { unreachable: "bad", diverged: "bad", stalled: "bad" };

function formatNumber(value, digitCount = 0, unit = "") {
  const options = { minimumFractionDigits: digitCount, maximumFractionDigits: digitCount };
  return value == null ? "unknown" : value.toLocaleString("en-US", options) + unit;
}

function setText(id, textContent, className = "") {
  Object.assign(document.getElementById(id), { textContent, className });
}

// Returns the least of 1, 2, 5, 10, 20 and so on that is at least `value`.
function roundUpScale(value) {
  const power = 10 ** Math.floor(Math.log10(Math.max(value, 1)));
  return [1, 2, 5, 10].map((factor) => factor * power).find((scale) => scale >= value);
}

// Plots `key` of each of `points`, at one unit of width per second of `ageS`.
function drawPlot(id, points, key, unit = "") {
  const values = points.map((point) => point[key]);
  const maximum = roundUpScale(Math.max(0, ...values));
  setText(`${id}-scale`, formatNumber(maximum, 0, unit));
  const commands = values.map((value, index) => {
    const x = PLOT_WIDTH - points[index].ageS;
    const command = values[index - 1] == null ? "M" : "L";
    return value == null ? "" : `${command}${x} ${PLOT_HEIGHT * (1 - value / maximum)}`;
  });
  document.getElementById(`${id}-plot`).setAttribute("d", commands.join(""));
}

function describeObjects(state, status, repairBucketCount) {
  if (!status) return "unknown";
  if (status.worker_count === 0) return "no worker";
  if (status.incomplete_bucket_count === 0) {
    if (!status.history.is_complete) return "fetching the history";
    if (state === "repairing") return "waiting for a checkpoint";
  }
  const age = status.progress.verification_age_s;
  if (repairBucketCount === 0) return age == null ? "not yet verified" : `verified ${formatNumber(age)} s ago`;
  return `repaired ${repairBucketCount - status.incomplete_bucket_count} of ${repairBucketCount} buckets`;
}

function createRow({ replica, state, status, error }, { description, has_warning: hasWarning, executed_share: share, repair_bucket_count }) {
  const row = document.createElement("tr");
  const texts = [
    replica,
    description,
    share == null ? "–" : formatNumber(100 * share, 0, "%"),
    describeObjects(state, status, repair_bucket_count),
    status ? `${status.worker_count} of ${status.progress.expected_worker_count}` : "unknown",
    formatNumber(status?.applied_sequence),
    formatNumber(status?.stored_request_count),
    status?.stable_root.slice(0, 12) ?? "unknown",
  ];
  // A narrow screen shows each cell beside its column's name.
  document.querySelectorAll("th").forEach((heading, index) => {
    const cell = Object.assign(row.insertCell(), { textContent: texts[index] });
    cell.dataset.column = heading.textContent;
  });
  row.cells[1].className = STATE_CLASSES[state] ?? (state === "healthy" && !hasWarning ? "good" : "warning");
  row.cells[1].title = error ?? "";
  row.cells[2].prepend(Object.assign(document.createElement("progress"), { value: share ?? 0 }));
  return row;
}

function createEventItem({ time, text }) {
  const item = document.createElement("li");
  const textContent = new Date(time / 1000).toISOString().slice(0, 19).replace("T", " ") + " UTC";
  item.append(Object.assign(document.createElement("time"), { textContent }), text);
  return item;
}

function createNoticeItem({ text: textContent, is_warning: isWarning }) {
  return Object.assign(document.createElement("li"), { textContent, className: isWarning ? "warning" : "" });
}

function classifyHealth({ health, faulty_count: faultyCount, lost_object_count: lostCount, late_reply_percent: latePercent }, hasWarning) {
  if (lostCount > 0 || latePercent >= 50 || health.state === "partial_outage") return "outage";
  if (health.state === "serving") return faultyCount === 0 && !hasWarning ? "good" : "warning";
  return health.state === "overloaded" ? "warning" : health.state;
}

function formatSeconds(milliseconds) {
  return formatNumber(milliseconds == null ? null : milliseconds / 1000, 1, " s");
}

// Returns a note with `lowerBound`, if `value` is unknown and `lowerBound` is positive.
function formatLowerBound(value, lowerBound, unit) {
  return value == null && lowerBound > 0 ? `, at least ${formatNumber(lowerBound, 0, unit)}` : "";
}

function showOverview({ status, summary, faults, notices, rows, history, events }, ageS, isStale) {
  const hasWarning = notices.some((notice) => notice.is_warning);
  const [className, point] = isStale ? ["unknown", {}] : [classifyHealth(status, hasWarning), history.at(-1)];
  const isKnown = !isStale && status.tolerated_fault_count != null;
  setText("summary", summary, className);
  setText("tolerated", isKnown ? `${status.tolerated_fault_count} of ${status.max_fault_count}` : "unknown");
  setText("faulty", isKnown ? `faulty replicas: ${faults}` : "");
  setText("checkpoint-age", formatSeconds(status.checkpoint_age_ms));
  setText("checkpoint", status.stable_sequence == null ? "" : `stable up to sequence ${formatNumber(status.stable_sequence)}`);
  setText("throughput", formatNumber(point.requests_per_s));
  const refusalBound = formatLowerBound(point.refusals_per_s, point.replica_refusals_per_s, "/s");
  const lateNote = point.late_replies_per_s > 0 ? `; too late: ${formatNumber(point.late_replies_per_s, 0, "/s")}` : "";
  setText("throughput-note", `refused: ${formatNumber(point.refusals_per_s, 0, "/s")}${refusalBound}${lateNote}`);
  setText("latency", point.requests_per_s === 0 && !point.late_replies_per_s ? "–" : formatNumber(point.latency_ms, 1, " ms"));
  setText("latency-note", "with retries, without the round trip");
  setText("backlog", formatNumber(point.waiting_request_count));
  const backlogBound = formatLowerBound(point.waiting_request_count, status.waiting_request_count, " waiting");
  setText("backlog-note", isStale ? "" : `oldest ordered: ${formatSeconds(status.oldest_request_age_ms)}${backlogBound}`);
  const points = history
    .map((point) => ({ ...point, ageS: ageS + (history.at(-1).time_us - point.time_us) / 1e6 }))
    .filter((point) => point.ageS <= PLOT_WIDTH);
  drawPlot("throughput", points, "requests_per_s");
  drawPlot("latency", points, "latency_ms", " ms");
  drawPlot("backlog", points, "waiting_request_count");
  const tableRows = status.replicas.map((report, index) => createRow(report, rows[index]));
  document.getElementById("replicas").replaceChildren(...tableRows);
  document.getElementById("notices").replaceChildren(...notices.filter((notice) => notice.text).map(createNoticeItem));
  document.getElementById("events").replaceChildren(...events.toReversed().map(createEventItem));
}

let sampledAt = null;

function showAge() {
  setText("age", `age of this data: ${formatSeconds(sampledAt == null ? null : performance.now() - sampledAt)}`);
}

function showFailure(cause) {
  setText("summary", `UNKNOWN: the dashboard process does not respond: ${cause}`, "unknown");
  document.body.className = "stale";
  showAge();
}

async function refreshPage() {
  const timer = setTimeout(showFailure, MAX_RESPONSE_TIME_MS, `no data within ${formatSeconds(MAX_RESPONSE_TIME_MS)}`);
  try {
    const signal = AbortSignal.timeout(5 * REFRESH_INTERVAL_MS);
    const { overview, age_s: age, is_stale: isStale } = await (await fetch("overview.json", { signal })).json();
    if (overview.status) {
      sampledAt = performance.now() - 1000 * age;
      showOverview(overview, age, isStale);
      document.body.className = isStale ? "stale" : "";
    }
    showAge();
  } catch (error) {
    showFailure(error.message);
  }
  clearTimeout(timer);
  setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}

refreshPage();
