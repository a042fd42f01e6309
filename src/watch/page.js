// What the user has chosen, and the two loops that keep the page up to date.
const SPANS = new Map([[1e6, "1 s"], [10e6, "10 s"], [30e6, "30 s"], [120e6, "2 min"], [600e6, "10 min"]]);
const SHORTEST_SPAN = 10e3;
const REFRESH_MS = 1000;

// The address keeps the vehicle and the plots, so that it can be reloaded or sent to a colleague.
const given = new URLSearchParams(location.hash.slice(1));
const view = {
  item: given.has("vehicle") ? Number(given.get("vehicle")) - 1 : null,
  plot: given.has("plot") ? given.getAll("plot").filter(Boolean) : null,
  span: 30e6,
  end: null,  // null follows the run
  changes: 0,
};
let rolls = [];  // the last few, the oldest first
let stretch = null;
let wake = () => {};

function change(choices) {
  Object.assign(view, choices, { changes: view.changes + 1 });
  const plotted = view.plot?.length === 0 ? [""] : view.plot ?? [];
  history.replaceState(null, "", `#${new URLSearchParams([["vehicle", view.item + 1], ...plotted.map(name => ["plot", name])])}`);
  showChoices();
  wake();
}

const follow = () => change({ end: null, span: SPANS.has(view.span) ? view.span : 30e6 });
const plots = new Plots(byId("plots"), range => (range ? change({ span: Math.max(range[1] - range[0], SHORTEST_SPAN), end: range[1] }) : follow()), 70);
const chosenLine = () => rolls.at(-1)?.vehicles.find(line => line.item === view.item);
const showFleet = () => showOverview(rolls.at(-1), rolls[0], view.item, item => change({ item }));

function showChoices() {
  if (rolls.length) showFleet();
  byId("span").value = SPANS.has(view.span) ? view.span : "";
  byId("follow").ariaPressed = view.end === null;
  byId("picked").replaceChildren(...(view.plot ?? []).map(name => element("button",
    { type: "button", title: "Remove", onclick: () => change({ plot: view.plot.filter(other => other !== name) }) }, `${name} ×`)));
}

async function refreshRoll() {
  try {
    rolls = [...rolls.slice(-4), await get("roll")];
    byId("stale").hidden = true;
    const worst = CONDITIONS.map(condition => rolls.at(-1).vehicles.find(line => line.condition === condition && line.state !== "waiting")).find(Boolean);
    if (!chosenLine()) change({ item: (worst ?? rolls.at(-1).vehicles[0]).item });
    showFleet();
    wake();
  } catch (error) {
    document.title = "out of date: Kestrel";
    const cause = error.name === "Error" ? error.message : "kestrel watch does not answer";
    Object.assign(byId("stale"), { hidden: false, textContent: `This page is out of date: ${cause}.` });
  }
  document.querySelector("main").classList.toggle("stale", !byId("stale").hidden);
  setTimeout(refreshRoll, REFRESH_MS);
}

async function offerChoices() {
  const { charts, singles } = await ask(view.item, { ask: "quantities", find: byId("pick").value });
  byId("choices").replaceChildren(...[...charts, ...singles].map(value => element("option", { value })));
  if (!byId("pick").value) byId("pick").placeholder = singles.length ? byId("pick").ariaLabel : "It has no signals and no plant";
  return singles;
}

async function refreshPlots(line, standing, wanted) {
  if (!view.plot) return change({ plot: (await offerChoices()).slice(0, 1) });
  const last = standing.end + (underWay(line) ? 0 : 1);
  const to = Math.min(Math.max(Math.round(view.end ?? last), Math.round(view.span)), last);
  const from = Math.max(0, to - view.span);
  const step = stepFor(to - from);
  const key = JSON.stringify([line.item, standing.run, step, view.plot]);
  if (stretch?.key !== key) stretch = Object.assign(new Stretch(line.item, step, view.plot), { key });
  await stretch.cover(from, to, wanted);
  if (!wanted()) return;
  const marks = [...stretch.marks, ...standing.failures].filter(mark => mark.t <= to && (mark.until ?? mark.t) >= from);
  plots.show(stretch.curves, step, marks, [from, Math.max(to, 1)]);
  showEvents(marks, time => change({ span: 1e6, end: time + 0.5e6 }));
  if (!byId("scrub").matches(":active")) Object.assign(byId("scrub"), { max: last, value: to });
}

// Of a vehicle that has ended. They take a while to find, so they are asked for once.
let members = {};
async function lastMembers({ item }, { run, end }) {
  const key = JSON.stringify([item, run, end]);
  if (members.key !== key) members = { ...await ask(item, { ask: "members" }), key };
  return members;
}

function clearPlots() {
  plots.show([], 0, []);
  byId("events").replaceChildren();
}

// After each roll or change. A tab that nobody sees has only the roll called, for its title.
async function keepRefreshingVehicle() {
  for (let shown = null; ;) {
    const [line, { changes }] = [chosenLine(), view];
    const wanted = () => changes === view.changes;
    if (line && !document.hidden) {
      let standing = null;
      if (shown !== line.item) clearPlots(), showVehicle(line, null);
      shown = line.item;
      try {
        standing = await ask(line.item, { ask: "standing", live: underWay(line) && (line.state === "held" || line.silence_s < 2) });
        if (!underWay(line)) standing.members = await lastMembers(line, standing);
        showVehicle(line, standing);
        await refreshPlots(line, standing, wanted);
        byId("unread").hidden = true;
      } catch (error) {
        showVehicle(line, standing);
        clearPlots();
        Object.assign(byId("unread"), { hidden: false, textContent: `No plots: ${error.message}` });
      }
    }
    if (wanted()) await new Promise(resolve => (wake = resolve));
  }
}

function pick(event) {
  event.preventDefault();
  const name = byId("pick").value;
  byId("pick").value = "";
  if (name) change({ plot: [...new Set([...(view.plot ?? []), name])] });
}

byId("span").append(element("option", { value: "", hidden: true }, "zoomed"), ...[...SPANS].map(([value, name]) => element("option", { value }, name)));
byId("span").onchange = event => change({ span: Number(event.target.value) });
byId("scrub").onchange = event => change({ end: Number(event.target.value) });
byId("follow").onclick = follow;
byId("picker").onsubmit = byId("pick").onchange = pick;
byId("pick").oninput = byId("pick").onfocus = () => offerChoices().catch(() => {});  // the plots say why
byId("plots-legend").append(...markLegend(), "Drag to zoom, double-click to follow the run again, point to read values.");
showChoices();
refreshRoll();
keepRefreshingVehicle();
