// How the chosen vehicle stands. `line` is its line of the roll, and `standing` its own answer, if it gave one.
const MOST_EVENTS = 200;

function showFacts(line, standing) {
  const { gauges } = line;
  byId("name").textContent = standing ? `${line.name}: ${standing.vehicle}` : line.name;
  byId("facts").textContent = [capital(line.state), standing && `protocol ${standing.protocol}, seed ${standing.seed}`,
    line.leader && `leader ${line.leader}`, line.machine && `on ${line.machine}`, line.standby && `standby on ${line.standby}`].filter(Boolean).join(", ");
  Object.assign(byId("condition"), { className: `badge ${line.condition}`, textContent: line.condition });
  const inForce = (standing?.status?.faults ?? []).map(({ kind, node, bus, since_s: since }) =>
    `${[words(kind), node, bus && ({ both: "both buses", link: "cross-link" }[bus] ?? `bus ${bus}`)].filter(Boolean).join(", ")} since ${since.toFixed(3)} s`);
  byId("troubles").className = line.condition;
  byId("troubles").replaceChildren(...[...troublesOf(line), ...(standing?.failures ?? []).slice(0, 3).map(failure => failure.text),
    ...(inForce.length ? [`Faults in force: ${inForce.join("; ")}`] : [])].map(text => element("li", {}, text)));
  showFigures(!gauges.bus_load ? {} : {
    "bus time": seconds(line.time_s),
    ...(underWay(line) && { members: `${line.members} of ${line.nodes}`, "behind the wall clock": seconds(gauges.lag_s) }),
    accepted: count(line.accepted), refused: count(line.refused), late: count(gauges.late), omissions: count(gauges.omissions),
    ...("exclusions" in gauges && { "restarts / exclusions": `${count(gauges.group_restarts)} / ${count(gauges.exclusions)}` }) });
}

function showNodes(standing) {
  const { nodes = [], view } = standing?.status ?? standing?.members ?? {};
  byId("nodes").replaceChildren(...nodes.map(told => {
    // A node that is cut off may still take itself for a member.
    const node = told.state === "member" && !view.includes(told.name) ? { ...told, state: "out" } : told;
    const buses = ["a", "b"].filter(bus => node[bus]);
    // A bus that is down for all is no news about one node.
    const ailing = node.state !== "member" ? [] : buses.filter(bus => node[bus].state !== "active" && !["down", "absent"].includes(standing.status.bus_state[bus]));
    const remark = node.state === "member" ? ailing.map(bus => `${words(node[bus].state)} on ${bus}`).join(", ") : node.state;
    const title = buses.map(bus => `bus ${bus}: ${words(node[bus].state)}, TEC ${node[bus].transmit_errors}, REC ${node[bus].receive_errors}`).join("\n");
    return element("span", { className: ailing.length ? "ailing" : node.state, title }, remark ? `${node.name}: ${remark}` : node.name);
  }));
}

function refillText({ members, gauges: { log, refills } }) {
  if (refills) return refills.replaced ? `Disks: ${refills.replaced} replaced, and ${refills.whole} of those refilled before the run ended.` : "No disk was replaced.";
  if (!log) return "";
  if (!members) return "Without a group, the state of the disks is not known.";
  if (!log.to_refill && !log.short_of_copies) return "No disk needs a refill.";
  return `Refill: ${count(log.to_refill)} entries still to copy, and ${count(log.short_of_copies)} short of f+1 copies.`;
}

function showBuses(line) {
  const { gauges } = line;
  byId("load").replaceChildren(...Object.entries(gauges.bus_load ?? {}).flatMap(([bus, load]) => {
    const state = gauges.bus_state?.[bus];
    if (state === "absent") return [];
    const sound = !state || state === "working";
    return [element("div", {}, `Bus ${bus}: `, ...(state ? [element(sound ? "span" : "b", {}, state), `, ${percent(load)} load`] : [`${percent(load)} load over the run`])),
      bar([[load, sound ? USES.data : COLOUR.bad]])];
  }));
  byId("refill").textContent = refillText(line);
}

function showClasses({ gauges }) {
  const classes = Object.entries(gauges.latency_us ?? {}).filter(([, times]) => times.messages).sort((one, other) => one[1].deadline - other[1].deadline);
  byId("latency").replaceChildren(row("th", ["class", "median", "99%", "worst", "deadline", "share of it"]),
    ...classes.map(([name, times]) => row("td", [name, ms(times.p50), ms(times.p99),
      element("td", { className: times.max > times.deadline ? "broken" : "" }, ms(times.max)), `${times.deadline / 1000} ms`, deadlineGauge(times)])));
}

function showVehicle(line, standing) {
  showFacts(line, standing);
  showNodes(standing);
  showBuses(line);
  showClasses(line);
}

function showEvents(marks, goTo) {
  const rows = [...marks].reverse().sort((one, other) => other.t - one.t).slice(0, MOST_EVENTS).map(({ t, kind, text }) => Object.assign(
    row("td", [instant(t), element("td", { className: "text", style: `color:${MARK_STYLES[kind].colour}` }, text)]),
    { onpointerdown: () => goTo(t), title: "Click to plot the second around it" }));
  if (marks.length > MOST_EVENTS) rows.push(row("td", [`and ${count(marks.length - MOST_EVENTS)} earlier`]));
  byId("events").replaceChildren(...(rows.length ? rows : [row("td", ["none"])]));
}
