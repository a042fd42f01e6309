const COLUMNS = { in_proof: "inside the [proof]", proved: "on a vehicle that is proved", unproved: "outside any proof" };

function showFailures({ failures, runs }) {
  const seeds = group => Object.keys(COLUMNS).filter(column => group[column].count).map(column =>
    element("p", { className: "quiet" }, `Seeds, ${COLUMNS[column]}: ${group[column].runs}`));
  const groups = Object.entries(failures).map(([check, group]) => element("div", { className: "broken" },
    element("b", {}, `${check}, in ${count(group.count)} of ${count(runs)} runs`), element("div", {}, ...inLines(group.what)), ...seeds(group),
    ...Object.values(group.known_issues ?? {}).map(known => element("p", {}, `Seeds ${known.runs}: the ${known.title}.`)),
    ...group.examples.map(example => element("p", { className: "quiet" }, "Saved in ", element("code", {}, example.folder)))));
  byId("failures").parentElement.hidden = !groups.length;
  byId("failures").replaceChildren(...groups);
}

function showAims(marks) {
  const kinds = mark => Object.entries(mark.disturbed_by).map(([kind, times]) => `${words(kind)} ${count(times)}`).join(", ");
  const cells = ([name, mark]) => [name, ...[mark.reached, mark.disturbed].map(times => (times ? count(times) : "never")),
    count(mark.aimed_runs), count(mark.failed_runs), kinds(mark)];
  byId("aims").parentElement.hidden = false;
  byId("aims").replaceChildren(row("th", ["mark", "reached", "disturbed", "runs aimed", "failed", "disturbed by"]),
    ...Object.entries(marks).map(mark => row("td", cells(mark))));
}

function showCampaign(summary, design) {
  document.title = "Campaign: Kestrel report";
  byId("title").textContent = "Campaign";
  byId("about").textContent = summary.campaign[0].toUpperCase() + summary.campaign.slice(1);
  byId("campaign").hidden = false;
  for (const id of ["measured", "detail"]) byId(id).hidden = true;
  const failed = summary.failed_by_source;
  const gaps = summary.missing_shards.map(shard => `shard ${shard}, which is missing`);
  const whole = { ...summary, not_judged: gaps, program_failures: Array(failed.programs.count + failed.simulator.count) };
  showBadge("verdict", [whole]);
  const extent = name => (summary.failed_promises[name] ? `in ${count(summary.failed_promises[name].count)}` : `judged in ${count(summary.judged_runs[name] ?? 0)}`);
  showPromises(summary, name => `${extent(name)} of ${count(summary.runs)} runs`);
  showGaps(whole);
  showFigures({
    runs: count(summary.runs), failed: count(summary.failed_runs), "vehicle-hours": summary.vehicle_hours.toFixed(2),
    messages: count(summary.messages), "deadlines judged": share(summary.share_judged),
    "within the bound": share(summary.share_within_bound), ...upsets(summary),
  });
  showFailures(summary);
  for (const [id, counts] of [["covered", summary.faults], ["marks", summary.rare_paths ?? summary.marks]]) {
    byId(id).replaceChildren(...Object.entries(counts).map(([name, times]) => row("td", [words(name), times ? count(times) : "never"])));
  }
  if (summary.replayed_runs) showAims(summary.marks);
  showDesign(design, design?.streams.map(({ name }) => ({ within: summary.worst_within_bound_us[name] ?? 0 })), summary);
}
