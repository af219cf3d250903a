// The view of the block, transaction, address, pool or metrics that the URL's fragment names: `#query` or `#query/page`.

import { fetchJson, fetchText, isTransient } from "./api.js";
import { createElement, createLink, createTable, findElement, formatCount, linkBlock, shortenHash, updateChildren } from "./elements.js";

const PAGE_SIZE = 20;
const STATUS_NOTES = {
  pending: "No block includes it yet.",
  included: "A rollback can still undo this.",
  confirmed: "This is final.",
};
const STAGE_NOTES = {
  queued: "Queued: no bundle has it yet.",
  bundled: "Bundled: producers can select it.",
  announced: "Announced: an endorser block has it, and awaits votes.",
  certified: "Certified: its endorser block has a quorum. This is not final, because no block may ever commit it.",
};

// The responses for the current query, by path.
const cache = new Map();
let lastRequestId = 0;
// The fragment whose result is open, the function that described it, and the time of that answer.
let openResult = null;
// The addresses whose chain order the node lacked. All their pages stay sorted by reference, so that they form one list.
const referenceOrderAddresses = new Set();

/** Fetches `path` again only when `version` changes. */
async function fetchOnce(path, fetchBody = fetchJson, version = "") {
  if (cache.get(path)?.version === version) return cache.get(path).body;
  const body = await fetchBody(path);
  cache.set(path, { version, body });
  return body;
}

const createError = (status, message) => Object.assign(new Error(message), { status });
const ignoreAbsence = (error) => (error.status === 404 ? null : Promise.reject(error));

const createCode = (text) => createElement("code", {}, text);
const createHeading = (text) => createElement("h3", {}, text);
const createNote = (text) => createElement("p", { class: "muted" }, text);
const formatTime = (timeMs) => `${new Date(timeMs).toISOString().slice(0, 19).replace("T", " ")} UTC`;
const linkId = (id) => createLink(id, createCode(id));
// The node has no lookup for a Byron address.
const linkAddress = ({ address }) => (address.startsWith("addr") ? linkId(address) : createCode(address));
const formatAda = (lovelace) => `${formatCount(BigInt(lovelace) / 1_000_000n)}.${String(BigInt(lovelace) % 1_000_000n).padStart(6, "0")} ada`;

function describeMissingData(error) {
  return [createNote(`${error.status === 410 ? "Pruned" : "Not available yet"}: ${error.message}`)];
}

function createFields(fields) {
  const entries = Object.entries(fields).filter(([, value]) => value !== undefined && value !== null);
  return createElement("dl", {}, ...entries.flatMap(([name, value]) => [createElement("dt", { "data-key": name }, name), createElement("dd", { "data-key": name }, value)]));
}

function createStatus(status, note = STATUS_NOTES[status]) {
  return createElement("span", {}, createElement("span", { id: "lookup-status", class: `badge ${status === "confirmed" ? "good" : status}` }, status), ` ${note}`);
}

function formatAmount({ unit, quantity }) {
  if (unit === "lovelace") return formatAda(quantity);
  const name = unit.slice(56).replace(/../g, (byte) => String.fromCharCode(parseInt(byte, 16)));
  return `${formatCount(BigInt(quantity))} ${/^[ -~]*$/.test(name) ? name : unit.slice(56)} (policy ${unit.slice(0, 8)})`;
}

const createAmount = (amount) => createElement("div", { title: amount.unit }, formatAmount(amount));

function createOutputList(outputs, getLink) {
  const createItem = (output) => {
    const amounts = output.amount.map(createAmount);
    const role = ["collateral", "reference"].filter((name) => output[name]).map((name) => ` (${name})`);
    return createElement("li", { "data-key": `${output.tx_hash}#${output.output_index}` }, createElement("div", {}, getLink(output), ...role), createElement("div", {}, ...amounts));
  };
  return outputs.length ? createElement("ul", { class: "outputs" }, ...outputs.map(createItem)) : createNote("None");
}

