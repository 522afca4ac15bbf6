/** @import {Overview, ReplicaLag} from "./overview.js" */
import { createElement, getElement } from "./dom.js";
import { formatMillis } from "./format.js";

/** A healthy copy is proved about twice a second, so its lag stays below this. */
const DELAYED_MILLIS = 1000;
const LATE_MILLIS = 5000;
/** With more shards, a replica's cells need the page's full width. */
const MAX_NARROW_SHARDS = 16;
/** Covers one digit of a cell's label. */
const DIGIT_PIXELS = 7;
const NAME_ORDER = new Intl.Collator("en", { numeric: true });

/** @param {Overview} overview */
export function drawLagMap({ replicas, roles, shard_count: denseShard }) {
  const replicaCount = roles.find(({ role }) => role === "replica")?.node_count ?? 0;
  const selection = replicas.length < replicaCount ? `the ${replicas.length} worst of ${replicaCount} replicas; ` : "";
  getElement("lag-caption").textContent = `${selection}shards 0 to ${denseShard - 1}, then the dense network (D)`;

  const map = getElement("lag-map");
  const hasManyShards = denseShard > MAX_NARROW_SHARDS;
  map.classList.toggle("many-shards", hasManyShards);
  map.style.setProperty("--shard-count", String(denseShard + 1));
  const sortedReplicas = replicas.toSorted((first, second) => NAME_ORDER.compare(first.name, second.name));
  // The width of the cells is known only once a row has been laid out.
  map.replaceChildren(...sortedReplicas.map((replica) => createRow(replica, denseShard, 1)));
  const cellPixels = Math.max(1, map.firstElementChild?.children[1]?.clientWidth ?? 0) / (denseShard + 1);
  const labelStep = 2 ** Math.ceil(Math.log2((DIGIT_PIXELS * String(denseShard - 1).length) / cellPixels));
  if (labelStep > 1) {
    map.replaceChildren(...sortedReplicas.map((replica) => createRow(replica, denseShard, labelStep)));
  }
}

/**
 * @param {ReplicaLag} replica
 * @param {number} denseShard
 * @param {number} labelStep the distance between the cells that show their shard's number
 */
function createRow({ name, state: nodeState, scorer, shards, states, lags_ms: lagsMillis }, denseShard, labelStep) {
  const cells = shards.map((shard, index) => {
    const [state = "", lagMillis = 0] = [states[index], lagsMillis[index]];
    const shardName = shard === denseShard ? "dense network" : `shard ${shard}`;
    const label = shard === denseShard ? "D" : String(shard);
    const cell = createElement(
      "span",
      {
        className: classifyCopy(state, lagMillis),
        title: `${name}, ${shardName}: ${state}, lag ${formatMillis(lagMillis)}`,
      },
      (shard % labelStep === 0 && shard + labelStep <= denseShard) || shard === denseShard ? label : "",
    );
    cell.style.gridColumn = String(shard + 1);
    return cell;
  });
  const isAbsent = nodeState === "missing" || nodeState === "unreachable";
  return createElement(
    "div",
    { className: "replica" },
    createElement(
      "span",
      { className: nodeState === "slow" ? "slow" : "", title: `${name}: ${nodeState}` },
      name,
      scorer ? createElement("small", {}, " scorer") : "",
    ),
    isAbsent
      ? createElement("span", { className: "absent" }, nodeState)
      : createElement("span", { className: "copies" }, ...cells),
    createElement(
      "span",
      {},
      cells.length === 0 ? (isAbsent ? "no data" : "no copy") : formatMillis(Math.max(...lagsMillis)),
    ),
  );
}

/**
 * @param {string} state
 * @param {number} lagMillis
 */
function classifyCopy(state, lagMillis) {
  if (state !== "serving") {
    return state;
  }
  if (lagMillis >= LATE_MILLIS) {
    return "late";
  }
  return lagMillis >= DELAYED_MILLIS ? "delayed" : "fresh";
}
