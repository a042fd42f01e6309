// Text from the run reaches the page only as text nodes and canvas text, never as markup.
const byId = id => document.getElementById(id);

function element(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

// In the order of the record's purposes.
const USES = {
  data: "#4c86d6", order: "#f0a336", vote: "#8d68c9", life_sign: "#56b58c", membership: "#d873b0",
  repair: "#9a6a3c", disk: "#4cbccf", transfer: "#b5bb3e", foreign: "#78828f", errors: "#d92b42",
};
const USE_NAMES = Object.keys(USES);
const COLOUR = { ink: "#1c2430", quiet: "#5d6877", grid: "#e6e9ee", lane: "#0000000a",
  bad: USES.errors, beyond: "#f0a33630", out: "#c3cad4" };

const words = name => name.replaceAll("_", " ");
const ms = us => `${(us / 1000).toFixed(us < 100000 ? 2 : 0)} ms`;
const instant = us => `${(us / 1e6).toFixed(6)} s`;
const percent = share => `${(100 * share).toFixed(1)}%`;
const share = part => percent(Math.floor(1000 * part) / 1000);  // only all of it shows as 100
const count = number => number.toLocaleString("en");
const capital = name => name[0].toUpperCase() + words(name).slice(1);
const row = (tag, cells) => element("tr", {}, ...cells.map(cell => (cell instanceof Node ? cell : element(tag, {}, cell))));
const legendItem = (colour, text) => element("span", {}, element("i", { style: `background:${colour}` }), text);
const bar = parts => element("div", { className: "bar" }, ...parts.map(([share, colour, title = ""]) =>
  element("div", { style: `flex:none;width:${100 * share}%;background:${colour}`, title })));

function deadlineGauge({ p50, p99, max, deadline }) {
  const [low, high, top] = max > deadline ? ["#a01c2f", COLOUR.bad, "#f0a9b2"] : ["#2f62ad", "#6d9be0", "#b4cdf0"];
  return element("td", { className: "gauge" },
    bar([[p50 / deadline, low, "median"], [(p99 - p50) / deadline, high, "99%"], [(max - p99) / deadline, top, "worst"]]));
}

function showFigures(figures) {
  byId("figures").replaceChildren(...Object.entries(figures).map(([name, value]) => element("div", {}, element("b", {}, value), name)));
}

// Beside the pointer. An empty text hides it.
function showTip(text, pointer) {
  const tip = Object.assign(byId("tip"), { hidden: !text, textContent: text });
  if (!text) return;
  tip.style.left = `${Math.min(pointer.clientX + 12, innerWidth - tip.offsetWidth - 20)}px`;
  tip.style.top = `${Math.min(pointer.clientY + 14, innerHeight - tip.offsetHeight - 4)}px`;
}