function createPager(query, page, hasNextPage) {
  const links = [page > 1 && createLink(`${query}/${page - 1}`, "Previous page"), hasNextPage && createLink(`${query}/${page + 1}`, "Next page")];
  return createElement("nav", {}, ...links.filter(Boolean));
}

async function describeBlock(query, page) {
  // A block that is fetched after the status, at or below its confirmed height, is final.
  const { confirmed, start_time_ms, slot_length_ms } = await fetchJson("v1/status");
  const block = await fetchJson(`v1/blocks/${query}`);
  const describeIds = (ids) => [
    createTable(ids, (id) => id, { Id: linkId }),
    createPager(query, page, page * PAGE_SIZE < block.transaction_count),
  ];
  return [
    createElement("h2", {}, `Block ${formatCount(block.height)}`),
    createFields({
      Status: createStatus(block.height <= confirmed.height ? "confirmed" : "included"),
      Hash: createCode(block.hash),
      Parent: block.parent_hash && createLink(block.parent_hash, shortenHash(block.parent_hash)),
      Time: formatTime(start_time_ms + block.slot * slot_length_ms),
      Slot: formatCount(block.slot),
      Pool: block.issuer && linkId(block.issuer),
      "State hash": createCode(block.state_hash),
      "Endorser blocks": block.endorser_blocks.length,
      Body: block.void ? "Void: it failed execution, so the block applies nothing." : null,
    }),
    createHeading(`Transactions: ${formatCount(block.transaction_count)}`),
    ...(await fetchOnce(`api/v0/blocks/${block.hash}/txs?count=${PAGE_SIZE}&page=${page}`).then(describeIds, describeMissingData)),
  ];
}

function getStatusNote({ status, reason, final }) {
  if (status === "expired") return `${reason}. ${final ? "It can never land." : "It may still land on another fork."}`;
  if (status === "failed") return `A script rejected it, so the block took its collateral and made none of its payments. ${STATUS_NOTES[final ? "confirmed" : "included"]}`;
  return STATUS_NOTES[status];
}

function describePending({ stage, tracked, suspended, conflict }) {
  const describeCause = () =>
    conflict ? createElement("span", {}, "Transaction ", linkId(conflict.transaction_id), " spends ", createCode(conflict.input), ", which it or an ancestor needs.") : "It or an ancestor lacks an input.";
  return {
    Stage: STAGE_NOTES[stage],
    Tracked: tracked ? "Yes: this node has it on disk, and reports its expiry." : "No: this node has only seen it in a bundle, and will not report its expiry.",
    Suspended: suspended ? describeCause() : null,
  };
}

async function describeTransaction(id) {
  const report = await fetchJson(`v1/transactions/${id}`);
  const describeNotation = (notation) => [createElement("details", {}, createElement("summary", {}, "CBOR and metadata"), createElement("pre", {}, notation))];
  const fetchSuspended = () => fetchOnce(`api/v0/mempool/${id}`).then(({ tx, inputs, outputs }) => ({ inputs, outputs, fees: tx.fees }));
  const fetchContents = () => (report.suspended ? fetchSuspended() : fetchOnce(`pending/api/v0/txs/${id}/utxos`));
  const describeContents = async ({ inputs, outputs, fees }) => [
    createFields({ [inputs.every((input) => input.collateral) ? "Collateral taken" : "Fee"]: formatAda(fees) }),
    createHeading("Inputs"),
    createOutputList(inputs, linkAddress),
    createHeading("Outputs"),
    createOutputList(outputs, linkAddress),
    ...(report.block_hash ? await fetchOnce(`v1/transactions/${id}/diagnostic`, fetchText).then(describeNotation, describeMissingData) : []),
  ];
  return [
    createElement("h2", {}, "Transaction"),
    createFields({
      Status: createStatus(report.status, getStatusNote(report)),
      ...(report.stage && describePending(report)),
      Id: createCode(id),
      Block: report.block_hash && createElement("span", {}, linkBlock(report.block_height), `, at depth ${formatCount(report.depth)}`),
    }),
    ...(report.status === "expired" ? [] : await fetchContents().then(describeContents, describeMissingData)),
  ];
}

