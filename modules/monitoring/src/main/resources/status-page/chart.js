/** @import {Formatter} from "./format.js" */
/** @import {Overview} from "./overview.js" */
import { createElement, createSvgElement, createSwatch } from "./dom.js";
import { formatOptional } from "./format.js";

/**
 * @typedef {{label: string, color: string, getValue: (overview: Overview) => number | undefined, isLimit?: boolean}} Series a limit
 * is dashed, does not extend the axis, and is omitted while it has no value
 * @typedef {{id: string, title: string, subtitle: string, formatValue: Formatter, isStacked?: boolean, absentLabel?: string, series: Series[], listSeries?: (overview: Overview) => Series[]}} ChartSpec
 *   `series` is replaced by any result of `listSeries` that is not empty
 * @typedef {{timeMillis: number, values: (number | undefined)[]}} Point one value per series; undefined is a gap
 * @typedef {{getX: (timeMillis: number) => number, getY: (value: number) => number, maxValue: number}} Scale
 */

/** The time axis starts with the shortest window, and takes the next one when the points have filled it. */
const WINDOWS_SECONDS = [60, 120, 300, 600];
const MAX_WINDOW_SECONDS = Math.max(...WINDOWS_SECONDS);
/** The value axis fits this many recent seconds, and older values up to this percentile. It clips the rest. */
const FITTED_SECONDS = 15;
const FITTED_PERCENTILE = 0.9;
const MARGIN_PIXELS = { top: 8, right: 2, bottom: 18, left: 50 };

/** A panel that plots series over time, with their latest values in the legend. */
export class Chart {
  #spec;
  #legend = createElement("ul", { className: "legend" });
  #plot;
  /** @type {Point[]} */
  #points = [];

