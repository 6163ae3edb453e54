"use strict";

const POLL_MS = 1000;
const RATE_SAMPLES = 5;
const HISTORY_SAMPLES = 60;
const MOST_NAMED_OWNERS = 48;
const COUNTERS = [
  "puts",
  "refused_puts",
  "local_hits",
  "remote_hits",
  "disk_hits",
  "misses",
  "reads",
  "reads_by_masters",
  "evictions",
];

const recent = []; // The last few statuses, oldest first.
const histories = new Map(); // For each tile, its last values.
let pointedAt = null;

// Names come from other machines, so nothing here is ever parsed as HTML.
function element(tag, className, ...children) {
  const node = document.createElement(tag);
  node.className = className;
  node.append(...children);
  return node;
}

const byId = (id) => document.getElementById(id);
const sum = (items, field) => items.reduce((total, item) => total + item[field], 0);
const count = (n) =>
  n.toLocaleString("en", {
    notation: n < 1e5 ? "standard" : "compact",
    maximumFractionDigits: n < 1e5 ? 0 : 1,
  });
const percent = (share) => (Number.isFinite(share) ? `${(100 * share).toFixed(1)}%` : "–");
const isPresent = (owner) => owner.state === "live" || owner.state === "draining";
const isUnleased = (owner) => isPresent(owner) && owner.unleased_shards.length > 0;
const fillOf = (owners) =>
  (sum(owners, "saved_bytes") + sum(owners, "cached_bytes")) / sum(owners, "pool_bytes");

function size(bytes) {
  const power = Math.max(0, Math.floor(Math.log2(bytes) / 10));
  return `${Number((bytes / 1024 ** power).toPrecision(4))} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB"][power]}`;
}

// Counters start again with each incarnation, so only those in both statuses are compared.
function ratesBetween(earlier, later) {
  const before = new Map(earlier.owners.map((owner) => [owner.incarnation, owner]));
  const seconds = (later.time_ms - earlier.time_ms) / 1000;
  const rates = Object.fromEntries(COUNTERS.map((counter) => [counter, 0]));
  for (const owner of later.owners.filter((each) => seconds > 0 && before.has(each.incarnation))) {
    for (const counter of COUNTERS) {
      rates[counter] +=
        Math.max(0, owner[counter] - before.get(owner.incarnation)[counter]) / seconds;
    }
  }
  return rates;
}

function sparkline(title, value) {
  const values = [...(histories.get(title) ?? []), value || 0].slice(-HISTORY_SAMPLES);
  histories.set(title, values);
  const top = Math.max(...values) || 1;
  const svg = document.createElementNS("http://www.w3.org/2000/svg", "svg");
  const line = document.createElementNS(svg.namespaceURI, "polyline");
  svg.setAttribute("viewBox", `0 -0.1 ${Math.max(1, values.length - 1)} 1.2`);
  svg.setAttribute("preserveAspectRatio", "none");
  line.setAttribute("points", values.map((each, i) => `${i},${1 - each / top}`).join(" "));
  svg.append(line);
  return svg;
}

function showTiles(status, rates) {
  const tile = (title, value, format, note) =>
    element(
      "div",
      "tile",
      title,
      element("b", "", format(value)),
      element("small", "", note),
      sparkline(title, value),
    );
  const present = status.owners.filter(isPresent);
  const hits = rates.local_hits + rates.remote_hits;
  const gets = hits + rates.misses;
  const disks = present.map((owner) => owner.disk).filter(Boolean);
  byId("tiles").replaceChildren(
    tile("Values", status.values, count, `${count(status.under_replicated)} under-replicated`),
    tile("Pools full", fillOf(present), percent, `of ${size(sum(present, "pool_bytes"))}`),
    tile(
      "Hit ratio",
      hits / gets,
      percent,
      `${percent(rates.local_hits / hits)} of hits are local`,
    ),
    tile("Gets a second", gets, count, `${count(rates.remote_hits)} from other hosts`),
    tile(
      "Reads that needed a master",
      rates.reads_by_masters / rates.reads,
      percent,
      `of ${count(rates.reads)} a second`,
    ),
    tile("Puts a second", rates.puts, count, `${count(rates.refused_puts)} refused`),
    tile(
      "Evictions a second",
      rates.evictions,
      count,
      `${size(sum(present, "pinned_bytes"))} pinned`,
    ),
  );
  if (disks.length > 0) {
    const room = sum(disks, "size_bytes");
    const note = `${percent(sum(disks, "saved_bytes") / room)} of ${size(room)} full`;
    byId("tiles").append(tile("Hits from disk", Math.min(1, rates.disk_hits / hits), percent, note));
  }
}

function showDetail(status) {
  const owner = status.owners.find((each) => each.name === pointedAt);
  if (owner) {
    byId("detail").textContent =
      `${owner.name} at ${owner.address}: ${owner.state}, incarnation ${owner.incarnation}, ` +
      `${size(owner.saved_bytes)} saved and ${size(owner.cached_bytes)} cached of ` +
      `${size(owner.pool_bytes)}, ${count(owner.copies)} copies, ${owner.workers} workers` +
      (owner.cache_only ? ", cache only" : "") +
      (owner.disk ? `, ${size(owner.disk.saved_bytes)} on its disk (${owner.disk.state})` : "") +
      (isUnleased(owner) ? `, no serving lease on ${owner.unleased_shards.length} shards` : "");
  }
}

