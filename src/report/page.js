const runs = JSON.parse(byId("data").textContent);
const timeline = new TimeChart(byId("timeline"));
const frameChart = new TimeChart(byId("frames"));

const count = number => number.toLocaleString("en");
const capital = name => name[0].toUpperCase() + words(name).slice(1);
const slowestRemoval = ({ max_removal_us: time }) => (time ? ms(time) : "none while faulty");
const row = (tag, cells) => element("tr", {}, ...cells.map(cell => (cell instanceof Node ? cell : element(tag, {}, cell))));
const bar = parts => element("div", { className: "bar" }, ...parts.map(([share, colour, title = ""]) =>
  element("div", { style: `flex:none;width:${100 * share}%;background:${colour}`, title })));

function showBadge(id, summaries) {
  const rulings = summaries.flatMap(summary => Object.values(summary.promises).map(promise => promise.verdict));
  const [className, textContent] =
    rulings.includes("broken") ? ["broken", "A promise was broken"]
    : summaries.some(summary => summary.not_judged.length) ? ["", "Not all of it was judged"]
    : rulings.every(ruling => ruling === "held") ? ["held", "All promises held"]
    : rulings.includes("held") ? ["held", "What it claims held"]
    : ["", "It makes none of these promises"];
  Object.assign(byId(id), { className: `badge ${className}`, textContent });
}

function showPromises({ promises }) {
  const entries = Object.entries(promises);
  byId("promises").replaceChildren(...entries.map(([name, { verdict, breaches }]) =>
    element("div", { className: `card ${verdict}` }, element("p", {}, capital(name)),
      element("b", {}, verdict), breaches ? element("p", { className: "quiet" }, `${count(breaches)} seen`) : "")));
  byId("breaches").replaceChildren(...entries.filter(([, promise]) => promise.breaches).map(([name, { verdict, first: [first] }]) =>
    element("div", { className: `card ${verdict}` }, element("b", {}, `${capital(name)}, first at ${instant(first.t)}: `),
      first.what, element("p", {}, element("code", {}, first.event)))));
}

function showFigures(summary) {
  const figures = {
    submitted: count(summary.submitted), accepted: count(summary.accepted),
    "refused / unknown": `${count(summary.refused)} / ${count(summary.unknown)}`,
    "late: all / correct": `${count(summary.late)} / ${count(summary.late_between_correct)}`,
    omissions: count(summary.omissions), "slowest removal": slowestRemoval(summary),
    "within the bound": percent(Math.floor(1000 * summary.share_within_bound) / 1000),
  };
  byId("figures").replaceChildren(...Object.entries(figures).map(([name, value]) => element("div", {}, element("b", {}, value), name)));
}

function showLatency(summary) {
  const classes = Object.entries(summary.latency_us).filter(([, latency]) => latency.messages);
  byId("latency").replaceChildren(
    row("th", ["class", "median", "99%", "worst", "in bound", "deadline", "share of it"]),
    ...classes.map(([name, { p50, p99, max, deadline }]) => {
      const [low, high, top] = max > deadline ? ["#a01c2f", COLOUR.bad, "#f0a9b2"] : ["#2f62ad", "#6d9be0", "#b4cdf0"];
      const gauge = bar([[p50 / deadline, low, "median"], [(p99 - p50) / deadline, high, "99%"], [(max - p99) / deadline, top, "worst"]]);
      return row("td", [name, ms(p50), ms(p99), element("td", { className: max > deadline ? "broken" : "" }, ms(max)),
        ms(summary.max_latency_within_bound_us[name]), `${deadline / 1000} ms`, element("td", { className: "gauge" }, gauge)]);
    }));
}

function showLoad({ bus_load: totals, load_by_purpose: shares }) {
  byId("load").replaceChildren(...["a", "b"].flatMap(bus => [
    element("div", {}, `Bus ${bus}: ${percent(totals[bus])}`),
    bar(USE_NAMES.map(use => [shares[bus][use], USES[use], `${words(use)} ${percent(shares[bus][use])}`]))]));
  byId("load-legend").replaceChildren(...USE_NAMES.filter(use => shares.a[use] + shares.b[use] > 0).map(use =>
    legendItem(USES[use], `${words(use)} ${percent(shares.a[use])}`)), "(figures for bus a)");
}

function showDetail(run) {
  const { detail } = run;
  const { moments } = detail;
  const choose = index => {
    byId("moment").selectedIndex = index;
    showMoment(frameChart, detail, moments[index]);
  };
  showTimeline(timeline, run);
  byId("frames").parentElement.hidden = !moments.length;
  timeline.onClick = null;
  if (!moments.length) return;
  byId("moment").replaceChildren(...moments.map(({ title, at }) => element("option", {}, `${title}, at ${instant(at)}`)));
  byId("moment").onchange = event => choose(event.target.selectedIndex);
  timeline.onClick = time => {
    const distances = moments.map(moment => Math.abs(moment.at - time));
    choose(distances.indexOf(Math.min(...distances)));
    byId("frames").scrollIntoView({ block: "nearest", behavior: "smooth" });
  };
  choose(0);
}

function showRun(run) {
  const { summary, detail } = run;
  document.title = `${summary.vehicle}: Kestrel report`;
  byId("title").textContent = runs.length > 1 ? `${run.name}: ${summary.vehicle}` : summary.vehicle;
  byId("about").textContent = `Protocol ${summary.protocol}, seed ${summary.seed}, ${summary.simulated_s.toFixed(2)} s of bus time` +
    (summary.finished ? "" : ", killed before its end");
  byId("replay").textContent = summary.replay;
  showBadge("verdict", [summary]);
  for (const show of [showPromises, showFigures, showLatency, showLoad]) show(summary);
  byId("detail").hidden = !detail;
  byId("no-detail").hidden = Boolean(detail);
  if (detail) showDetail(run);
}

function showFleet() {
  const urgent = ({ latency_us: classes }) => Object.values(classes).reduce((one, other) => (other.deadline < one.deadline ? other : one));
  const rows = runs.map(({ name, summary }) => row("td", [
    name, summary.seed,
    element("td", { className: summary.violations ? "broken" : "held" },
      (summary.violations ? `broken (${count(summary.violations)})` : "held") + (summary.finished ? "" : " until it was killed")),
    count(summary.submitted), count(summary.refused), count(summary.late), ms(urgent(summary).max), slowestRemoval(summary),
    percent(summary.share_within_bound)]));
  const choose = index => {
    rows.forEach((one, other) => one.classList.toggle("chosen", other === index));
    showRun(runs[index]);
  };
  rows.forEach((one, index) => one.addEventListener("click", () => choose(index)));
  byId("fleet").hidden = false;
  byId("fleet-about").textContent = `${runs.length} vehicles. Choose one to see its run below.`;
  byId("vehicles").replaceChildren(row("th", ["vehicle", "seed", "promises", "submitted", "refused", "late", "worst urgent delivery",
    "slowest removal", "within the bound"]), ...rows);
  showBadge("fleet-verdict", runs.map(run => run.summary));
  choose(Math.max(0, runs.findIndex(run => run.summary.violations)));
}

byId("zoom-in").onclick = () => frameChart.zoom(1 / 2);
byId("zoom-out").onclick = () => frameChart.zoom(2);
if (runs.length > 1) showFleet(); else showRun(runs[0]);
