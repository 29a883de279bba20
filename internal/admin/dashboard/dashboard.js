// Draws what api/status, api/history and api/top say, once a second.

const refreshMs = 1000;
const patienceMs = 5000;
const shortestSpanSeconds = 60;
const manyFrontends = 12;

const byId = (id) => document.getElementById(id);
const colour = (name) => getComputedStyle(document.body).getPropertyValue("--" + name);

// Children that are strings become text, never markup: names come from the cluster.
function element(tag, { state, ...properties }, ...children) {
  const e = Object.assign(document.createElement(tag), properties);
  if (state) e.dataset.state = state;
  e.append(...children);
  return e;
}

function scaled(n, step, units) {
  let i = 0;
  for (; n >= 999.5 && i < units.length - 1; i++) n /= step;
  return +n.toPrecision(3) + units[i];
}
const size = (n) => scaled(n, 1024, [" B", " KiB", " MiB", " GiB", " TiB", " PiB"]);
const speed = (n) => scaled(n, 1000, [" B/s", " kB/s", " MB/s", " GB/s", " TB/s"]);
const rate = (n) => scaled(Math.round(n), 1000, ["/s", "k/s", "M/s"]);
const delay = (seconds) => scaled(seconds * 1000, 1000, [" ms", " s"]);
const percent = (share) => Math.round(share * 100) + "%";

function figure(title, value, detail, share) {
  const card = element("div", { className: "card" },
    element("h2", {}, title), element("b", {}, value), element("small", {}, detail));
  if (share !== undefined) {
    const fill = element("div", {});
    fill.style.width = percent(share);
    card.append(element("div", { className: "bar" }, fill));
  }
  return card;
}

function spaceFigure(title, space, describe = (s) => `${size(s.used)} of ${size(s.capacity)}`) {
  if (!space) return figure(title, "?", "unknown");
  const share = space.used / space.capacity;
  return figure(title, percent(share), describe(space), share);
}

function enclosureMargin(s) {
  if (s.can_lose_enclosure === null) return "";
  return s.can_lose_enclosure ? ", or any 1 enclosure" : ", but no enclosure";
}

function figures(s) {
  const cards = [
    figure("Can lose", String(s.can_lose ?? "?"), (s.can_lose === 1 ? "drive" : "drives") + enclosureMargin(s)),
    spaceFigure("Data", s.data),
    spaceFigure("Metadata", s.metadata, (m) => `room for ${scaled(m.capacity - m.used, 1000, ["", "k", "M", "G", "T"])} files`),
    spaceFigure("Write buffer", s.buffer),
  ];
  if (s.rebuild) {
    const left = s.rebuild.seconds_left ? `, about ${Math.ceil(s.rebuild.seconds_left)} s` : "";
    cards.push(figure("Rebuild", percent(s.rebuild.done), `${size(s.rebuild.bytes_left)} left${left}`, s.rebuild.done));
  }
  return cards;
}

const problem = (p) => element("li", { className: "card", state: p.severity },
  element("code", {}, p.code), p.message, element("small", {}, p.next));

function frontend(f) {
  const t = f.traffic;
  const detail = f.state === "serving" ? `${speed(t.read_bytes + t.written_bytes)} · ${rate(t.operations)}` : f.state;
  return element("div", { className: "node", title: `${f.name} (${f.release}): ${detail}` },
    element("i", { className: "dot", state: f.state }), element("b", {}, f.name), element("small", {}, detail));
}

// bays has an element for every slot up to the last, so that a drive is drawn where it sits.
const bays = (drives) => Array.from({ length: Math.max(-1, ...drives.map((d) => d.slot)) + 1 }, (_, slot) => {
  const d = drives.find((drive) => drive.slot === slot);
  if (!d) return element("i", { className: "drive", state: "removed", title: "no drive" });
  return element("i", { className: "drive", state: d.state, title: [`${d.name}: ${d.state}`, d.path, d.error].filter(Boolean).join("\n") });
});

