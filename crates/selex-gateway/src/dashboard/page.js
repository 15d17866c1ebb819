// Displays overview.json. Text from replicas reaches the page only through textContent.
"use strict";

const REFRESH_INTERVAL_MS = 1000;
const PLOT_WIDTH = 119;
const PLOT_HEIGHT = 40;
const MAX_DATA_AGE_S = 5;
const STATE_CLASSES = { healthy: "good", unreachable: "bad", diverged: "bad", stalled: "bad" };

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

function drawPlot(id, values, unit = "") {
  const maximum = roundUpScale(Math.max(...values));
  setText(`${id}-scale`, formatNumber(maximum, 0, unit));
  const commands = values.map((value, index) => {
    const x = PLOT_WIDTH - (values.length - 1 - index);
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

function createRow({ replica, state, status, error }, { description, executed_share: share, repair_bucket_count }) {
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
  texts.forEach((text) => (row.insertCell().textContent = text));
  row.cells[1].className = STATE_CLASSES[state] ?? "warning";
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

function classifyHealth({ health, faulty_count: faultyCount, lost_object_count: lostCount }) {
  if (lostCount > 0) return "outage";
  if (health.state === "serving") return faultyCount === 0 ? "good" : "warning";
  return health.state === "overloaded" ? "warning" : health.state;
}

function formatSeconds(milliseconds) {
  return formatNumber(milliseconds == null ? null : milliseconds / 1000, 1, " s");
}

function showOverview({ status, summary, rows, history, events }) {
  const [className, point] = [classifyHealth(status), history.at(-1)];
  const isKnown = status.tolerated_fault_count != null;
  setText("summary", summary, className);
  setText("tolerated", isKnown ? `${status.tolerated_fault_count} of ${status.max_fault_count}` : "unknown");
  setText("faulty", isKnown ? `${status.faulty_count} faulty, membership epoch ${status.epoch}` : "");
  setText("checkpoint-age", formatSeconds(status.checkpoint_age_ms));
  setText("checkpoint", status.stable_sequence == null ? "" : `stable up to sequence ${formatNumber(status.stable_sequence)}`);
  setText("throughput", formatNumber(point.requests_per_s));
  setText("throughput-note", `refused: ${formatNumber(point.refusals_per_s, 0, "/s")}`);
  setText("latency", point.requests_per_s === 0 ? "–" : formatNumber(point.latency_ms, 1, " ms"));
  setText("latency-note", "with retries, without the round trip");
  setText("backlog", formatNumber(point.waiting_request_count));
  setText("backlog-note", `oldest ordered: ${formatSeconds(status.oldest_request_age_ms)}`);
  drawPlot("throughput", history.map((point) => point.requests_per_s));
  drawPlot("latency", history.map((point) => point.latency_ms), " ms");
  drawPlot("backlog", history.map((point) => point.waiting_request_count));
  const tableRows = status.replicas.map((report, index) => createRow(report, rows[index]));
  document.getElementById("replicas").replaceChildren(...tableRows);
  document.getElementById("events").replaceChildren(...events.toReversed().map(createEventItem));
}

let sampledAt = null;

async function refreshPage() {
  try {
    const signal = AbortSignal.timeout(5 * REFRESH_INTERVAL_MS);
    const { overview, age_s: age } = await (await fetch("overview.json", { signal })).json();
    if (overview.status) {
      sampledAt = performance.now() - 1000 * age;
      showOverview(overview);
    }
  } catch (error) {
    setText("summary", `UNKNOWN: the dashboard process does not respond: ${error.message}`, "unknown");
  }
  const ageMs = sampledAt == null ? null : performance.now() - sampledAt;
  setText("age", `age of this data: ${formatSeconds(ageMs)}`);
  document.body.className = ageMs > 1000 * MAX_DATA_AGE_S ? "stale" : "";
  setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}

refreshPage();
