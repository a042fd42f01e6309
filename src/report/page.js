const data = JSON.parse(byId("data").textContent);
const { runs } = data;
const PROMISES = ["agreement", "order", "timeliness", "no_silent_failure", "durability", "membership", "recovery"];
const timeline = new TimeChart(byId("timeline"));
const frameChart = new TimeChart(byId("frames"));
const plots = new Plots(byId("plots"), range => timeline.setRange(range?.[0] ?? 0, range ? range[1] - range[0] : Infinity), TimeChart.LEFT);
timeline.onRange = range => plots.setRange(range);

const slowestRemoval = ({ max_removal_us: time }) => (time ? ms(time) : "none while faulty");
const upsets = summary => ({
  "restarts / exclusions / misled": [summary.group_restarts, summary.exclusions, summary.misled].map(count).join(" / ") });

// Green only if every promise was judged and held.
function ruling(summaries, gaps = []) {
  const rulings = summaries.flatMap(summary => Object.values(summary.promises).map(promise => promise.verdict));
  const judged = Math.min(...summaries.map(summary => summary.share_judged));
  if (rulings.includes("broken")) return ["broken", "A promise was broken"];
  if (summaries.some(summary => summary.program_failures.length)) return ["broken", "A program failed"];
  if (gaps.length) return ["", "Incomplete"];
  if (rulings.includes("not judged") || summaries.some(summary => summary.not_judged.length)) return ["", "Not all of it was judged"];
  if (!rulings.includes("held")) return ["", "It makes none of these promises"];
  if (rulings.includes("not claimed")) return ["held", "What it claims held"];
  return ["held", judged < 1 ? `All promises held, with ${share(judged)} of deadlines judged` : "All promises held"];
}

function showBadge(id, summaries, gaps) {
  const [className, textContent] = ruling(summaries, gaps);
  Object.assign(byId(id), { className: `badge ${className}`, textContent });
}

function showPromises({ promises }, note) {
  byId("promises").replaceChildren(...PROMISES.map(name =>
    element("div", { className: `card ${promises[name].verdict}` }, element("p", {}, capital(name)),
      element("b", {}, promises[name].verdict), element("p", { className: "quiet" }, note(name)))));
}

// The lines after the first are a traceback, or two states side by side.
function inLines(text) {
  const [first, ...rest] = text.split("\n");
  return rest.length ? [first, element("pre", {}, rest.join("\n"))] : [first];
}

function showBreaches({ promises, program_failures: failures }) {
  byId("breaches").replaceChildren(
    ...Object.entries(promises).filter(([, promise]) => promise.breaches).map(([name, { verdict, first: [first] }]) =>
      element("div", { className: `card ${verdict}` }, element("b", {}, `${capital(name)}, first at ${instant(first.t)}: `),
        first.what, element("p", {}, element("code", {}, first.event)),
        ...(first.known_issue ? [element("p", {}, `That is the ${first.known_issue.title}.`)] : []))),
    ...failures.slice(0, 5).map(failure => element("div", { className: "card broken" }, element("b", {}, "A program failed: "), ...inLines(failure.text))));
}

function showGaps({ not_judged: gaps, silent_streams: silent = [], dropped = [] }) {
  const remarks = [gaps.length && `Not judged: ${gaps.join("; ")}.`,
    dropped.length && `The verdict covers the whole run, but --keep has dropped ${
      dropped.reduce((sum, gap) => sum + gap.to_s - gap.from_s, 0).toFixed(3)} s of its frames, faults and signals.`,
    !data.capture && silent.length && `Never sent by their programs: ${silent.join(", ")}.`].filter(Boolean);
  byId("gaps").hidden = !remarks.length;
  byId("gaps").replaceChildren(...remarks.map(remark => element("p", {}, remark)));
}

const figuresOfRun = summary => ({
  submitted: count(summary.submitted), accepted: count(summary.accepted),
  "refused / unknown": `${count(summary.refused)} / ${count(summary.unknown)}`,
  "late: all / correct": `${count(summary.late)} / ${count(summary.late_between_correct)}`,
  "deadlines judged": share(summary.share_judged), "within the bound": share(summary.share_within_bound),
  omissions: count(summary.omissions), "slowest removal": slowestRemoval(summary), ...upsets(summary),
});

function showLatency(summary) {
  const classes = Object.entries(summary.latency_us).filter(([, latency]) => latency.messages);
  byId("latency").replaceChildren(
    row("th", ["class", "median", "99%", "worst", "in bound", "deadline", "share of it"]),
    ...classes.map(([name, { p50, p99, max, deadline }]) => {
      const within = summary.max_latency_within_bound_us[name];
      return row("td", [name, ms(p50), ms(p99), element("td", { className: max > deadline ? "broken" : "" }, ms(max)),
        within ? ms(within) : "none", `${deadline / 1000} ms`, deadlineGauge({ p50, p99, max, deadline })]);
    }));
}

