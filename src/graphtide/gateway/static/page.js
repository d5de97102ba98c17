// The status page. It asks for /v1/status over and over, and keeps two minutes of the answers.
// Ids and positions stay strings, since they can exceed what a number holds.

const PROMISE_S = 2;
const HISTORY_S = 120;
const PAUSE_MS = 100; // an answer takes the gateway a second
const REPEAT_MS = 1000; // after a failure, or an answer that was not new
const PATIENCE_MS = 5000;
const MOST_ROWS = 16; // with more workers than this, a map shows all, and the table the extreme ones
const EXTREME_ROWS = 8;
const WIDEST_BAR = 24;
const STUCK_S = 2; // in one phase

const compact = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const known = (format) => (value) => (value == null ? "–" : format(value));
const count = known((value) => compact.format(Math.round(value)));
const seconds = known((value) => `${value.toFixed(2)} s`);
const milliseconds = (value_s) => Math.round(1000 * value_s).toLocaleString("en");
const timeOfDay = (unix_s) => new Date(1000 * unix_s).toLocaleTimeString("en-GB");
const percent = known((value) => `${(100 * value).toFixed(value > 0 && value < 0.1 ? 1 : 0)}%`);
const bytes = known((value) =>
  value < 2 ** 30 ? `${Math.round(value / 2 ** 20)} MiB` : `${(value / 2 ** 30).toFixed(1)} GiB`);
const whole = known((value) => BigInt(value).toLocaleString("en"));

// A bar is full at `full`, or at the largest value if that is larger.
const MEASURES = [
  { name: "CPU", of: (worker) => worker.cpu_share, format: percent, full: 1 },
  { name: "lag", of: (worker) => worker.lag_s, format: seconds, full: PROMISE_S },
  { name: "step", of: (worker) => worker.window_s, format: seconds, full: PROMISE_S / 2 },
  { name: "CPU wait", of: (worker) => worker.rates && worker.rates.core_wait / worker.cores, format: percent, full: 1 },
  { name: "held up", of: (worker) => worker.rates?.peer_wait, format: percent, full: 1 },
  { name: "changes/s", of: (worker) => worker.rates?.records, format: count, full: 1 },
  { name: "reads/s", of: (worker) => worker.rates?.ids, format: count, full: 1 },
  { name: "memory", of: (worker) => worker.resident_bytes || null, format: bytes, full: 1 },
];
const TILES = {
  updates: { of: (now) => now.updates_per_s, format: count },
  reads: { of: (now) => now.ids_per_s, format: count },
  stale: { of: (now) => now.ids_per_s && now.stale_ids_per_s / now.ids_per_s, format: percent },
  vertices: { of: (now) => now.vertices, format: count },
  edges: { of: (now) => now.edges, format: count },
};
// The page says "step" for a window, and has these words for the phases that need any.
const PHASE_LABELS = { route: "distribute", apply: "update graph", rest: "idle", audit: "self-check", join: "recover" };

const byId = (id) => document.getElementById(id);
let history = []; // the newest is last, and only that one keeps its replicas
let chosenWindow = null; // to break down, instead of the longest

function element(tag, properties, ...children) {
  const { share, ...rest } = properties;
  const made = Object.assign(document.createElement(tag), rest);
  if (share !== undefined) made.style.setProperty("--share", `${100 * share}%`);
  made.append(...children);
  return made;
}

function shape(tag, attributes, text = "") {
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, value);
  made.textContent = text;
  return made;
}

const badge = (state) => element("span", { className: `badge ${state}` }, state);
const meter = (share, text) => element("div", { className: "meter", share }, text);
const row = (...cells) => element("tr", {}, ...cells.map((cell) => element("td", {}, cell)));
const headings = (words, numbers) => element("tr", {},
  ...words.map((name) => element("th", {}, name)),
  ...numbers.map((name) => element("th", { className: "number" }, name)));

