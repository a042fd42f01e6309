// The fleet at a glance: a tile for each vehicle in its place, and a list with the worst first.
const CONDITIONS = ["failed", "stopped", "troubled", "lagging", "waiting", "ok"];
const STATE_REMARKS = { cut_short: "cut short", no_result: "it is not running, and left no result", waiting: "waiting for its turn", starting: "starting", silent: "no machine of the pool speaks for it" };
const underWay = line => ["running", "held"].includes(line.state);
const seconds = time => `${time.toLocaleString("en", { minimumFractionDigits: 1, maximumFractionDigits: 1 })} s`;

const troublesOf = line => [
  ...line.broken.map(promise => `${capital(promise)} is broken`),
  line.program_failed && "a program failed", STATE_REMARKS[line.state], ...line.troubles].filter(Boolean);

// The class whose slowest message so far took the largest share of its deadline.
function tightestClass(line) {
  const shares = Object.values(line.gauges.latency_us ?? {}).map(({ max, deadline }) => max / deadline);
  return shares.length ? `${Math.ceil(100 * Math.max(...shares))}%` : "";
}

// Bus seconds in a second of the wall clock, since an earlier roll.
function speedOf(line, roll, earlier) {
  const before = earlier.vehicles.find(other => other.item === line.item);
  const known = underWay(line) && before && underWay(before) && roll.taken_s > earlier.taken_s && line.time_s >= before.time_s;
  return known ? `${((line.time_s - before.time_s) / (roll.taken_s - earlier.taken_s)).toFixed(1)}×` : "";
}

function showHeading({ name, fleet, vehicles }) {
  const tally = CONDITIONS.map(condition => [condition, vehicles.filter(line => line.condition === condition).length]).filter(([, number]) => number);
  const running = vehicles.filter(underWay).length;
  document.title = `${fleet ? `${tally[0][1]} ` : ""}${tally[0][0]}: ${name}`;
  byId("title").textContent = name;
  byId("about").textContent = `${vehicles.length} vehicle${vehicles.length > 1 ? "s" : ""}, ${running || "none"} running. ` +
    `${count(vehicles.reduce((sum, line) => sum + line.accepted, 0))} messages accepted.`;
  byId("tally").replaceChildren(...tally.map(([condition, number]) => element("span", { className: `badge ${condition}` }, `${number} ${condition}`)));
  byId("title").closest("header").hidden = byId("overview").hidden = !fleet;
}

// Tiles and rows last from one roll to the next, so that a click or the focus is never lost between two.
const places = new Map();

function placeOf({ item, name }, choose) {
  if (!places.has(item)) {
    const onclick = () => choose(item);
    const cells = [name, element("td", { className: "text" }), "", "", ""];
    places.set(item, { tile: element("button", { onclick }, item + 1), entry: Object.assign(row("td", cells), { onclick }) });
  }
  return places.get(item);
}

function arrange(parent, children) {
  if (children.length !== parent.children.length || children.some((child, index) => child !== parent.children[index])) parent.replaceChildren(...children);
}

const LIST_HEADING = row("th", ["vehicle", element("th", { className: "text" }, "condition"), "bus time",
  element("th", { title: "Bus time for each second of the wall clock" }, "speed"),
  element("th", { title: "The slowest delivery so far, as a share of its deadline" }, "slowest")]);

function showOverview(roll, earlier, chosen, choose) {
  showHeading(roll);
  for (const line of roll.vehicles) {
    const { tile, entry } = placeOf(line, choose);
    const remark = troublesOf(line).join("; ") || (underWay(line) ? "ok" : "finished, ok");
    tile.className = entry.className = `${line.condition}${line.item === chosen ? " chosen" : ""}`;
    tile.title = `${line.name}: ${remark}`;
    [line.name, remark, line.time_s ? seconds(line.time_s) : "", speedOf(line, roll, earlier), tightestClass(line)]
      .forEach((text, column) => entry.cells[column].textContent !== text && (entry.cells[column].textContent = text));
  }
  const rank = line => CONDITIONS.indexOf(line.condition);
  byId("tiles").className = roll.vehicles.length > 40 ? "many" : "";
  arrange(byId("tiles"), roll.vehicles.map(line => places.get(line.item).tile));
  arrange(byId("vehicles"), [LIST_HEADING, ...[...roll.vehicles].sort((one, other) => rank(one) - rank(other)).map(line => places.get(line.item).entry)]);
}
