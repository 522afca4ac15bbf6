/**
 * The response of GET /v1/overview. overview.proto documents the fields.
 *
 * @typedef {{mean_ms: number, p50_ms: number, p99_ms: number}} Latency
 * @typedef {{name: string, state: string, scorer: boolean, shards: number[], states: string[], lags_ms: number[]}} ReplicaLag
 * @typedef {{cause: string, severity: string, message: string}} Reason
 *
 * @typedef {object} Activity
 * @property {Partial<Record<string, number>>} rates
 * @property {Partial<Record<string, Latency>>} latencies
 * @property {number} [auc]
 * @property {number} [log_loss]
 * @property {{name: string, auc?: number, log_loss?: number}[]} objectives
 *
 * @typedef {object} Overview
 * @property {string} collector
 * @property {number} refresh_interval_ms
 * @property {{role: string, ready_count: number, node_count: number, unhealthy_count: number}[]} roles
 * @property {{verdict: string, reasons: Reason[], row_count?: number}} health
 * @property {Activity} activity
 * @property {number} [age_ms]
 * @property {number} [training_delay_ms]
 * @property {number} [row_capacity]
 * @property {number} [backlog_bytes]
 * @property {Partial<Record<string, number>>} memory_bytes
 * @property {number} shard_count
 * @property {ReplicaLag[]} replicas
 * @property {{unix_millis: number, message: string}[]} changes
 */

const REQUEST_TIMEOUT_MILLIS = 5000;
const PRINTABLE_ASCII = /^[ -~]+$/;

export class HttpStatusError extends Error {}

/**
 * @param {string} token
 * @returns {Promise<Overview | null>} null when the token is not valid
 */
export async function fetchOverview(token) {
  // fetch would throw an error that quotes the header.
  if (!PRINTABLE_ASCII.test(token)) {
    return null;
  }
  const response = await fetch("v1/overview", {
    headers: { Authorization: `Bearer ${token}` },
    cache: "no-store",
    redirect: "error",
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS),
  });
  if (response.status === 401) {
    return null;
  }
  if (!response.ok) {
    throw new HttpStatusError(`HTTP status ${response.status}`);
  }
  return response.json();
}
