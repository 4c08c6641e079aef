// Polls the cluster's status. Everything from the API is inserted as text.

import { callAPI, escapeControls } from "./api.js";
import { createChart } from "./chart.js";

const pollMilliseconds = 1000;
const maxStreamRows = 50;

// The API omits zero values and writes 64-bit integers as strings.
const parseNumber = (value) => Number(value ?? 0);
const formatCount = (value) => parseNumber(value).toLocaleString("en-US");
const formatEnum = (value = "") => value.replace(/^(STORE|REPLICA_PHASE|BACKFILL_PHASE)_/, "").replaceAll("_", " ").toLowerCase();
const formatSeconds = (seconds) => (seconds < 1 ? `${Math.round(seconds * 1000)} ms` : `${seconds.toFixed(1)} s`);
const formatShard = ({ store, shard = 0 }) => `${formatEnum(store)} ${shard}`;
const sumValues = (items, getValue) => items.reduce((sum, item) => sum + parseNumber(getValue(item)), 0);

function formatBytes(bytes) {
  const exponent = Math.min(4, Math.floor(Math.log2(Math.max(bytes, 1)) / 10));
  return `${(bytes / 1024 ** exponent).toFixed(exponent ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB"][exponent]}`;
}

const plotPublished = createChart("published", formatCount, { startsAtZero: false });
const plotStaleness = createChart("staleness", formatSeconds, { startsAtZero: true });
const plotHistory = createChart("history", formatBytes, { startsAtZero: true });

function renderTable(id, headings, rows) {
  const createRow = (tag, { cells, isFailing }) => {
    const row = Object.assign(document.createElement("tr"), { className: isFailing ? "failing" : "" });
    row.append(...cells.map((cell) => Object.assign(document.createElement(tag), { textContent: escapeControls(String(cell ?? "")) })));
    return row;
  };
  const header = createRow("th", { cells: rows.length ? headings : ["None"] });
  document.getElementById(id).replaceChildren(header, ...rows.map((row) => createRow("td", row)));
}

function describeReplica({ report, is_connected, is_in_sync }) {
  if (!is_connected) return "disconnected";
  if (report.phase !== "REPLICA_PHASE_SERVING") return formatEnum(report.phase);
  return is_in_sync ? "" : "catching up";
}

// Returns the count of the most advanced of a shard's replicas.
function countInvalidItems(replicas) {
  const reports = replicas.map((r) => r.report).sort((a, b) => parseNumber(b.durable_generation) - parseNumber(a.durable_generation));
  return parseNumber(reports[0].invalid_item_count);
}

// Generation numbers jump between epochs, so only those of one epoch can be subtracted.
function formatLag(durable, head) {
  const getEpoch = (generation) => Math.floor(generation / 2 ** 40);
  return durable && getEpoch(durable) === getEpoch(head) ? formatCount(Math.max(0, head - durable)) : "unknown";
}

function renderShards(leader) {
  const blocker = leader?.publication.blocker;
  const shards = Map.groupBy(leader?.replicas ?? [], (replica) => formatShard(replica.report.identity));
  const rows = [...shards].map(([name, replicas]) => {
    const durable = Math.max(0, ...replicas.filter((r) => r.is_connected).map((r) => parseNumber(r.report.durable_generation)));
    const problems = replicas.filter(describeReplica).map((r) => `${r.report.identity.node} ${describeReplica(r)}`);
    return {
      isFailing: problems.length > 0 || (blocker?.store && formatShard(blocker) === name),
      cells: [
        name,
        [`${replicas.length - problems.length} of ${replicas.length} in sync`, ...problems].join("; "),
        formatLag(durable, parseNumber(leader.head_generation)),
        formatBytes(sumValues(replicas, (r) => r.report.live_bytes)),
        formatBytes(sumValues(replicas, (r) => r.report.history_bytes)),
        formatCount(countInvalidItems(replicas)),
      ],
    };
  });
  renderTable("shards", ["Shard", "Replicas", "Generations behind", "Live data", "History", "Invalid items"], rows);
}