function ownerCell(owner, status) {
  const part = (className, share) => {
    const node = element("div", className);
    node.style.flexBasis = `${100 * share}%`;
    return node;
  };
  const state = isUnleased(owner) ? "unleased" : owner.state;
  const parts =
    state === "live"
      ? ["saved", "cached"].map((kind) => part(kind, owner[`${kind}_bytes`] / owner.pool_bytes))
      : [part(state, 1)];
  const label = `${owner.name} · ${state === "live" ? percent(fillOf([owner])) : state}`;
  const cell = element(
    "div",
    "owner",
    element("div", "name", label),
    element("div", "bar", ...parts),
  );
  cell.title = label;
  cell.onpointerenter = () => {
    pointedAt = owner.name;
    showDetail(status);
  };
  return cell;
}

function showTable(id, headings, rows) {
  const row = (tag, cells) => element("tr", "", ...cells.map((cell) => element(tag, "", cell)));
  byId(id).replaceChildren(row("th", headings), ...rows.map((cells) => row("td", cells)));
}

function showNodes(status) {
  byId("map").classList.toggle("dense", status.owners.length > MOST_NAMED_OWNERS);
  byId("map").replaceChildren(...status.owners.map((owner) => ownerCell(owner, status)));
  showDetail(status);

  const masters = status.masters.map((master) => [
    master.name,
    master.state.replace("_", " "),
    master.address,
    master.owners_reached,
    `${master.leads} shards${master.leads_root ? " and the root" : ""}`,
  ]);
  showTable("masters", ["Name", "State", "Address", "Owners", "Leads"], masters);

  const leases = status.owners
    .filter((owner) => owner.oldest_lease_pid !== 0)
    .sort((a, b) => b.oldest_lease_seconds - a.oldest_lease_seconds)
    .slice(0, 5)
    .map((owner) => [owner.name, owner.oldest_lease_pid, `${owner.oldest_lease_seconds} s`]);
  showTable(
    "leases",
    leases.length > 0
      ? ["Owner", "Worker's pid", "Held for"]
      : ["No worker has held a lease for long."],
    leases,
  );
}

function showNamespaces(status) {
  const quota = (used, limit) =>
    limit === null ? "–" : `${size(limit)}${used > limit ? " (over)" : ""}`;
  const rows = [...status.namespaces]
    .sort((a, b) => b.bytes - a.bytes)
    .map((space) => [
      space.name || element("i", "quiet", "default"),
      count(space.values),
      size(space.bytes),
      quota(space.charged_bytes, space.quota),
      size(space.pinned_bytes),
      quota(space.pinned_bytes, space.pin_quota),
      count(space.hits),
      percent(space.hits / (space.hits + space.misses)),
    ]);
  const headings = ["Name", "Values", "Bytes", "Quota", "Pinned", "Pin quota", "Hits", "Hit ratio"];
  showTable("namespaces", headings, rows);
}

function showMirrors(status) {
  const name = (mirror) => mirror.name + (mirror.state === "serving" ? "" : ` (${mirror.state})`);
  // Shards with the same mirrors share a row.
  const rows = new Map();
  for (const [shard, mirrors] of Object.entries(status.mirrors)) {
    const names = mirrors.map(name).join(", ") || "none";
    const { shards, lag } = rows.get(names) ?? { shards: [], lag: 0 };
    rows.set(names, {
      shards: [...shards, shard],
      lag: Math.max(lag, ...mirrors.map((mirror) => mirror.lag_us)),
    });
  }
  showTable(
    "mirrors",
    ["Owners", "Lag", "Shards"],
    [...rows].map(([names, row]) => [names, `${count(row.lag / 1000)} ms`, row.shards.join(" ")]),
  );
}

function showVerdict(text, problems, warnings = []) {
  byId("verdict").textContent = text;
  byId("verdict").className = problems.length === 0 ? "good" : "bad";
  const lines = [...problems, ...warnings];
  byId("problems").replaceChildren(...lines.map((line) => element("li", "", line)));
}

function show(status) {
  // Only the root's leader knows the counters. Without one they read as zero.
  if (!status.masters.some((master) => master.leads_root)) {
    recent.length = 0;
  } else if (recent.push(status) > RATE_SAMPLES) {
    recent.shift();
  }
  showVerdict(status.healthy ? "Healthy" : "Needs attention", status.problems, status.warnings);
  byId("shape").textContent =
    `${status.owners.length} owners · ${status.masters.length} masters, ` +
    `${status.spare_masters || "none"} to spare · ` +
    `${status.shards} shards · ${status.replicas} copies of each value` +
    (status.fleet ? ` · fleet ${status.fleet}` : "");
  showTiles(status, ratesBetween(recent[0] ?? status, status));
  showNodes(status);
  showNamespaces(status);
  showMirrors(status);
}

async function poll() {
  try {
    const response = await fetch("status.json", { signal: AbortSignal.timeout(5 * POLL_MS) });
    if (!response.ok) {
      throw new Error(await response.text());
    }
    show(await response.json());
  } catch (error) {
    showVerdict("No fresh status", [error.message]);
  }
  setTimeout(poll, POLL_MS);
}

poll();