// A curve over the history, broken wherever `of` gives nothing.
function curve(of, x, y) {
  const runs = [[]];
  for (const each of history) {
    if (of(each) == null) runs.push([]);
    else runs.at(-1).push([x(each.taken_s), y(of(each))]);
  }
  // One answer would be a point, which cannot be seen. It stands for the second before it.
  for (const run of runs) if (run.length === 1) run.unshift([run[0][0] - (x(1) - x(0)), run[0][1]]);
  return runs.filter((run) => run.length).flatMap((run) => [
    shape("polygon", { class: "area", points: [run[0][0], y(0), run, run.at(-1)[0], y(0)] }),
    shape("polyline", { class: "curve", points: run }),
  ]);
}

// The charts span only what is known, so they are full from the first answer on.
const span_s = () => Math.max(1, history.at(-1).taken_s - history[0].taken_s);
const ago = (time_s) => `${Math.round(time_s)} s ago`;
const timeScale = (left, right) => (taken_s) =>
  right - ((right - left) * (history.at(-1).taken_s - taken_s)) / span_s();

const label = (x, y, anchor, text, kind = "") => shape("text", { class: kind, x, y, "text-anchor": anchor }, text);

function showFreshness(now) {
  const chart = byId("freshness");
  const [left, right, bottom] = [36, chart.clientWidth, chart.clientHeight - 18];
  const top_s = Math.max(1.25 * PROMISE_S, ...history.map((each) => 1.1 * each.lag_s));
  const x = timeScale(left, right);
  const y = (lag_s) => bottom * (1 - lag_s / top_s);
  const level = (kind, lag_s) => shape("line", { class: kind, x1: left, x2: right, y1: y(lag_s), y2: y(lag_s) });
  const step_s = top_s < 3 ? 0.5 : Math.ceil(top_s / 5);
  const ticks = Array.from({ length: Math.ceil(top_s / step_s) }, (_, index) => index * step_s);
  const outages = history.slice(1).flatMap((each, before) => {
    const [from, to] = [x(history[before].taken_s), x(each.taken_s)];
    return each.lag_s == null ? [shape("rect", { class: "outage", x: from, width: to - from, height: bottom })] : [];
  });
  chart.replaceChildren(
    ...ticks.flatMap((tick) => [level("grid", tick), label(left - 6, y(tick) + 4, "end", `${tick} s`)]),
    ...outages,
    ...curve((each) => each.lag_s, x, y),
    level("limit", PROMISE_S),
    label(left + 4, y(PROMISE_S) - 6, "start", "above 2 s, answers are marked stale", "limit"),
    label(left, bottom + 16, "start", ago(span_s())),
    label(right, bottom + 16, "end", "now"),
  );
  byId("lag").textContent = now.lag_s == null ? "unknown" : seconds(now.lag_s);
  byId("lag").className = now.lag_s != null && now.lag_s <= PROMISE_S ? "fresh" : "failing";
}

function showTiles(now) {
  for (const [id, { of, format }] of Object.entries(TILES)) {
    const chart = byId(id).querySelector("svg");
    const top = Math.max(...history.map((each) => of(each) ?? 0)) || 1;
    const y = (value) => chart.clientHeight * (1 - value / top);
    chart.replaceChildren(...curve(of, timeScale(0, chart.clientWidth), y));
    byId(id).querySelector("strong").textContent = format(of(now));
  }
}

// A window's phases in their order, except that the rest before it comes last.
const phasesOf = ({ window }) => Object.entries(window.phases).toSorted(([a], [b]) => (a === "rest") - (b === "rest"));
const phaseClass = (name) => `phase ${name.split(" ")[0]} ${name.match(/[02468]$/) ? "even" : ""}`;
const phaseName = (name) => element("span", { className: phaseClass(name) }, PHASE_LABELS[name] ?? name);
const isSame = (a, b) => a?.node === b?.node && a?.window.ended_s === b?.window.ended_s;

function choose(timed) {
  chosenWindow = isSame(timed, chosenWindow) ? null : timed;
  show();
}

