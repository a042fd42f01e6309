// The vehicle's bound and proofs, beside the times that were seen. `seen` has an entry for each stream.
const exact = us => `${(Math.ceil(us) / 1000).toFixed(3)} ms`;
const text = (tag, content) => element(tag, { className: "text" }, content);
const largest = values => (values.includes(null) ? null : Math.max(0, ...values));

const MODELS = {
  crashes: "The two buses together have at most k omissions in a window. Nodes only crash and restart. One bus may be out, or die or stick.",
  "few-crashes": "As for crashes: at most k omissions in a window on both buses together, and nodes only crash and restart. But a node counts against f until it is a member again.",
  all: "One bus keeps to the bound. In any window the other fails in one way: dead, stuck, cut, or a wrong bit in any frames. That is less than the whole bound.",
};

// A bound is null if there is none, and undefined if the analysis leaves that stream out.
function boundCell(bound, deadline) {
  if (bound === undefined) return "";
  const proved = bound !== null && bound <= deadline;
  return element("td", { className: proved ? "held" : "broken" }, bound === null ? "not proved" : proved ? exact(bound) : `${exact(bound)}, too slow`);
}

const seenCell = (time, deadline) => element("td", { className: time > deadline ? "broken" : "" }, time ? exact(time) : "none");

function boundOf(proof, list, name) {
  const found = proof[list]?.find(one => one.name === name);
  return found && (found.bounded === false ? null : found.worst_us);
}

function ranges(ids) {
  const hex = id => id.toString(16).toUpperCase().padStart(3, "0");
  const firsts = ids.filter((id, index) => ids[index - 1] !== id - 1);
  const lasts = ids.filter((id, index) => ids[index + 1] !== id + 1);
  return firsts.map((first, index) => (first === lasts[index] ? hex(first) : `${hex(first)}–${hex(lasts[index])}`)).join(", ");
}

function showProofs({ nodes, computers, bitrate, load, bound, proofs, unproved }) {
  byId("design").textContent = `${nodes} nodes, ${computers} of them computers, at ${bitrate / 1000} kbit/s with ${percent(load)} application load. ` +
    `Runs are judged by the whole [bound]: k = ${bound.k} omissions in ${bound.window / 1000} ms, and f = ${bound.f} failed nodes.`;
  const common = proofs[0]?.assumptions.filter(one => proofs.every(proof => proof.assumptions.includes(one))) ?? [];
  const list = items => element("ul", { className: "quiet" }, ...items.map(one => element("li", {}, one)));
  byId("proofs").replaceChildren(...(unproved ? [element("p", {}, unproved)] : []), ...proofs.map(proof =>
    element("div", { className: proof.schedulable ? "held" : "broken" },
      element("b", {}, `${proof.name}: ${proof.schedulable ? "every time is proved" : "not every time is proved"}`),
      ` under ${proof.covers}.`, proof.reason ? element("p", {}, proof.reason) : "",
      list([MODELS[proof.faults.model], ...proof.assumptions.filter(one => !common.includes(one))]))),
  ...(common.length ? [element("div", {}, "Assumed throughout:", list(common))] : []));
}

function showClasses({ streams, chains, proofs, bound }, seen, summary) {
  const deadlines = new Map(streams.toSorted((one, other) => one.deadline - other.deadline).map(one => [one.class, one.deadline]));
  const rows = [...deadlines].map(([name, deadline]) => {
    const members = streams.flatMap((stream, index) => (stream.class === name ? [index] : []));
    const bounds = proof => members.map(index => boundOf(proof, "streams", streams[index].name)).filter(one => one !== undefined);
    return row("td", [`Class ${name}`, exact(deadline), ...proofs.map(proof => boundCell(largest(bounds(proof)), deadline)),
      seenCell(largest(members.map(index => seen[index].within)), deadline)]);
  });
  for (const { name, streams: links, deadline } of chains) {
    const within = summary.chains_within_bound_us?.[name] ?? summary.chains?.find(one => one.name === name)?.worst_within_bound_us;
    rows.push(row("td", [`Chain ${name}: ${links.map(index => streams[index].name).join(" → ")}`, exact(deadline),
      ...proofs.map(proof => boundCell(boundOf(proof, "chains", name), deadline)), seenCell(within, deadline)]));
  }
  const removal = proof => (proof.removal_us > 1e12 ? null : proof.removal_us);
  if (proofs.some(proof => "removal_us" in proof)) {
    rows.push(row("td", ["Removal of a failed node", exact(bound.removal), ...proofs.map(proof => boundCell(removal(proof), bound.removal)),
      seenCell(summary.max_removal_within_bound_us, bound.removal)]));
  }
  byId("classes").replaceChildren(
    row("th", ["", "deadline", ...proofs.map(proof => `proved for ${proof.name}`), "worst seen in the bound"]), ...rows);
}

function showStreams({ streams, proofs, identifiers }, seen) {
  const ofRun = seen.some(one => "worst" in one);
  byId("why-hint").hidden = !ofRun;
  byId("streams").replaceChildren(
    row("th", ["stream", text("th", "sender"), text("th", "identifiers, in hex"), "deadline", ...proofs.map(proof => `proved for ${proof.name}`),
      "worst seen in the bound", ...(ofRun ? ["worst seen", "its number"] : [])]),
    ...streams.map(({ name, sender, deadline }, index) => {
      const { within, worst, n } = seen[index];
      return row("td", [name, text("td", sender), text("td", ranges(identifiers.filter(one => one[2] === index).map(one => one[0]))),
        exact(deadline), ...proofs.map(proof => boundCell(boundOf(proof, "streams", name), deadline)), seenCell(within, deadline),
        ...(ofRun ? [seenCell(worst, deadline), worst ? `#${n}` : ""] : [])]);
    }));
  const own = identifiers.filter(one => one[2] < 0);
  byId("identifiers").parentElement.hidden = !own.length;
  byId("identifiers").replaceChildren(...[...new Set(own.map(one => one[1]))].map(kind =>
    element("p", {}, `${words(kind)}: `, element("code", {}, ranges(own.filter(one => one[1] === kind).map(one => one[0]))))));
}

function showDesign(design, seen, summary) {
  byId("proved").hidden = byId("appendix").hidden = !design;
  if (!design) return;
  showProofs(design);
  showClasses(design, seen, summary);
  showStreams(design, seen);
}

function showInputs({ version, inputs, replay }, pageVersion) {
  const line = (label, value) => element("p", {}, `${label}: `, element("code", {}, value));
  byId("inputs").replaceChildren(
    element("p", {}, `Run by Kestrel ${version || "0.3.0 or earlier"}. Page by Kestrel ${pageVersion}.`),
    ...inputs.map(({ role, file, sha256 }) => line(`SHA-256 of the ${role} ${file}`.trim(), sha256 || "none, as it was no ordinary file")),
    ...(replay ? [line("Replay", replay)] : []));
}
