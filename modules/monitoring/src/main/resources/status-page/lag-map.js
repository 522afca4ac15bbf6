/** @import {Overview, ReplicaLag} from "./overview.js" */
import { createElement, getElement } from "./dom.js";
import { formatMillis } from "./format.js";

/** A healthy copy is proved about twice a second, so its lag stays below this. */
const DELAYED_MILLIS = 1000;
const LATE_MILLIS = 5000;
/** With more shards, a replica's cells need the page's full width. */
const MAX_NARROW_SHARDS = 40;
const NAME_ORDER = new Intl.Collator("en", { numeric: true });

/** @param {Overview} overview */
export function drawLagMap({ replicas, roles, shard_count: denseShard }) {
  const replicaCount = roles.find(({ role }) => role === "replica")?.node_count ?? 0;
  const selection = replicas.length < replicaCount ? `the ${replicas.length} worst of ${replicaCount} replicas; ` : "";
  getElement("lag-caption").textContent = `${selection}shards 0 to ${denseShard - 1}, then the dense network`;

  const map = getElement("lag-map");
  map.classList.toggle("many-shards", denseShard > MAX_NARROW_SHARDS);
  map.style.setProperty("--shard-count", String(denseShard + 1));
  map.replaceChildren(
    ...replicas
      .toSorted((first, second) => NAME_ORDER.compare(first.name, second.name))
      .map((replica) => createRow(replica, denseShard)),
  );
}

/**
 * @param {ReplicaLag} replica
 * @param {number} denseShard
 */
function createRow({ name, shards, states, lags_ms: lagsMillis }, denseShard) {
  const cells = shards.map((shard, index) => {
    const [state = "", lagMillis = 0] = [states[index], lagsMillis[index]];
    const shardName = shard === denseShard ? "dense network" : `shard ${shard}`;
    const cell = createElement("span", {
      className: classifyCopy(state, lagMillis),
      title: `${name}, ${shardName}: ${state}, lag ${formatMillis(lagMillis)}`,
    });
    cell.style.gridColumn = String(shard + 1);
    return cell;
  });
  return createElement(
    "div",
    { className: "replica" },
    createElement("span", { title: name }, name),
    createElement("span", { className: "copies" }, ...cells),
    createElement("span", {}, cells.length === 0 ? "no data" : formatMillis(Math.max(...lagsMillis))),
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