function renderGroups({ coordinators = [], outbox_nodes = [], redundancy = [] }) {
  const members = [...coordinators, ...outbox_nodes].flatMap(({ node, group, groups = [group] }) => groups.map((g) => ({ node, ...g })));
  const rows = [...Map.groupBy(members, (member) => member.name)].map(([name, group]) => {
    const leader = group.filter((m) => m.is_leader).sort((a, b) => b.term - a.term)[0];
    const recovering = group.filter((m) => m.is_recovering).map((m) => `${m.node} recovering${m.awaited_members ? `, waits for ${m.awaited_members.join(", ")}` : ""}`);
    return { isFailing: !leader || recovering.length > 0, cells: [name, [leader?.node ?? "none", ...recovering].join("; ")] };
  });
  renderTable("groups", ["Group", "Leader"], rows);
  const redundancyRows = redundancy.map(({ name, tolerated_failure_count = 0, causes = [] }) => ({
    isFailing: causes.length > 0,
    cells: [name, [tolerated_failure_count, ...causes].join("; ")],
  }));
  renderTable("redundancy", ["Nodes", "Failures survived"], redundancyRows);
}

function describeSiteReplicas({ is_awaited, durable_generation }) {
  if (is_awaited) return "awaited";
  return durable_generation ? "not awaited" : "none serves";
}

function renderSites({ sites = [] }) {
  const formatDuration = (duration) => (duration ? formatSeconds(parseFloat(duration)) : "–");
  const rows = sites.map(({ name, progress, is_loss_survivable, loss_effects = [] }) => ({
    isFailing: !is_loss_survivable || (progress && !progress.is_awaited),
    cells: [
      name,
      formatDuration(progress?.round_trip),
      progress && !progress.lag ? "unknown" : formatDuration(progress?.lag),
      progress ? describeSiteReplicas(progress) : "–",
      is_loss_survivable ? "yes" : `no: ${loss_effects.join("; ")}`,
    ],
  }));
  renderTable("sites", ["Site", "From the leader", "Lag", "Replicas", "Its loss is survived"], rows);
  document.getElementById("sites").parentElement.hidden = sites.length === 0;
}

function renderOutbox({ outbox_nodes = [] }) {
  const streams = outbox_nodes.flatMap((node) => node.streams ?? []).sort((a, b) => a.stream.localeCompare(b.stream));
  const streamRows = streams.slice(0, maxStreamRows).map((s) => ({
    cells: [s.stream, formatCount(parseNumber(s.next_sequence) - 1), `${formatSeconds(parseNumber(s.idle_ms) / 1000)} ago`],
  }));
  if (streams.length > maxStreamRows) streamRows.push({ cells: [`and ${streams.length - maxStreamRows} more`] });
  renderTable("streams", ["Stream", "Transactions", "Last append"], streamRows);

  const newestNode = outbox_nodes.filter((node) => node.backfills).sort((a, b) => b.head_generation - a.head_generation)[0];
  const backfillRows = (newestNode?.backfills ?? []).map((b) => ({
    cells: [`${b.name} (${formatEnum(b.store)})`, formatEnum(b.phase), `${formatCount(b.admitted_event_count)} of ${formatCount(b.staged_event_count)}`],
  }));
  renderTable("backfills", ["Backfill", "Phase", "Events admitted"], backfillRows);
}

// The same share of the deadline fires the alert.
const isErasureLate = (erasure) => parseFloat(erasure?.age) > 0.8 * parseFloat(erasure?.deadline);

function renderErasure({ erasure }) {
  const formatHours = (duration) => `${(parseFloat(duration) / 3600).toFixed(2)} h`;
  const summary = erasure && `generation ${formatCount(erasure.erased_generation)}, age ${formatHours(erasure.age)} of ${formatHours(erasure.deadline)}`;
  const holderRows = (erasure?.holders ?? []).map(({ name, cause }) => ({ isFailing: isErasureLate(erasure), cells: [name, cause] }));
  renderTable("erasure", ["Complete through", summary], summary && !holderRows.length ? [{ cells: ["Waits for", "nothing"] }] : holderRows);
}

