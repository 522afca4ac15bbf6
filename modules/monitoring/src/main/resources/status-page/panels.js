// What each chart plots.

/** @import {ChartSpec, Series} from "./chart.js" */
/** @import {Overview} from "./overview.js" */
import { formatBytes, formatMillis, formatNumber } from "./format.js";

const BLUE = "#3d7fdb";
const ORANGE = "#e8802a";
const GREEN = "#2fa37a";
const RED = "#d6454f";
const BROWN = "#a67c5b";
const GRAY = "#8f99a8";
const OBJECTIVE_COLORS = [GREEN, ORANGE, BLUE, RED, "#9a72d6", BROWN, "#f0c83c"];

/** The freshness stages in the order that an event passes them, with their colors. */
export const STAGE_COLORS = {
  log: GRAY,
  worker: "#8cc0ee",
  pull: BLUE,
  compute: "#9a72d6",
  push: GREEN,
  step: "#9fd36b",
  commit: "#f0c83c",
  relay: ORANGE,
  apply: RED,
};

/** Freshness starts at the acknowledgement, which ends the log stage. */
const FRESHNESS_STAGES = Object.entries(STAGE_COLORS).filter(([stage]) => stage !== "log");

/** @type {Series[]} */
const FRESHNESS_SERIES = [
  ...FRESHNESS_STAGES.map(([stage, color]) =>
    createSeries(stage, color, (overview) => getStageMillis(overview, stage)),
  ),
  createSeries("backlog", BROWN, getBacklogMillis),
];

/** @type {ChartSpec} */
export const FRESHNESS_CHART = {
  id: "freshness",
  title: "Freshness",
  subtitle: "from acknowledgement to replica: the stages' means, and any wait before them",
  formatValue: formatMillis,
  isStacked: true,
  series: FRESHNESS_SERIES,
};

/** @type {ChartSpec[]} */
export const OTHER_CHARTS = [
  {
    id: "age",
    title: "Proved age",
    subtitle: "every older event is visible",
    formatValue: formatMillis,
    series: [createSeries("worst ready replica", BLUE, (overview) => overview.age_ms)],
  },
  {
    id: "events",
    title: "Events",
    subtitle: "per second",
    formatValue: formatNumber,
    series: [
      createSeries("acknowledged", BLUE, ({ activity }) => activity.rates.acknowledged_events),
      createSeries("trained", GREEN, ({ activity }) => activity.rates.trained_events),
      createSeries("failed batches", RED, ({ activity }) => activity.rates.events_errors),
    ],
  },
  {
    id: "backlog",
    title: "Backlog",
    subtitle: "acknowledged but not trained",
    absentLabel: "unknown",
    formatValue: formatBytes,
    series: [createSeries("all partitions", ORANGE, (overview) => overview.backlog_bytes)],
  },
  {
    id: "requests",
    title: "Requests",
    subtitle: "per second",
    formatValue: formatNumber,
    series: [
      createSeries("scored", BLUE, ({ activity }) => activity.rates.requests),
      createSeries("failed or refused", RED, ({ activity }) => activity.rates.score_errors),
      createSeries("refused batches", ORANGE, ({ activity }) => activity.rates.score_batch_errors),
    ],
  },
  {
    id: "scoring",
    title: "Scoring latency",
    subtitle: "in the replicas, with min_token waits",
    formatValue: formatMillis,
    series: [
      createSeries("p50", BLUE, ({ activity }) => activity.latencies.score?.p50_ms),
      createSeries("p99", ORANGE, ({ activity }) => activity.latencies.score?.p99_ms),
    ],
  },
  {
    id: "rows",
    title: "Rows",
    subtitle: "each counted once",
    absentLabel: "unknown",
    formatValue: formatNumber,
    series: [
      createSeries("all shards", BLUE, (overview) => overview.health.row_count),
      createLimit("capacity", (overview) => overview.row_capacity),
    ],
  },
  {
    id: "memory",
    title: "Memory",
    subtitle: "largest tables and process",
    formatValue: formatBytes,
    series: [
      createSeries("replica", BLUE, (overview) => overview.memory_bytes.replica_tables),
      createSeries("trainer", GREEN, (overview) => overview.memory_bytes.trainer_tables),
      createSeries("process", ORANGE, (overview) => overview.memory_bytes.resident),
      createLimit("limit", (overview) => overview.memory_bytes.table_limit),
    ],
  },
  {
    id: "auc",
    title: "AUC",
    subtitle: "predict-then-learn; 0.5 is chance",
    formatValue: formatNumber,
    series: [createSeries("recent events", GREEN, ({ activity }) => activity.auc)],
    listSeries: (overview) => listObjectiveSeries(overview, "auc"),
  },
  {
    id: "log-loss",
    title: "Log loss",
    subtitle: "predict-then-learn",
    formatValue: formatNumber,
    series: [createSeries("recent events", ORANGE, ({ activity }) => activity.log_loss)],
    listSeries: (overview) => listObjectiveSeries(overview, "log_loss"),
  },
];

/**
 * @param {Overview} overview
 * @param {"auc" | "log_loss"} measure
 */
function listObjectiveSeries(overview, measure) {
  return overview.activity.objectives.map(({ name }, index) =>
    createSeries(name, OBJECTIVE_COLORS[index] ?? GRAY, ({ activity }) => activity.objectives[index]?.[measure]),
  );
}

/**
 * @param {string} label
 * @param {string} color
 * @param {(overview: Overview) => number | undefined} getValue
 * @returns {Series}
 */
function createSeries(label, color, getValue) {
  return { label, color, getValue };
}

/**
 * @param {string} label
 * @param {(overview: Overview) => number | undefined} getValue
 * @returns {Series}
 */
function createLimit(label, getValue) {
  return { label, color: GRAY, getValue, isLimit: true };
}

/**
 * A stage that measures nothing while training is delayed counts as 0, so that the delay is still plotted.
 *
 * @param {Overview} overview
 * @param {string} stage
 */
function getStageMillis({ activity, training_delay_ms: delayMillis }, stage) {
  return activity.latencies[stage]?.mean_ms ?? (delayMillis ? 0 : undefined);
}

/**
 * Returns the part of the proved delay that no stage explains: the wait in the event log.
 *
 * @param {Overview} overview
 */
function getBacklogMillis(overview) {
  const stageMillis = FRESHNESS_STAGES.reduce((sum, [stage]) => sum + (getStageMillis(overview, stage) ?? 0), 0);
  return overview.training_delay_ms === undefined ? undefined : Math.max(0, overview.training_delay_ms - stageMillis);
}
