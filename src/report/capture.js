// The page about what a listener heard. Its times count from the first delivery.
function showCapture(summary) {
  const since = t => t - summary.first_t;
  document.title = `${summary.vehicle}: Kestrel report of a capture`;
  byId("title").textContent = summary.vehicle;
  byId("about").textContent = `${summary.heard_s.toFixed(2)} s, as a listener heard it`;
  byId("capture").hidden = false;
  for (const id of ["gaps", "measured", "detail"]) byId(id).hidden = true;
  for (const promise of Object.values(summary.promises)) for (const breach of promise.first) breach.t = since(breach.t);
  const whole = { ...summary, not_judged: [], program_failures: [] };
  showBadge("verdict", [whole]);
  const note = ({ breaches, why }) => (breaches ? `${count(breaches)} seen` : why ?? "at the listener");
  showPromises(summary, name => note(summary.promises[name]));
  showBreaches(whole);
  showFigures({
    decoded: share(summary.share_read), delivered: count(summary.delivered), late: count(summary.late), "could not be timed": count(summary.untimed),
    "deadlines judged": share(summary.share_judged), views: count(summary.views), gaps: count(summary.gaps),
    "slowest removal": summary.max_removal_us ? ms(summary.max_removal_us) : "none" });
  byId("heard-checks").replaceChildren(...Object.entries(summary.checks).map(([name, check]) =>
    element("p", {}, element("b", { className: check.verdict }, `${capital(name)}: ${check.verdict}`), ` (${note(check)})`)));
  byId("heard-remarks").replaceChildren(...summary.remarks.map(text => element("p", { className: "quiet" }, text)));
  const few = names => (names.length > 4 ? `${names.length} nodes` : names.join(", "));
  byId("heard-views").replaceChildren(row("th", ["at", "joined", "left"]),
    ...summary.view_changes.map(({ t, joined, left }) => row("td", [instant(since(t)), few(joined), few(left)])));
  byId("heard-streams").replaceChildren(row("th", ["stream", "delivered", "late", "not timed", "period", "longest gap"]),
    ...summary.streams.map(one => row("td", [one.name, count(one.delivered), element("td", { className: one.late ? "broken" : "" }, count(one.late)),
      count(one.untimed), ms(one.period_us), one.delivered > 1 ? ms(one.longest_gap_us) : "none"])));
  showDesign(null);
  showInputs(summary, data.version);
}
