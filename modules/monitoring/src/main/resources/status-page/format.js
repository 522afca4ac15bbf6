/** @typedef {(value: number) => string} Formatter */

const SIGNIFICANT = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });
const COMPACT = new Intl.NumberFormat("en", { maximumSignificantDigits: 3, notation: "compact" });
const BYTE_UNITS = ["B", "kB", "MB", "GB", "TB"];
/** The lag and age of a copy that has no proof of either. */
const UNKNOWN_MILLIS = 2 ** 31 - 1;

/** @type {Formatter} */
export function formatNumber(value) {
  return COMPACT.format(value);
}

/** @type {Formatter} */
export function formatMillis(millis) {
  if (millis >= UNKNOWN_MILLIS) {
    return "unknown";
  }
  return millis < 1000 ? `${SIGNIFICANT.format(millis)} ms` : `${SIGNIFICANT.format(millis / 1000)} s`;
}

/** @type {Formatter} */
export function formatBytes(bytes) {
  const exponent = Math.min(Math.floor(Math.log10(Math.max(1, bytes)) / 3), BYTE_UNITS.length - 1);
  return `${SIGNIFICANT.format(bytes / 1000 ** exponent)} ${BYTE_UNITS[exponent]}`;
}

/**
 * @param {number | undefined} value
 * @param {Formatter} formatValue
 * @param {string} absentLabel
 */
export function formatOptional(value, formatValue, absentLabel = "–") {
  return value === undefined ? absentLabel : formatValue(value);
}