  /** @param {ChartSpec} spec */
  constructor(spec) {
    this.#spec = spec;
    this.#plot = createSvgElement("svg", { role: "img", "aria-label": `${spec.title} over time` });
    const heading = createElement("h2", {}, `${spec.title} `, createElement("small", {}, spec.subtitle));
    const className = spec.isStacked ? "wide" : "";
    this.panel = createElement("section", { id: spec.id, className }, heading, this.#legend, this.#plot);
    new ResizeObserver(() => this.#drawPlot()).observe(this.#plot);
  }

  /**
   * @param {number} timeMillis
   * @param {Overview | undefined} overview undefined leaves a gap
   */
  addPoint(timeMillis, overview) {
    const listedSeries = overview && this.#spec.listSeries?.(overview);
    if (listedSeries?.length) {
      this.#spec = { ...this.#spec, series: listedSeries };
    }
    const values = this.#spec.series.map((series) => overview && series.getValue(overview));
    this.#points = this.#points.filter((point) => timeMillis - point.timeMillis <= MAX_WINDOW_SECONDS * 1000);
    this.#points.push({ timeMillis, values: this.#spec.isStacked ? stackValues(values) : values });
    this.#drawLegend(values);
    this.#drawPlot();
  }

  /** @param {Point["values"]} values */
  #drawLegend(values) {
    const { series, formatValue, isStacked, absentLabel } = this.#spec;
    /** @param {number | undefined} value */
    const createValue = (value) => createElement("b", {}, formatOptional(value, formatValue, absentLabel));
    const items = series.flatMap(({ label, color, isLimit }, index) =>
      isLimit && values[index] === undefined
        ? []
        : createElement("li", {}, createSwatch(color), label, isStacked ? "" : createValue(values[index])),
    );
    const total = isStacked ? [createElement("li", {}, "total", createValue(stackValues(values).at(-1)))] : [];
    this.#legend.replaceChildren(...total, ...items);
    // A legend that never shrinks keeps the plots still when the width of a value makes it wrap.
    this.#legend.style.minHeight = `max(2lh, ${this.#legend.getBoundingClientRect().height}px)`;
  }

  #drawPlot() {
    const [firstPoint, lastPoint] = [this.#points.at(0), this.#points.at(-1)];
    if (firstPoint === undefined || lastPoint === undefined) {
      return;
    }
    const spanSeconds = (lastPoint.timeMillis - firstPoint.timeMillis) / 1000;
    const windowSeconds = WINDOWS_SECONDS.find((seconds) => seconds >= spanSeconds) ?? MAX_WINDOW_SECONDS;
    const maxValue = roundUpAxis(this.#computeFittedValue(lastPoint.timeMillis));
    const { top, left } = MARGIN_PIXELS;
    const right = this.#plot.clientWidth - MARGIN_PIXELS.right;
    const bottom = this.#plot.clientHeight - MARGIN_PIXELS.bottom;
    /** @type {Scale} */
    const scale = {
      getX: (timeMillis) => right - ((right - left) * (lastPoint.timeMillis - timeMillis)) / (windowSeconds * 1000),
      getY: (value) => bottom - ((bottom - top) * Math.min(value, maxValue)) / maxValue,
      maxValue,
    };
    const gridLines = [0, maxValue / 2, maxValue].flatMap((value) => {
      const y = scale.getY(value);
      return [
        createSvgElement("line", { x1: left, x2: right, y1: y, y2: y }),
        createSvgElement("text", { x: left - 5, y: y + 4, "text-anchor": "end" }, this.#spec.formatValue(value)),
      ];
    });
    this.#plot.replaceChildren(
      ...gridLines,
      createSvgElement("text", { x: left, y: bottom + 14 }, `${windowSeconds / 60} min ago`),
      createSvgElement("text", { x: right, y: bottom + 14, "text-anchor": "end" }, "now"),
      // In reverse, so that each stacked area covers the lower part of the next one.
      ...this.#spec.series.map((series, index) => this.#createPath(index, series, scale)).reverse(),
    );
  }

  /** @param {number} nowMillis */
  #computeFittedValue(nowMillis) {
    /** @param {Point} point */
    const getPeak = ({ values }) =>
      Math.max(0, ...values.map((value, index) => (this.#spec.series[index]?.isLimit ? 0 : (value ?? 0))));
    const recentPeaks = this.#points
      .filter(({ timeMillis }) => nowMillis - timeMillis <= FITTED_SECONDS * 1000)
      .map(getPeak);
    const peaks = this.#points.map(getPeak).toSorted((first, second) => first - second);
    return Math.max(...recentPeaks, peaks[Math.floor(FITTED_PERCENTILE * (peaks.length - 1))] ?? 0);
  }

  /**
   * @param {number} seriesIndex
   * @param {Series} series
   * @param {Scale} scale
   */
  #createPath(seriesIndex, { color, isLimit }, { getX, getY, maxValue }) {
    const { isStacked } = this.#spec;
    // A limit that is clipped would appear to be reached.
    const plotted = this.#points
      .map(({ values }) => values[seriesIndex])
      .map((value) => (isLimit && (value ?? 0) > maxValue ? undefined : value));
    const commands = this.#points.map(({ timeMillis }, index) => {
      const value = plotted[index];
      if (value === undefined) {
        return "";
      }
      const [x, y] = [getX(timeMillis), getY(value)];
      const startsRun = plotted[index - 1] === undefined;
      const endsRun = plotted[index + 1] === undefined;
      const prefix = startsRun ? `M${x},${isStacked ? getY(0) : y}` : "";
      return `${prefix}L${x},${y}${isStacked && endsRun ? `V${getY(0)}` : ""}`;
    });
    return createSvgElement("path", {
      d: commands.join(""),
      fill: isStacked ? color : "none",
      stroke: color,
      "stroke-width": isStacked ? 0.5 : 1.75,
      "stroke-dasharray": isLimit ? "4 4" : "none",
      "stroke-linecap": "round",
      "stroke-linejoin": "round",
    });
  }
}

/**
 * Returns the running totals, or gaps when any value is missing, because a partial sum would understate the total.
 *
 * @param {Point["values"]} values
 */
function stackValues(values) {
  const isComplete = !values.includes(undefined);
  let total = 0;
  return values.map((value) => (isComplete ? (total += value ?? 0) : undefined));
}

/**
 * Returns a round upper bound for an axis, whose half is also round.
 *
 * @param {number} value
 */
function roundUpAxis(value) {
  if (value <= 0) {
    return 2;
  }
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return magnitude * ([1, 2, 3, 4, 6, 8].find((factor) => magnitude * factor >= value) ?? 10);
}