const enclosure = (e) => element("div", { className: "node" }, element("b", {}, e.name),
  ...e.paths.map((p) => element("i", { className: "dot", state: p.state, title: `server ${p.addr}: ${p.state}` })),
  ...bays(e.drives));

const busiestLists = [
  { title: "Clients", field: "clients" },
  { title: "Users", field: "users" },
  { title: "Access keys", field: "keys" },
  { title: "Projects", field: "projects" },
];

// A request weighs as much as this many bytes, as it does when the rows are ranked.
const operationCost = 65536;
const weight = (load) => load.operations * operationCost + load.read_bytes + load.written_bytes;

function busyRow(row, total) {
  const share = element("div", {});
  share.style.width = percent(weight(row) / weight(total));
  const name = element("td", { title: row.name }, row.label || row.name, element("div", { className: "bar" }, share));
  const cells = [speed(row.read_bytes), speed(row.written_bytes), rate(row.operations), delay(row.mean_seconds), delay(row.slowest_seconds), row.held < 0.05 ? "-" : row.held.toFixed(1)];
  return element("tr", {}, name, ...cells.map((text) => element("td", {}, text)));
}

function busiestCard({ title, field }, report) {
  const heading = element("tr", {}, ...["", "read", "write", "operations", "mean", "slowest", "held"].map((text) => element("th", {}, text)));
  const lacking = report.missing.length ? `, without ${report.missing.length} of the front-ends` : "";
  return element("div", { className: "card" },
    element("h2", {}, title, element("small", {}, `busiest in the last ${report.window_seconds} s${lacking}`)),
    element("table", {}, heading, ...report[field].map((row) => busyRow(row, report.total))));
}

// backlogCard draws rows of a name, a backlog and more cells. It marks the nodes that hold the others up.
function backlogCard(title, note, headings, rows, report) {
  const longest = Math.max(1, ...rows.map((row) => row[1]));
  const line = ([name, backlog, ...cells]) => {
    const share = element("div", {});
    share.style.width = percent(backlog / longest);
    const state = report.holding_up.includes(name) ? "degraded" : undefined;
    return element("tr", { state }, element("td", { title: name }, name, element("div", { className: "bar" }, share)),
      ...[backlog.toFixed(1), ...cells].map((text) => element("td", { title: text }, text)));
  };
  const slow = rows.map((row) => row[0]).filter((name) => report.holding_up.includes(name));
  const remark = slow.length ? element("small", { state: "degraded" }, `holding the others up: ${slow.join(", ")}`) : element("small", {}, note);
  return element("div", { className: "card" }, element("h2", {}, title, remark),
    element("table", {}, element("tr", {}, ...["", ...headings].map((text) => element("th", {}, text))), ...rows.map(line)));
}

const backlogCards = (report) => [
  backlogCard("Requests wait for", `on average, in the last ${report.window_seconds} s`, ["waiting"],
    report.waits.map((w) => [w.phrase, w.waiting]), report),
  backlogCard("Last to answer", "transfers that waited only for it", ["backlog", "late by"],
    report.enclosures.map((e) => [e.name, e.waiting, delay(e.mean_seconds)]), report),
  backlogCard("Longest queues", "requests in progress", ["backlog", "mean"],
    report.by_frontend.map((f) => [f.name, f.in_progress, delay(f.mean_seconds)]), report),
];

// showBusiest leaves out the lists that are empty, and all of them if there is no report.
function showBusiest(report) {
  const lists = report ? busiestLists.filter((list) => report[list.field].length) : [];
  byId("busiest").replaceChildren(...lists.map((list) => busiestCard(list, report)));
  byId("backlogs").replaceChildren(...(report ? backlogCards(report) : []));
}

function showVerdict(verdict, summary) {
  byId("verdict").textContent = byId("verdict").dataset.state = verdict;
  byId("summary").textContent = summary;
  document.title = `Shoal: ${verdict}`;
}

