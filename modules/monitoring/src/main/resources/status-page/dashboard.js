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

/** @param {Overview | undefined} overview undefined dims the previous values and leaves a gap in the charts */
export function updateDashboard(overview) {
  getElement("dashboard").classList.toggle("outdated", overview === undefined);
  if (overview !== undefined) {
    getElement("collector").textContent = `Collected by ${overview.collector} at ${new Date().toLocaleTimeString()}`;
    drawRoles(overview);
    drawProblems(overview);
    drawStages(overview);
    drawLagMap(overview);
  }
  for (const chart of [freshnessChart, ...otherCharts]) {
    chart.addPoint(performance.now(), overview);
  }
}

/** @param {Overview} overview */
function drawRoles({ roles }) {
  getElement("roles").replaceChildren(
    ...roles.map(({ role, ready_count: readyCount, node_count: nodeCount }) =>
      createBadge(`${role} ${readyCount}/${nodeCount}`, readyCount === 0 || readyCount < nodeCount),
    ),
  );
}

/** @param {Overview} overview */
function drawProblems({ problems, problem_count: problemCount }) {
  const labels = problems.map(({ name, state }) => `${name}: ${state}`);
  if (problemCount > problems.length) {
    labels.push(`and ${problemCount - problems.length} more`);
  }
  getElement("problems").replaceChildren(...labels.map((label) => createBadge(label, true)));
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

/**
 * @param {string} label
 * @param {boolean} isDegraded
 */
function createBadge(label, isDegraded) {
  return createElement("li", { className: isDegraded ? "degraded" : "" }, label);
}
