// Displays overview.json. Text from replicas reaches the page only through textContent.
"use strict";

const REFRESH_INTERVAL_MS = 1000;
const PLOT_WIDTH = 119;
const PLOT_HEIGHT = 40;
const STATE_CLASSES = { healthy: "good", unreachable: "bad", diverged: "bad" };

function formatNumber(value, digitCount = 0, unit = "") {
  const options = { minimumFractionDigits: digitCount, maximumFractionDigits: digitCount };
  return value == null ? "–" : value.toLocaleString("en-US", options) + unit;
}

function setText(id, textContent, className = "") {
  Object.assign(document.getElementById(id), { textContent, className });
}

function drawPlot(id, values) {
  const maximum = Math.max(...values, Number.MIN_VALUE);
  const commands = values.map((value, index) => {
    const x = PLOT_WIDTH - (values.length - 1 - index);
    const command = values[index - 1] == null ? "M" : "L";
    return value == null ? "" : `${command}${x} ${PLOT_HEIGHT * (1 - value / maximum)}`;
  });
  document.getElementById(id).setAttribute("d", commands.join(""));
}

function createRow(report, { description, executed_share: share }) {
  const row = document.createElement("tr");
  const texts = [
    report.replica,
    description,
    formatNumber(share == null ? null : 100 * share, 0, "%"),
    formatNumber(report.status?.applied_sequence),
    formatNumber(report.status?.stored_request_count),
    formatNumber(report.status?.stable_height),
    report.status?.stable_root.slice(0, 12) ?? "–",
  ];
  texts.forEach((text) => (row.insertCell().textContent = text));
  row.cells[1].className = STATE_CLASSES[report.state] ?? "warning";
  row.cells[1].title = report.error ?? "";
  row.cells[2].prepend(Object.assign(document.createElement("progress"), { value: share ?? 0 }));
  return row;
}

function summarizeStatus(status) {
  const count = status.replicas.length;
  if (!status.has_quorum) return ["No quorum: the cluster orders nothing", "bad"];
  if (status.faulty_count === 0) return [`All ${count} replicas are working`, "good"];
  const className = status.tolerated_fault_count > 0 ? "warning" : "bad";
  return [`Serving, with ${status.faulty_count} of ${count} replicas faulty`, className];
}

function showOverview({ status, rows, history, checkpoint_age_s: checkpointAge }) {
  const [summary, className] = summarizeStatus(status);
  setText("summary", summary, className);
  setText("tolerated", `${status.tolerated_fault_count} of ${status.max_fault_count}`, className);
  setText("faulty", `${status.faulty_count} faulty, membership epoch ${status.epoch}`);
  setText("throughput", formatNumber(history.at(-1).requests_per_s));
  setText("latency", formatNumber(history.at(-1).latency_ms, 1, " ms"));
  setText("checkpoint-age", formatNumber(checkpointAge, 1, " s"));
  setText("checkpoint", `stable up to sequence ${formatNumber(status.stable_sequence)}`);
  drawPlot("throughput-plot", history.map((point) => point.requests_per_s));
  drawPlot("latency-plot", history.map((point) => point.latency_ms));
  const tableRows = status.replicas.map((report, index) => createRow(report, rows[index]));
  document.getElementById("replicas").replaceChildren(...tableRows);
}

async function refreshPage() {
  try {
    const signal = AbortSignal.timeout(5 * REFRESH_INTERVAL_MS);
    const overview = await (await fetch("overview.json", { signal })).json();
    if (overview.status) showOverview(overview);
    document.body.className = "";
  } catch (error) {
    setText("summary", `The dashboard process does not respond: ${error.message}`, "bad");
    document.body.className = "stale";
  }
  setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}

refreshPage();
