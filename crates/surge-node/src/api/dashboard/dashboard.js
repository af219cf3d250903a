// Polls the node and draws the page. Values enter the page only as text nodes, never as markup.

const POLL_INTERVAL_MS = 1000;
const SAMPLE_COUNT = 120;
const ROW_COUNT = 12;

const samples = [];
const blocksByHash = new Map();

const findElement = (selector) => document.querySelector(selector);
const formatCount = (count) => count?.toLocaleString("en") ?? "–";
const formatSeconds = (milliseconds) => `${(milliseconds / 1000).toFixed(1)} s`;

function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

function createSvgElement(tag, attributes, text = "") {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.textContent = text;
  return element;
}

const shortenHash = (hash) => createElement("code", { title: hash }, hash.slice(0, 10));
const linkBlock = (height) => createElement("a", { href: `#${height}` }, formatCount(height));

async function fetchPath(path) {
  const token = sessionStorage.getItem("token");
  const response = await fetch(path, { headers: token ? { Authorization: `Bearer ${token}` } : {} });
  if (response.ok) return response;
  throw Object.assign(new Error((await response.json()).message), { status: response.status });
}

const fetchJson = async (path) => (await fetchPath(path)).json();
const fetchText = async (path) => (await fetchPath(path)).text();

/** Follows parent hashes from the tip, so a rolled-back block disappears from the list. */
async function fetchRecentBlocks(tipHash) {
  const blocks = [];
  for (let hash = tipHash; hash && blocks.length < ROW_COUNT; hash = blocks.at(-1).parent_hash) {
    blocks.push(blocksByHash.get(hash) ?? (await fetchJson(`v1/blocks/${hash}`)));
  }
  blocksByHash.clear();
  for (const block of blocks) blocksByHash.set(block.hash, block);
  return blocks;
}

function addSample(status, metrics) {
  const readBytes = (direction) => Number(metrics.match(`surge_ip_bytes_total\\{direction="${direction}"\\} (\\S+)`)?.[1] ?? 0);
  const sample = { timeMs: performance.now(), bytes: ["received", "sent"].map(readBytes), pendingCount: status.pending_count };
  const previous = samples.at(-1);
  sample.megabitsPerSecond = sample.bytes.map((bytes, index) =>
    previous ? (Math.max(0, bytes - previous.bytes[index]) * 8) / 1000 / (sample.timeMs - previous.timeMs) : 0);
  if (samples.push(sample) > SAMPLE_COUNT) samples.shift();
}

function drawChart(selector, series, minimumScale) {
  const [left, right, top, bottom] = [50, 598, 8, 118];
  const peak = Math.max(minimumScale, ...series.flat());
  const step = 2 * 10 ** Math.floor(Math.log10(peak / 2));
  const scale = Math.ceil(peak / step) * step;
  const computeX = (age) => right - (age * (right - left)) / SAMPLE_COUNT;
  const computeY = (value) => bottom - (value / scale) * (bottom - top);
  const grid = [0, scale / 2, scale].flatMap((value) => [
    createSvgElement("line", { x1: left, x2: right, y1: computeY(value), y2: computeY(value) }),
    createSvgElement("text", { x: left - 6, y: computeY(value) + 4 }, formatCount(value)),
  ]);
  const timeLabels = [0, SAMPLE_COUNT / 2, SAMPLE_COUNT].map((age) =>
    createSvgElement("text", { x: computeX(age), y: bottom + 18 }, age ? `−${(age * POLL_INTERVAL_MS) / 1000} s` : "now"));
  const lines = series.map((values, index) => {
    const points = values.toReversed().map((value, age) => `${computeX(age)},${computeY(value)}`);
    return createSvgElement("polyline", { class: `series-${index}`, points: points.join(" ") });
  });
  findElement(selector).replaceChildren(...grid, ...timeLabels, ...lines);
}

/** `columns` maps each heading to a function from an item to its cell. */
function drawTable(selector, items, columns) {
  const createRow = (tag, cells) => createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  const rows = items.map((item) => createRow("td", Object.values(columns).map((getCell) => getCell(item) ?? "–")));
  findElement(selector).replaceChildren(createRow("th", items.length ? Object.keys(columns) : ["None yet"]), ...rows);
}

function drawSummary({ tip, confirmed, lane_active, pending_count }, { latency, peers }) {
  const cards = [
    ["Tip", formatCount(tip.height), `slot ${formatCount(tip.slot)}`],
    ["Confirmed", formatCount(confirmed.height), `${tip.height - confirmed.height} blocks below the tip`],
    ["Second lane", lane_active ? "on" : "off", lane_active ? "endorser blocks pending" : "ranking blocks only"],
    ["Backlog", formatCount(pending_count), "pending on this node"],
    ["Inclusion, p99", latency ? formatSeconds(latency.p99_ms) : "–", latency ? `median ${formatSeconds(latency.p50_ms)}` : "no submission yet"],
    ["Peers", peers.length, `${samples.at(-1).megabitsPerSecond[0].toFixed(2)} Mb/s received`],
  ];
  const createCard = ([title, value, note]) =>
    createElement("section", {}, createElement("h2", {}, title), createElement("strong", {}, value), createElement("span", { className: "muted" }, note));
  findElement("#summary").replaceChildren(...cards.map(createCard));
}

