// Polls the node and draws the overview.

import { fetchJson, fetchPath, fetchText, getToken, setToken } from "./api.js";
import { CHART_DURATION_MS, drawChart } from "./chart.js";
import { createElement, createTable, findElement, formatCount, formatSeconds, linkBlock, linkPool, shortenHash, updateChildren, updateText } from "./elements.js";
import { refreshLookup, startLookup } from "./lookup.js";

const POLL_INTERVAL_MS = 1000;
const ROW_COUNT = 12;
const EB_STAGES = ["announced", "validated", "voted", "certified", "committed"];
const WRONG_TOKEN_MESSAGE = "The node does not know this token.";

const samples = [];
const blocksByHash = new Map();

/** Follows parent hashes from the tip, so a rolled-back block disappears from the list. `error` has ended the list early. */
async function fetchRecentBlocks(tipHash) {
  const blocks = [];
  let error;
  for (let hash = tipHash; hash && blocks.length < ROW_COUNT; hash = blocks.at(-1).parent_hash) {
    // The node may lack a block that it is still backfilling, or have rolled it back just now.
    const block = blocksByHash.get(hash) ?? (await fetchJson(`v1/blocks/${hash}`).catch((cause) => void (error = cause)));
    if (!block) break;
    blocks.push(block);
  }
  blocksByHash.clear();
  for (const block of blocks) blocksByHash.set(block.hash, block);
  return { blocks, error };
}

function addSample(status, metrics) {
  const readBytes = (direction) => Number(metrics.match(`surge_ip_bytes_total\\{direction="${direction}"\\} (\\S+)`)?.[1] ?? 0);
  const sample = { timeMs: Date.now(), bytes: ["received", "sent"].map(readBytes), pendingCount: status.pending_count };
  const previous = samples.at(-1);
  const rates = previous && sample.bytes.map((bytes, index) => ((bytes - previous.bytes[index]) * 8) / 1000 / (sample.timeMs - previous.timeMs));
  // A restart resets the counters.
  samples.push({ ...sample, megabitsPerSecond: rates?.every((rate) => rate >= 0) ? rates : [] });
}

function drawCharts() {
  while (samples.length && Date.now() - samples[0].timeMs > CHART_DURATION_MS) samples.shift();
  const listPoints = (getValue) => samples.map((sample) => ({ timeMs: sample.timeMs, value: getValue(sample) })).filter(({ value }) => value !== undefined);
  drawChart("#link-chart", [0, 1].map((index) => listPoints((sample) => sample.megabitsPerSecond[index])), 0.1);
  drawChart("#backlog-chart", [listPoints((sample) => sample.pendingCount)], 10);
}

const drawTable = (selector, ...table) => updateChildren(findElement(selector), [createTable(...table)]);

function drawSummary({ tip, confirmed, lane_active, pending_count }, { latency, peers }) {
  const cards = [
    ["Tip", formatCount(tip.height), `slot ${formatCount(tip.slot)}`],
    ["Confirmed", formatCount(confirmed.height), `${tip.height - confirmed.height} blocks below the tip`],
    ["Second lane", lane_active ? "on" : "off", lane_active ? "endorser blocks pending" : "ranking blocks only"],
    ["Backlog", formatCount(pending_count), "pending on this node"],
    ["Inclusion, p99", latency ? formatSeconds(latency.p99_ms) : "–", latency ? `median ${formatSeconds(latency.p50_ms)}` : "none included since the start"],
    ["Peers", peers.length, `${samples.at(-1).megabitsPerSecond[0]?.toFixed(2) ?? "–"} Mb/s received`],
  ];
  const createCard = ([title, value, note]) =>
    createElement("section", {}, createElement("h2", {}, title), createElement("strong", {}, value), createElement("span", { class: "muted" }, note));
  updateChildren(findElement("#summary"), cards.map(createCard));
}