async function describeGenesisEntry(id, page) {
  // The outputs never change, but the result is marked stale if the node stops answering.
  await fetchJson("v1/status");
  const { inputs, outputs } = await fetchOnce(`api/v0/txs/${id}/utxos`);
  if (inputs.length) throw createError(503, "The node has not reported this transaction's status yet.");
  return [
    createElement("h2", {}, "Genesis outputs"),
    createFields({ Status: createStatus("confirmed", "The genesis file creates them."), Id: createCode(id), Block: linkBlock(0) }),
    createHeading(`Outputs: ${formatCount(outputs.length)}`),
    createOutputList(outputs.slice((page - 1) * PAGE_SIZE, page * PAGE_SIZE), linkAddress),
    createPager(id, page, page * PAGE_SIZE < outputs.length),
  ];
}

function describeBalance({ amount, stake_address }) {
  const omission = amount.length > PAGE_SIZE ? `and ${formatCount(amount.length - PAGE_SIZE)} more assets` : "";
  return [createFields({ Balance: createElement("div", {}, ...amount.slice(0, PAGE_SIZE).map(createAmount), omission), Account: stake_address && linkId(stake_address) })];
}

function describeAccount(account) {
  if (!account) return [createNote("This account is not registered.")];
  return [createFields({ Stake: formatAda(account.stake), Rewards: formatAda(account.rewards), Pool: account.pool_id && linkId(account.pool_id) })];
}

/** Returns a page of the outputs of `address`, newest first, or by reference if the node lacks the chain order. */
async function fetchOutputPage(address, page, fetchAtTip) {
  const isByReference = referenceOrderAddresses.has(address);
  const path = `${isByReference ? "by-reference/" : ""}api/v0/addresses/${address}/utxos?order=desc&count=${PAGE_SIZE}&page=${page}`;
  try {
    return { outputs: await fetchAtTip(path), isByReference };
  } catch (error) {
    if (isByReference || !error.isOrderUnknown) throw error;
    referenceOrderAddresses.add(address);
    return fetchOutputPage(address, page, fetchAtTip);
  }
}

async function describeAddress(address, page) {
  // A balance reads every output of the address, so it is fetched once per block.
  const { tip, synced } = await fetchJson("v1/status");
  const fetchAtTip = (path) => fetchOnce(path, fetchJson, `${tip.hash} ${synced}`);
  const { outputs, isByReference } = await fetchOutputPage(address, page, fetchAtTip);
  const isAccount = address.startsWith("stake");
  const summaryPath = `${isAccount ? "v1/accounts" : "api/v0/addresses"}/${address}`;
  const summary = isAccount ? fetchAtTip(summaryPath).catch(ignoreAbsence).then(describeAccount) : fetchAtTip(summaryPath).then(describeBalance);
  // A balance that was shown stays, as a stale result. One that never arrived must not hide the outputs.
  const handleError = (error) => (cache.has(summaryPath) ? Promise.reject(error) : describeMissingData(error));
  return [
    createElement("h2", {}, "Address"),
    createCode(address),
    ...(await summary.catch(handleError)),
    createHeading(`Unspent outputs, ${isByReference ? "by reference" : "newest first"}`),
    ...(isByReference ? [createNote("The node lacked their chain order during a backfill, so every page, from the first, now has this order.")] : []),
    createOutputList(outputs, (output) => createLink(output.tx_hash, createCode(`${output.tx_hash}#${output.output_index}`))),
    createPager(address, page, outputs.length === PAGE_SIZE),
  ];
}