function showWindows(now) {
  const chart = byId("windows");
  const [left, right, bottom] = [36, chart.clientWidth, chart.clientHeight];
  const drawn = history.filter((each) => each.longest_window);
  const longest = drawn.map((each) => each.longest_window).toSorted((a, b) => b.window.wall_s - a.window.wall_s)[0];
  const shown = chosenWindow ?? longest;
  const top_s = Math.max(0.02, 1.05 * (longest?.window.wall_s ?? 0));
  const x = timeScale(left, right);
  const y = (time_s) => bottom * (1 - time_s / top_s);
  const width = Math.min(WIDEST_BAR, (0.8 * (right - left)) / span_s());
  const step_s = Number((top_s / 3).toPrecision(1));
  const ticks = Array.from({ length: Math.ceil(top_s / step_s) }, (_, index) => Number((index * step_s).toPrecision(2)));
  const bar = ({ taken_s, longest_window: timed }) => {
    const group = shape("g", { class: isSame(timed, shown) ? "chosen" : "" });
    let end_s = 0;
    group.append(...phasesOf(timed).map(([name, { wall_s }]) => shape("rect", {
      class: phaseClass(name), x: Math.max(left, x(taken_s) - width), width, y: y(end_s += wall_s), height: bottom - y(wall_s),
    })));
    group.onclick = () => choose(timed);
    return group;
  };
  chart.replaceChildren(
    ...ticks.flatMap((tick) => [
      shape("line", { class: "grid", x1: left, x2: right, y1: y(tick), y2: y(tick) }),
      label(left - 6, y(tick) + 4, "end", `${tick} s`),
    ]),
    ...drawn.map(bar),
  );
  const links = now.slow_windows.map((timed) => element("button", { className: "link", onclick: () => choose(timed) },
    `${timeOfDay(timed.window.ended_s)}, ${seconds(timed.window.wall_s)}`));
  byId("slow").replaceChildren(links.length ? "Unusually slow:" : "No step has been unusually slow.", ...links);
  if (shown) showPhases(shown);
}

function showPhases(timed) {
  const { node, cores, window } = timed;
  const cell = (time_s) => meter(time_s / window.wall_s, milliseconds(time_s));
  byId("window-title").textContent = chosenWindow ? "Chosen step" : "Slowest step";
  byId("window-note").textContent = `${seconds(window.wall_s)} on ${node}, at ${timeOfDay(window.ended_s)}`;
  byId("phases").replaceChildren(
    headings(["ms"], ["took", "ran", "CPU wait", "held up"]),
    ...phasesOf(timed).map(([name, times]) => row(
      phaseName(name), ...[times.wall_s, times.cpu_s / cores, times.core_wait_s / cores, times.peer_wait_s].map(cell))),
  );
  const means = cores > 1 ? `Running and waiting for CPU are per core, of ${cores}. ` : "";
  byId("phases-note").textContent = `Held up means waiting for other workers. ${means}Lost to other virtual machines: ${milliseconds(window.stolen_s)} ms.`;
}

function workerState(worker) {
  const stuck = worker.phase_s > STUCK_S ? ` ${PHASE_LABELS[worker.phase] ?? worker.phase} for ${Math.round(worker.phase_s)} s` : "";
  return element("span", { className: "quiet" }, badge(worker.state), stuck);
}

function placeOf(worker, replica) {
  return replica.workers.length === 1 ? `${replica.number}` : `${replica.number}/${worker.partition}`;
}