function showStatus(s) {
  showVerdict(s.verdict, s.summary);
  byId("source").textContent = [...s.releases.map((r) => r.version), `epoch ${s.epoch}`, new Date(s.time).toLocaleTimeString()].join(" · ");
  byId("problems").replaceChildren(...s.problems.map(problem));
  byId("figures").replaceChildren(...figures(s));
  byId("frontends").replaceChildren(...s.frontends.map(frontend));
  byId("frontends").classList.toggle("many", s.frontends.length > manyFrontends);
  byId("enclosures").replaceChildren(...s.enclosures.map(enclosure));
}

// chart adds a chart to the page, and returns the function that gives it samples.
// Its heading shows the values under the pointer, or else the latest.
function chart(title, format, leastTop, lines) {
  const readouts = lines.map((line) => {
    const readout = element("span", {});
    readout.style.color = colour(line.colour);
    return readout;
  });
  const area = element("div", {});
  byId("charts").append(element("div", { className: "card" }, element("h2", {}, title, element("div", {}, ...readouts)), area));

  const read = (plot) => lines.forEach((line, i) => {
    const value = plot.data[i + 1]?.at(plot.cursor.idx ?? -1);
    readouts[i].textContent = value == null ? "" : `${line.label ?? ""} ${format(value)}`;
  });
  const axis = { stroke: colour("faint"), grid: { stroke: colour("line"), width: 1 }, ticks: { show: false }, font: "11px Inter, system-ui" };
  const clock = (t) => new Date(t * 1000).toLocaleTimeString([], { hourCycle: "h23" });
  const dimensions = () => ({ width: area.clientWidth, height: 170 });
  const plot = new uPlot({
    ...dimensions(),
    legend: { show: false },
    cursor: { y: false, drag: { x: false }, sync: { key: "time" } },
    scales: {
      x: { range: (_, first, last) => [Math.min(first, last - shortestSpanSeconds), last] },
      y: { range: (_, __, top) => [0, Math.max(top * 1.05, leastTop)] },
    },
    axes: [
      { ...axis, size: 24, space: 90, values: (_, ticks) => ticks.map(clock) },
      { ...axis, size: 68, values: (_, ticks) => ticks.map(format) },
    ],
    series: [{}, ...lines.map((line) => ({ stroke: colour(line.colour), fill: colour(line.colour) + "22", width: 1.5, points: { show: false } }))],
    hooks: { setCursor: [read], setData: [read] },
  }, [], area);
  new ResizeObserver(() => plot.setSize(dimensions())).observe(area);
  return (samples) => plot.setData([samples.map((s) => s.time), ...lines.map((line) => samples.map((s) => s[line.field] ?? null))]);
}

const charts = [
  chart("Throughput", speed, 1e6, [
    { label: "read", field: "read_bytes", colour: "blue" }, { label: "write", field: "written_bytes", colour: "orange" }]),
  chart("Operations", rate, 10, [{ field: "operations", colour: "blue" }]),
  chart("Latency, 99th percentile", delay, 0.01, [{ field: "p99_seconds", colour: "violet" }]),
  chart("Write buffer", percent, 1, [{ field: "buffer_fill", colour: "orange" }]),
];

async function get(path) {
  // A relative address would inherit a credential from the page's, which fetch refuses.
  const reply = await fetch(new URL(path, location.origin + location.pathname), { signal: AbortSignal.timeout(patienceMs) });
  if (!reply.ok) throw new Error(await reply.text());
  return reply.json();
}

async function refresh() {
  try {
    // A front-end that is out of service has no report of who is busy, but still has a status.
    const [status, samples, busiest] = await Promise.all([get("api/status"), get("api/history"), get("api/top").catch(() => null)]);
    showStatus(status);
    showBusiest(busiest);
    charts.forEach((show) => show(samples));
    document.querySelector("main").classList.remove("stale");
  } catch (error) {
    showVerdict("unknown", `This front-end does not answer (${error.message.trim()}). Try another, or run shoal status.`);
    document.querySelector("main").classList.add("stale");
  }
  setTimeout(refresh, refreshMs);
}
refresh();