function drawTables(status, activity, blocks) {
  const formatDelay = (field) => (eb) => eb[field] && formatSeconds(eb[field] - eb.announced_at_ms);
  drawTable("#endorser-blocks", activity.endorser_blocks.slice(0, ROW_COUNT), {
    Announcement: (eb) => shortenHash(eb.announcement_id),
    Pool: (eb) => shortenHash(eb.issuer),
    Transactions: (eb) => formatCount(eb.transaction_count),
    Size: (eb) => `${(eb.transaction_bytes / 1e6).toFixed(2)} MB`,
    Validated: formatDelay("validated_at_ms"),
    Voted: formatDelay("voted_at_ms"),
    Certified: formatDelay("certified_at_ms"),
    "Signer stake": (eb) => eb.signer_fraction && `${(eb.signer_fraction * 100).toFixed(0)}%`,
    Committed: formatDelay("committed_at_ms"),
    Block: (eb) => eb.block_height && linkBlock(eb.block_height),
  });
  drawTable("#blocks", blocks, {
    Height: (block) => linkBlock(block.height),
    Hash: (block) => shortenHash(block.hash),
    Age: (block) => formatSeconds((status.current_slot - block.slot) * status.slot_length_ms),
    Transactions: (block) => formatCount(block.transaction_count),
    EBs: (block) => block.endorser_blocks.length,
    Status: (block) => (block.height <= status.confirmed.height ? "confirmed" : "included"),
  });
  drawTable("#peers", activity.peers, {
    Address: (peer) => peer.address,
    Key: (peer) => shortenHash(peer.node_key),
    Direction: (peer) => (peer.outbound ? "outbound" : "inbound"),
    "Round trip": (peer) => `${peer.round_trip_ms} ms`,
  });
}

function showConnection(label, error) {
  findElement("#sync").textContent = label;
  findElement("#sync").classList.toggle("good", label === "synced");
  Object.assign(findElement("#error"), { hidden: !error, textContent: error?.message });
  findElement("#login").hidden = error?.status !== 401;
}

async function refreshPage() {
  try {
    const [status, activity, metrics] = await Promise.all([fetchJson("v1/status"), fetchJson("v1/activity"), fetchText("metrics")]);
    addSample(status, metrics);
    findElement("#chain").textContent = `${status.chain_rule} · epoch ${status.epoch}`;
    drawSummary(status, activity);
    const rates = samples.slice(1).map((sample) => sample.megabitsPerSecond);
    drawChart("#link-chart", [0, 1].map((index) => rates.map((rate) => rate[index])), 0.1);
    drawChart("#backlog-chart", [samples.map((sample) => sample.pendingCount)], 10);
    drawTables(status, activity, status.synced ? await fetchRecentBlocks(status.tip.hash) : []);
    showConnection(status.synced ? "synced" : "catching up");
  } catch (error) {
    showConnection("no data", error);
  }
  setTimeout(refreshPage, POLL_INTERVAL_MS);
}

/** Returns a title and a description of the block or transaction that `query` names. */
async function describeQuery(query) {
  const formatJson = (value) => JSON.stringify(value, (key, field) => (key === "signers" ? field.join(" ") : field), 2);
  try {
    return ["Block", formatJson(await fetchJson(`v1/blocks/${query}`))];
  } catch (error) {
    if (error.status !== 404 || query.length !== 64) throw error;
  }
  const report = await fetchJson(`v1/transactions/${query}`);
  const content = report.block_hash ? await fetchText(`v1/transactions/${query}/diagnostic`).catch((error) => error.message) : "";
  return ["Transaction", `${formatJson(report)}\n${content}`];
}

async function showLookup() {
  const query = location.hash.slice(1);
  findElement("#result").hidden = !query;
  if (!query) return;
  const [title, description] = await describeQuery(encodeURIComponent(query)).catch((error) => ["No result", error.message]);
  findElement("#result h2").textContent = title;
  findElement("#result pre").textContent = description;
  scrollTo(0, 0);
}

findElement("#lookup").addEventListener("submit", (event) => {
  event.preventDefault();
  history.pushState(null, "", `#${event.target.query.value.trim()}`);
  showLookup();
});
findElement("#login").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", event.target.token.value);
});
addEventListener("hashchange", showLookup);
showLookup();
refreshPage();