function showLoad({ bus_load: totals, load_by_purpose: shares }) {
  byId("load").replaceChildren(...["a", "b"].flatMap(bus => [
    element("div", {}, `Bus ${bus}: ${percent(totals[bus])}`),
    bar(USE_NAMES.map(use => [shares[bus][use], USES[use], `${words(use)} ${percent(shares[bus][use])}`]))]));
  byId("load-legend").replaceChildren(...USE_NAMES.filter(use => shares.a[use] + shares.b[use] > 0).map(use =>
    legendItem(USES[use], `${words(use)} ${percent(shares.a[use])}`)), "(figures for bus a)");
}

function showPlots({ summary, detail }) {
  const { curves, step, left_out: leftOut, from, to } = detail.plots;
  byId("plotted").hidden = !curves.length;
  plots.show(curves, step, [
    ...detail.faults.filter(fault => fault[2] !== "omission").map(fault => ({
      t: fault[0], until: endOfFault(fault), kind: ["restart", "resume"].includes(fault[2]) ? "restart" : "fault",
      text: describeFault(detail, fault).split("\n")[0] })),
    ...detail.views.map(([t, size]) => ({ t, kind: "view", text: `view of ${size} nodes` })),
    ...Object.values(summary.promises).flatMap(({ first }) => first.slice(0, 1)).map(({ t, what }) => ({ t, kind: "breach", text: what })),
    ...summary.program_failures.map(({ t, text }) => ({ t, kind: "failure", text }))]);
  byId("plots-legend").replaceChildren(...markLegend(),
    leftOut ? `${count(leftOut)} more are not plotted. Choose with: kestrel report DIR --plot NAME,...` : "");
  timeline.setRange(from, to - from);
}

function showDetail(run) {
  const { detail } = run;
  const { moments } = detail;
  const choose = index => {
    byId("moment").selectedIndex = index;
    showMoment(frameChart, detail, moments[index]);
  };
  showTimeline(timeline, run);
  showPlots(run);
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
  showBadge("verdict", [summary]);
  const note = ({ breaches, why }) => (breaches ? `${count(breaches)} seen` : why ?? "");
  showPromises(summary, name => note(summary.promises[name]));
  showFigures(figuresOfRun(summary));
  for (const show of [showBreaches, showGaps, showLatency, showLoad]) show(summary);
  showDesign(data.designs[run.design], detail?.seen, summary);
  showInputs(summary, data.version);
  byId("detail").hidden = !detail;
  byId("no-detail").hidden = Boolean(detail);
  // Whoever opens the page of a failed run first wants to see what happened.
  byId(ruling([summary])[0] === "broken" ? "proved" : "appendix").before(byId("detail"));
  if (detail) showDetail(run);
}

function showFleet() {
  const urgent = ({ latency_us: classes }) => Object.values(classes).reduce((one, other) => (other.deadline < one.deadline ? other : one));
  const rows = runs.map(({ name, summary }) => row("td", [
    name, summary.seed,
    element("td", { className: ruling([summary])[0] }, ruling([summary])[1]),
    count(summary.submitted), count(summary.refused), count(summary.late), ms(urgent(summary).max), slowestRemoval(summary),
    share(summary.share_within_bound), share(summary.share_judged)]));
  const choose = index => {
    rows.forEach((one, other) => one.classList.toggle("chosen", other === index));
    showRun(runs[index]);
  };
  rows.forEach((one, index) => one.addEventListener("click", () => choose(index)));
  byId("fleet").hidden = false;
  const gaps = data.no_result ? ` No whole result for: ${data.no_result.join(", ")}.` : "";
  byId("fleet-about").textContent = `${runs.length} vehicles.${gaps} Choose one to see its run below.`;
  byId("vehicles").replaceChildren(row("th", ["vehicle", "seed", "promises", "submitted", "refused", "late", "worst urgent delivery",
    "slowest removal", "within the bound", "judged"]), ...rows);
  showBadge("fleet-verdict", runs.map(run => run.summary), data.no_result);
  choose(Math.max(0, runs.findIndex(run => run.summary.violations)));
}

byId("zoom-in").onclick = () => frameChart.zoom(1 / 2);
byId("zoom-out").onclick = () => frameChart.zoom(2);
if (data.capture) {
  showCapture(data.capture);
} else if (data.campaign) {
  showCampaign(data.campaign, data.designs[0]);
  showInputs(data.campaign, data.version);
} else if (runs.length > 1 || data.no_result) {
  showFleet();
} else {
  showRun(runs[0]);
}