function showWorkers(now) {
  const workers = now.replicas.flatMap((replica) =>
    replica.workers.map((worker) => ({ ...worker, replica, assignment: placeOf(worker, replica) })));
  const areWhole = now.replicas.every((replica) => replica.workers.length === 1);
  const columns = MEASURES.map((measure) => {
    const full = Math.max(measure.full, ...workers.map((worker) => measure.of(worker) ?? 0));
    const share = (worker) => (measure.of(worker) ?? 0) / full;
    return { ...measure, share, text: (worker) => measure.format(measure.of(worker)) };
  });
  const areMany = workers.length > MOST_ROWS;
  const chosen = columns[byId("measure").selectedIndex];
  const urgency = (worker) => chosen.share(worker) + { fresh: 0, stale: 2, starting: 4, withheld: 6, silent: 6 }[worker.state];
  const listed = areMany ? workers.toSorted((a, b) => urgency(b) - urgency(a)).slice(0, EXTREME_ROWS) : workers;
  byId("workers").replaceChildren(
    headings([areWhole ? "copy" : "partition", "node", "cores", "state"], columns.map((column) => column.name)),
    ...listed.map((worker) => row(
      worker.replica.state === "serving" ? worker.assignment : `${worker.assignment} (${worker.replica.state})`,
      worker.node ?? "–",
      count(worker.cores),
      workerState(worker),
      ...columns.map((column) => meter(column.share(worker), column.text(worker))))),
  );
  byId("maps").replaceChildren(...(areMany ? now.replicas : []).flatMap((replica) =>
    map(replica, workers.filter((worker) => worker.replica === replica), chosen)));
  byId("measure-choice").hidden = !areMany;
  const fresh = workers.filter((worker) => worker.state === "fresh").length;
  byId("workers-note").textContent = `${whole(fresh)} of ${whole(workers.length)}${areWhole ? " whole copies" : ""} fresh, ${now.spares.length} spare${relaysNote(now.relays)}`;
}

function relaysNote({ answering, silent }) {
  const listed = answering + silent.length;
  return listed ? ` · ${answering} of ${listed} relays answer` : "";
}

function map(replica, workers, column) {
  const sorted = workers.filter((worker) => column.of(worker) != null).sort((a, b) => column.of(a) - column.of(b));
  const split = sorted.length
    ? `: ${column.name} from ${column.text(sorted[0])} to ${column.text(sorted.at(-1))}, median ${column.text(sorted[sorted.length >> 1])}`
    : "";
  const cells = workers.map((worker) => element("i", {
    className: worker.state,
    share: column.share(worker),
    title: `${worker.assignment} ${worker.node ?? ""}: ${worker.state}, ${column.name} ${column.text(worker)}`,
  }));
  return [
    element("div", { className: "quiet" }, `Replica ${replica.number}, ${replica.state}${split}`),
    element("div", { className: "map" }, ...cells),
  ];
}

function showHubs(now) {
  const link = ({ id, type }) =>
    element("button", { className: "link", onclick: () => lookUp(id, type) }, type ? `${type} ${id}` : id);
  const rows = now.largest_hubs.map((hub) =>
    row(link(hub), meter(hub.degree / now.largest_hubs[0].degree, whole(hub.degree))));
  byId("hubs").replaceChildren(...(rows.length ? [headings(["id"], ["edges"]), ...rows] : []));
  byId("hub-count").textContent = now.hubs ? "" : "none has many yet";
}

function duties({ leads }) {
  const streams = leads.filter((name) => name !== "sequencer").length;
  const each = [leads.includes("sequencer") && "orders the writes", streams && `leads ${streams} of the log's streams`];
  return each.filter(Boolean).join(", ");
}

function showLog(now) {
  byId("log").replaceChildren(...now.log_nodes.map((node) => row(
    node.name,
    badge(node.is_current ? "current" : "behind"),
    element("span", { className: "quiet" }, duties(node)))));
  byId("log-size").textContent = now.log_nodes.length ? `${bytes(now.log_bytes)} on each node` : "no node answers";
}

function showTypes({ model }) {
  if (!model?.vertex_types.length) return;
  const fill = (id, head, rows) => {
    byId(id).hidden = false;
    byId(id).querySelector("table").replaceChildren(head, ...rows);
  };
  const width = (numbers) => String(numbers || "none");
  fill("vertex-types", headings(["type", "features", "embedding width"], []), model.vertex_types.map((type) =>
    row(type.name, width(type.feature_width), width(type.embedding_width))));
  fill("edge-types", headings(["type", "attributes"], []), model.edge_types.map((type) =>
    row(type.kind.join(" ") + (type.is_undirected ? " (both ways)" : ""), width(type.attribute_width))));
  const readable = model.vertex_types.filter((type) => type.embedding_width).map((type) => type.name);
  const choice = byId("type");
  if (String([...choice.options].map((option) => option.value)) === String(readable)) return;
  choice.replaceChildren(...readable.map((name) => new Option(name, name)));
  choice.hidden = false;
}