async function describePool(id) {
  const pool = await fetchJson(`v1/pools/${id}`).catch(ignoreAbsence);
  if (!pool) return [createElement("h2", {}, "Pool"), createCode(id), createNote("No pool with this id is registered now. One that has forged blocks has since retired.")];
  return [
    createElement("h2", {}, "Pool"),
    createFields({
      Id: createCode(pool.id),
      "Active stake": formatAda(pool.active_stake),
      "Live stake": formatAda(pool.live_stake),
      Delegators: formatCount(pool.delegator_count),
      Blocks: `${formatCount(pool.block_count)} in this epoch`,
      Pledge: formatAda(pool.pledge),
      Cost: formatAda(pool.cost),
      Margin: `${(pool.margin * 100).toFixed(2)}%`,
      Account: linkId(pool.reward_address),
      Retirement: pool.retirement_epoch && `epoch ${pool.retirement_epoch}`,
    }),
  ];
}

const describeMetrics = async () => [createElement("h2", {}, "Metrics"), createElement("pre", { id: "metrics" }, await fetchText("metrics"))];

/** Returns the functions that may describe `query`, in the order in which to try them. */
function listDescribers(query) {
  if (query === "metrics") return [describeMetrics];
  if (/^[0-9a-f]{64}$/.test(query)) return [describeBlock, describeTransaction, describeGenesisEntry];
  if (/^([0-9a-f]{56}|pool1[a-z0-9]+)$/.test(query)) return [describePool];
  if (/^(\d+|latest)$/.test(query)) return [describeBlock];
  if (/^[a-z_]+1[a-z0-9]+$/.test(query) && !/^[0-9a-f]+$/.test(query)) return [describeAddress];
  throw createError(400, "Enter a block height, a hash of 64 hexadecimal digits, a pool id or a bech32 address.");
}

async function describeFragment(fragment) {
  const [[query, page = 1], errors] = [fragment.split("/"), []];
  const describers = listDescribers(query);
  for (const describe of openResult?.fragment === fragment ? [openResult.describe] : describers) {
    try {
      return { describe, elements: await describe(query, Number(page)) };
    } catch (error) {
      if (![404, 410, 503].includes(error.status)) throw error;
      errors.push(error);
    }
  }
  const absence = createError(404, "No block of this node's chain and no transaction that it knows has this hash. A rollback removes a block.");
  throw errors.find((error) => error.status !== 404 || describers.length === 1) ?? absence;
}

const getFragment = () => location.hash.slice(1).toLowerCase();

export async function refreshLookup() {
  const [fragment, requestId] = [getFragment(), ++lastRequestId];
  const { describe, elements = [], error } = fragment ? await describeFragment(fragment).catch((error) => ({ error })) : {};
  if (requestId !== lastRequestId) return;
  const isStale = Boolean(error && isTransient(error) && openResult?.fragment === fragment);
  findElement("#result").hidden = !fragment;
  findElement("#result-body").classList.toggle("stale", isStale);
  updateChildren(findElement("#result-warning"), isStale ? [createElement("p", {}, `This result is stale, from ${formatTime(openResult.timeMs)}: ${error.message}`)] : []);
  if (isStale) return;
  openResult = describe && { fragment, describe, timeMs: Date.now() };
  if (error) elements.push(createElement("h2", {}, isTransient(error) ? "Not available yet" : "No result"), createNote(error.message));
  updateChildren(findElement("#result-body"), [createElement("div", { "data-key": fragment.split("/")[0] }, ...elements)]);
}

export function startLookup() {
  cache.clear();
  // The previous query's result must not pass for that of the new one.
  if (openResult?.fragment.split("/")[0] !== getFragment().split("/")[0]) {
    openResult = null;
    findElement("#result-warning").replaceChildren();
    findElement("#result-body").replaceChildren(createNote("Loading…"));
  }
  scrollTo(0, 0);
  return refreshLookup();
}
