/** @import {Overview} from "./overview.js" */
import { Chart } from "./chart.js";
import { createElement, createSwatch, getElement } from "./dom.js";
import { formatMillis, formatOptional } from "./format.js";
import { drawLagMap } from "./lag-map.js";
import { FRESHNESS_CHART, OTHER_CHARTS, STAGE_COLORS } from "./panels.js";

const freshnessChart = new Chart(FRESHNESS_CHART);
const otherCharts = OTHER_CHARTS.map((spec) => new Chart(spec));
getElement("panels").prepend(freshnessChart.panel);
getElement("panels").append(...otherCharts.map((chart) => chart.panel));

/** @type {{collector: string, receivedMillis: number} | undefined} */
let latest;

/** @param {Overview} overview */
export function updateDashboard(overview) {
  latest = { collector: overview.collector, receivedMillis: Date.now() };
  document.body.classList.remove("outdated");
  getElement("collector").textContent = `Collected by ${overview.collector} at ${new Date().toLocaleTimeString()}`;
  const { verdict, reasons } = overview.health;
  drawVerdict(verdict, `The cluster is ${verdict}`, reasons);
  drawRoles(overview);
  drawStages(overview);
  drawLagMap(overview);
  drawChanges(overview);
  addPoints(overview);
}

/**
 * Withdraws the verdict, dims the previous values and leaves a gap in the charts.
 *
 * @param {string} failure completes a sentence about this page's node
 */
export function markOutdated(failure) {
  document.body.classList.add("outdated");
  const dataAge = latest && `Data is ${Math.round((Date.now() - latest.receivedMillis) / 1000)} s old`;
  getElement("collector").textContent = dataAge ?? "";
  const message = `${latest?.collector ?? "This node"} ${failure}. Every ingest node, trainer and replica serves this page.`;
  drawVerdict("unknown", dataAge ?? "No data", [{ severity: "unknown", message }]);
  addPoints(undefined);
}

/** @param {Overview | undefined} overview */
function addPoints(overview) {
  for (const chart of [freshnessChart, ...otherCharts]) {
    chart.addPoint(performance.now(), overview);
  }
}

/**
 * @param {string} verdict
 * @param {string} title
 * @param {{severity: string, message: string}[]} reasons
 */
function drawVerdict(verdict, title, reasons) {
  document.title = `Tuvalu: ${verdict}`;
  Object.assign(getElement("verdict"), { className: verdict, hidden: false });
  getElement("verdict-title").textContent = title;
  getElement("reasons").replaceChildren(
    ...reasons.map(({ severity, message }) => createElement("li", { className: severity }, message)),
  );
}

/** @param {Overview} overview */
function drawRoles({ roles }) {
  getElement("roles").replaceChildren(
    ...roles.map(({ role, ready_count: readyCount, node_count: nodeCount, unhealthy_count: unhealthyCount }) =>
      createElement(
        "li",
        { className: readyCount === 0 || unhealthyCount > 0 ? "unhealthy" : "" },
        `${role} ${readyCount}/${nodeCount}`,
      ),
    ),
  );
}

/** @param {Overview} overview */
function drawChanges({ changes }) {
  const items = changes.map(({ unix_millis: unixMillis, message }) =>
    createElement("li", {}, createElement("time", {}, new Date(unixMillis).toLocaleString()), " ", message),
  );
  getElement("changes").replaceChildren(...(items.length > 0 ? items : [createElement("li", {}, "None")]));
}

/** @param {Overview} overview */
function drawStages({ activity }) {
  const rows = Object.entries(STAGE_COLORS).map(([stage, color]) => {
    const latency = activity.latencies[stage];
    const cells = [latency?.mean_ms, latency?.p50_ms, latency?.p99_ms].map((millis) =>
      createElement("td", {}, formatOptional(millis, formatMillis)),
    );
    return createElement("tr", {}, createElement("td", {}, createSwatch(color), stage), ...cells);
  });
  getElement("stages").replaceChildren(...rows);
}
