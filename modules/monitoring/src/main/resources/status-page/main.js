// Takes the API token from the form or the URL fragment, and polls the overview. The token is stored nowhere, and
// leaves the page only in the Authorization header.

import { markOutdated, updateDashboard } from "./dashboard.js";
import { getElement } from "./dom.js";
import { fetchOverview, HttpStatusError } from "./overview.js";

const RETRY_DELAY_MILLIS = 1000;
/** A node waits up to 900 ms for the other members, so a response that takes longer than this is overdue. */
const OVERDUE_MILLIS = 1500;
const FRAGMENT_PREFIX = "#token=";

const tokenInput = /** @type {HTMLInputElement} */ (getElement("token"));
let isPolling = false;

getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  pollOverviews(tokenInput.value.trim());
  tokenInput.value = "";
});
window.addEventListener("hashchange", consumeFragment);
consumeFragment();

function consumeFragment() {
  if (location.hash.startsWith(FRAGMENT_PREFIX)) {
    // A plus sign is part of a Base64 token, not an encoded space.
    const parameters = new URLSearchParams(location.hash.slice(1).replaceAll("+", "%2B"));
    history.replaceState(null, "", location.pathname);
    pollOverviews(parameters.get("token") ?? "");
  }
}

/**
 * Polls until the node refuses the token. Does nothing while another token is in use.
 *
 * @param {string} token
 */
async function pollOverviews(token) {
  if (isPolling) {
    return;
  }
  isPolling = true;
  getElement("login").hidden = true;
  for (let delayMillis = await refreshPage(token); delayMillis !== null; delayMillis = await refreshPage(token)) {
    await new Promise((resolve) => setTimeout(resolve, delayMillis));
  }
  isPolling = false;
  getElement("login").hidden = false;
  getElement("dashboard").hidden = true;
  getElement("verdict").hidden = true;
  getElement("roles").replaceChildren();
  showError("This is not the cluster's API token.");
}

/**
 * @param {string} token
 * @returns {Promise<number | null>} the delay until the next refresh, or null when the token is not valid
 */
async function refreshPage(token) {
  let overview;
  const overdueTimer = setTimeout(() => markOutdated("does not respond"), OVERDUE_MILLIS);
  try {
    overview = await fetchOverview(token);
  } catch (error) {
    showError("");
    markOutdated(error instanceof HttpStatusError ? `responds with ${error.message}` : "does not respond");
    return RETRY_DELAY_MILLIS;
  } finally {
    clearTimeout(overdueTimer);
  }
  if (overview === null) {
    return null;
  }
  showError("");
  getElement("dashboard").hidden = false;
  updateDashboard(overview);
  return overview.refresh_interval_ms;
}

/** @param {string} message empty to remove the error */
function showError(message) {
  Object.assign(getElement("error"), { textContent: message, hidden: message === "" });
}