function drawTables(status, activity, { blocks, error }) {
  const formatDelay = (field) => (eb) => eb[field] && formatSeconds(eb[field] - eb.announced_at_ms);
  drawTable("#endorser-blocks", activity.endorser_blocks.slice(0, ROW_COUNT), (eb) => eb.announcement_id, {
    Announcement: (eb) => shortenHash(eb.announcement_id),
    Stage: (eb) => EB_STAGES.findLast((stage) => eb[`${stage}_at_ms`]),
    Pool: (eb) => linkPool(eb.issuer),
    Transactions: (eb) => formatCount(eb.transaction_count),
    Size: (eb) => `${(eb.transaction_bytes / 1e6).toFixed(2)} MB`,
    Validated: formatDelay("validated_at_ms"),
    Voted: formatDelay("voted_at_ms"),
    Certified: formatDelay("certified_at_ms"),
    "Signer stake": (eb) => eb.signer_fraction && `${(eb.signer_fraction * 100).toFixed(0)}%`,
    Committed: formatDelay("committed_at_ms"),
    Block: (eb) => eb.block_height && linkBlock(eb.block_height),
  }, ["Stage", "Transactions", "Block"]);
  const blockTable = createTable(blocks, (block) => block.hash, {
    Height: (block) => linkBlock(block.height),
    Hash: (block) => shortenHash(block.hash),
    Age: (block) => formatSeconds((status.current_slot - block.slot) * status.slot_length_ms),
    Transactions: (block) => formatCount(block.transaction_count),
    EBs: (block) => block.endorser_blocks.length,
    Status: (block) => (block.height <= status.confirmed.height ? "confirmed" : "included"),
  }, ["Height", "Age", "Transactions", "Status"]);
  const notes = error ? [createElement("p", { class: "muted" }, `${blocks.length ? "Older blocks are not" : "Not"} available: ${error.message}`)] : [];
  updateChildren(findElement("#blocks"), blocks.length ? [blockTable, ...notes] : notes);
  drawTable("#peers", activity.peers, (peer) => peer.node_key, {
    Address: (peer) => peer.address,
    Key: (peer) => shortenHash(peer.node_key),
    Direction: (peer) => (peer.outbound ? "outbound" : "inbound"),
    "Round trip": (peer) => `${peer.round_trip_ms} ms`,
  }, ["Address", "Direction", "Round trip"]);
}

function showState(label, messages, isCurrent) {
  updateText("#sync", label);
  findElement("#sync").classList.toggle("good", label === "synced");
  updateChildren(findElement("#error"), messages.map((message) => createElement("p", {}, message)));
  findElement("#overview").classList.toggle("stale", !isCurrent);
}

async function refreshOverview() {
  let [label, messages] = [undefined, []];
  try {
    // The problems must appear even if the node cannot answer the other requests.
    const response = await fetchPath("v1/status");
    const status = await response.json();
    label = status.synced ? (status.problems.length ? "needs attention" : "synced") : "not synced";
    messages = status.problems.map(({ cause, message }) => `${cause}: ${message}`);
    if (response.headers.has("surge-token")) messages.push(WRONG_TOKEN_MESSAGE);
    if (status.backfill_block_count) messages.push(`Backfill: the node is still fetching the transactions of ${formatCount(status.backfill_block_count)} blocks.`);
    updateText("#chain", `${status.chain_rule} · epoch ${status.epoch} · version ${status.software_version}, protocol ${status.protocol_version}`);
    const [activity, metrics] = await Promise.all([fetchJson("v1/activity"), fetchText("metrics")]);
    showState(label, messages, true);
    addSample(status, metrics);
    drawSummary(status, activity);
    drawTables(status, activity, await fetchRecentBlocks(status.tip.hash));
  } catch (error) {
    if (error.status === 401) showState("token required", [...messages, getToken() ? WRONG_TOKEN_MESSAGE : "Enter an API token."], false);
    else if (error.status === 429) showState("rate limited", [...messages, error.message], false);
    else showState(error.status || label ? "no data" : "disconnected", [...messages, error.message], false);
  }
}

async function pollForever(refresh) {
  for (;;) {
    await refresh();
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  }
}

findElement("#lookup").addEventListener("submit", (event) => {
  event.preventDefault();
  history.pushState(null, "", `#${event.target.query.value.replace(/[\s,]|#\d+$/g, "")}`);
  startLookup();
});
findElement("#login").addEventListener("submit", (event) => {
  event.preventDefault();
  setToken(event.target.token.value);
});
addEventListener("hashchange", startLookup);
addEventListener("resize", drawCharts);
for (const refresh of [refreshOverview, refreshLookup, drawCharts]) pollForever(refresh);