function showHealth(state, problems) {
  Object.assign(byId("health"), { className: `badge ${state}`, textContent: state });
  byId("problems").replaceChildren(...problems.map((problem) => element("li", {}, problem)));
  document.body.classList.toggle("unreachable", state === "unreachable");
}

function show() {
  const now = history.at(-1);
  if (!now) return;
  const serving = now.replicas.find((replica) => replica.state === "serving");
  const model = serving ? ` · ${serving.model_description} (${serving.model})` : "";
  const candidates = now.models.filter((each) => !each.is_default).map((each) => ` · candidate ${each.name}: ${each.description} (${each.model}), ${each.state}`);
  byId("summary").textContent = `writes saved up to position ${whole(now.position)}${model}${candidates.join("")}`;
  const costs = now.costliest_writes.map((each) => `${each.writes}: ${Math.round(100 * each.share)}% of the windows' time`);
  byId("costs").textContent = costs.join(" · ");
  for (const part of [showFreshness, showTiles, showWindows, showWorkers, showHubs, showLog, showTypes]) part(now);
}

async function get(path) {
  // Relative to the page, but without any password that its address has.
  const url = new URL(path, location.origin + location.pathname);
  const response = await fetch(url, { signal: AbortSignal.timeout(PATIENCE_MS) });
  const body = await response.json();
  if (!response.ok) throw new Error(body.message);
  return body;
}

async function lookUp(id, type) {
  byId("id").value = id;
  if (type) byId("type").value = type;
  const ofType = type ? `&type=${encodeURIComponent(type)}` : "";
  let [text, values] = ["", []];
  try {
    const vertex = await get(`v1/vertices/${encodeURIComponent(id)}?timeout=3${ofType}`);
    text = `${type || "Vertex"} ${vertex.id} at position ${whole(vertex.position)}, ${vertex.stale ? "stale" : "fresh"}`;
    values = vertex.embedding;
  } catch (error) {
    text = `Not read: ${error.message}`;
  }
  const largest = Math.max(...values.map(Math.abs)) || 1;
  byId("vertex").textContent = text;
  byId("embedding").replaceChildren(...values.map((value) => element(
    "span", { className: value < 0 ? "negative" : "", share: Math.abs(value) / largest }, value.toFixed(4))));
}

// Returns how long to wait before asking again.
async function refresh() {
  let now;
  try {
    now = await get("v1/status");
  } catch (error) {
    showHealth("unreachable", [`The gateway does not answer (${error.message}). What follows is old.`]);
    return REPEAT_MS;
  }
  const short = now.short.map((each) => `short of ${each.resource}: ${each.evidence}`);
  showHealth(now.problems.length ? "degraded" : "healthy", [...now.problems, ...short]);
  if (now.taken_s === history.at(-1)?.taken_s) return REPEAT_MS;
  const isRecent = (each) => each.taken_s < now.taken_s && each.taken_s >= now.taken_s - HISTORY_S;
  history = [...history.filter(isRecent).map((each) => ({ ...each, replicas: [] })), now];
  show();
  return PAUSE_MS;
}

byId("legend").append(...["route", "apply", "layer 1", "layer 2", "publish", "other", "rest"].map(phaseName));
byId("measure").append(...MEASURES.map((measure) => new Option(measure.name)));
byId("measure").addEventListener("change", show);
addEventListener("resize", show);
byId("look-up").addEventListener("submit", (event) => {
  event.preventDefault();
  lookUp(byId("id").value.trim(), byId("type").value);
});
for (;;) {
  const wait_ms = await refresh();
  await new Promise((resolve) => setTimeout(resolve, wait_ms));
}