function formatWriteSet(writeSet) {
  if (!writeSet) return "all data";
  const { feature_groups = [], edge_types = [], nodes, documents } = writeSet;
  const parts = [...feature_groups.map((name) => `group ${name}`), nodes && "nodes", ...edge_types.map((name) => `edges ${name}`), documents && "documents"];
  return parts.filter(Boolean).join(", ") || "nothing";
}

function renderSources(leader) {
  const rows = (leader?.sources ?? []).map((s) => ({
    isFailing: s.is_lagging,
    cells: [s.stream, s.lag ? formatSeconds(parseFloat(s.lag)) : "unknown", formatSeconds(parseFloat(s.max_source_lag)), formatWriteSet(s.write_set), s.status],
  }));
  renderTable("sources", ["Stream", "Lag", "Maximum lag", "Writes", "Last status"], rows);
}

function listProblems(status, leader) {
  const problems = [];
  const { blocker, is_closed } = leader?.publication ?? {};
  if (!leader) problems.push("The coordinator has no leader.");
  else if (is_closed) problems.push("The cluster is closed for its initial load.");
  else if (blocker?.store) problems.push(`Publication is held back by ${formatEnum(blocker.store)} shard ${blocker.shard ?? 0}: ${blocker.cause}.`);
  else if (blocker) problems.push(`Publication is held back: ${blocker.cause}.`);
  for (const { stream, is_lagging } of leader?.sources ?? []) if (is_lagging) problems.push(`Reads of the data of stream ${stream} fail, unless they have max_staleness.`);
  for (const { disk_error } of status.outbox_nodes ?? []) if (disk_error) problems.push(`A disk is nearly full: ${disk_error}.`);
  for (const { archive_error } of status.outbox_nodes ?? []) if (archive_error) problems.push(`Appends are refused: ${archive_error}.`);
  if (isErasureLate(status.erasure)) problems.push("Erasure is near or past its deadline.");
  const unreachable = Object.keys(status.unreachable_nodes ?? {});
  if (unreachable.length) problems.push(`Unreachable: ${unreachable.join(", ")}.`);
  const degraded = (leader?.replicas ?? []).filter(describeReplica).map((r) => r.report.identity.node);
  if (degraded.length) problems.push(`Not in sync: ${degraded.join(", ")}.`);
  return problems;
}

function renderSummary(problems) {
  const summary = document.getElementById("summary");
  summary.textContent = problems.map(escapeControls).join("\n") || "Publishing normally.";
  summary.classList.toggle("failing", problems.length > 0);
}

function renderStatus(status) {
  const leader = (status.coordinators ?? []).filter((c) => c.publication).sort((a, b) => b.group.term - a.group.term)[0];
  document.getElementById("cluster-id").textContent = `cluster ${status.cluster_id}`;
  renderSummary(listProblems(status, leader));
  plotPublished(leader ? parseNumber(leader.publication.published_generation) : NaN);
  plotStaleness(parseFloat(leader?.staleness));
  plotHistory(leader ? sumValues(leader.replicas ?? [], (r) => r.report.history_bytes) : NaN);
  renderSites(status);
  renderShards(leader);
  renderSources(leader);
  renderGroups(status);
  renderOutbox(status);
  renderErasure(status);
}

async function pollStatus() {
  const main = document.querySelector("main");
  try {
    renderStatus(await callAPI("v1/status?omit_source_checkpoints=true"));
    main.classList.remove("outdated");
  } catch (error) {
    renderSummary([`Cannot get the status: ${error.message}`]);
    main.classList.add("outdated");
  }
  setTimeout(pollStatus, pollMilliseconds);
}

pollStatus();
