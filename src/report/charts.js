// A canvas with a time axis that zooms and pans. `paint` draws the content and names what can be pointed at.
class TimeChart {
  static LEFT = 112;

  constructor(canvas) {
    this.canvas = canvas;
    this.pen = canvas.getContext("2d");
    canvas.addEventListener("wheel", event => {
      if (!event.ctrlKey && !event.metaKey) return;  // a plain scroll moves the page
      event.preventDefault();
      this.zoom(event.deltaY > 0 ? 1.3 : 1 / 1.3, this.timeAt(event.offsetX));
    });
    canvas.addEventListener("pointerdown", event => {
      this.drag = { x: event.clientX, from: this.from, moved: false };
      canvas.setPointerCapture(event.pointerId);
    });
    canvas.addEventListener("pointermove", event => (this.drag ? this.pan(event) : this.point(event)));
    canvas.addEventListener("pointerup", event => {
      if (!this.drag?.moved) this.onClick?.(this.timeAt(event.offsetX));
      this.drag = null;
    });
    canvas.addEventListener("pointerleave", () => (byId("tip").hidden = true));
    addEventListener("resize", () => this.paint && this.draw());
  }

  show({ first, last, from = first, to = last, height, paint }) {
    Object.assign(this, { first, last, height, paint });
    this.setRange(from, to - from);
  }

  setRange(from, span) {
    this.span = Math.max(50, Math.min(span, this.last - this.first));
    this.from = Math.max(this.first, Math.min(from, this.last - this.span));
    this.draw();
    this.onRange?.([this.from, this.from + this.span]);
  }

  zoom(factor, about = this.from + this.span / 2) {
    if (this.span * factor >= 50) this.setRange(about - (about - this.from) * factor, this.span * factor);
  }

  pan(event) {
    const pixels = event.clientX - this.drag.x;
    this.drag.moved ||= Math.abs(pixels) > 3;
    this.setRange(this.drag.from - (pixels * this.span) / this.width, this.span);
  }

  point({ offsetX: x, offsetY: y, clientX, clientY }) {
    const spot = this.spots.findLast(one => x >= one.x - 2 && x <= one.x + one.w + 2 && y >= one.y && y <= one.y + one.h);
    showTip(spot?.describe() ?? "", { clientX, clientY });
  }

  // In time. Steps overlap by this much, so that they leave no seams.
  get pixel() { return this.span / this.width; }
  x(time) { return TimeChart.LEFT + ((time - this.from) / this.span) * this.width; }
  timeAt(x) { return this.from + ((x - TimeChart.LEFT) / this.width) * this.span; }

  // Returns the visible part in pixels, if there is one.
  box(from, to, y, h, colour, describe) {
    if (to < this.from || from > this.from + this.span) return null;
    const x = Math.max(this.x(from), TimeChart.LEFT);
    const w = Math.max(Math.min(this.x(to), TimeChart.LEFT + this.width) - x, 1.5);
    this.pen.fillStyle = colour;
    this.pen.fillRect(x, y, w, h);
    if (describe) this.spots.push({ x, y, w, h, describe });
    return { x, w };
  }

  text(string, x, y, colour = COLOUR.quiet, align = "left", room = Infinity) {
    Object.assign(this.pen, { fillStyle: colour, textAlign: align });
    let shown = string;
    for (let keep = Math.min(string.length, 80); keep > 0 && this.pen.measureText(shown).width > room; keep--) {
      shown = `${string.slice(0, keep - 1)}…`;
    }
    this.pen.fillText(shown, x, y);
  }

  uprightText(string, x, bottom, room) {
    this.pen.save();
    this.pen.translate(x, bottom);
    this.pen.rotate(-Math.PI / 2);
    this.text(string, 0, 0, "white", "left", room);
    this.pen.restore();
  }

  label(string, y, colour = COLOUR.ink) { this.text(string, TimeChart.LEFT - 8, y, colour, "right", TimeChart.LEFT - 10); }

  draw() {
    const { canvas, pen } = this;
    this.width = canvas.clientWidth - TimeChart.LEFT - 2;
    canvas.style.height = `${this.height + 20}px`;
    canvas.width = canvas.clientWidth * devicePixelRatio;
    canvas.height = (this.height + 20) * devicePixelRatio;
    pen.scale(devicePixelRatio, devicePixelRatio);
    Object.assign(pen, { font: "11px system-ui, sans-serif", textBaseline: "middle" });
    this.spots = [];
    this.drawAxis();
    this.paint(this);
  }

  drawAxis() {
    const least = (this.span * 100) / Math.max(this.width, 100);
    const power = 10 ** Math.floor(Math.log10(least));
    const step = power * [1, 2, 5, 10].find(factor => power * factor >= least);
    const digits = Math.max(0, 6 - Math.floor(Math.log10(step)));
    for (let time = Math.ceil(this.from / step) * step; this.x(time) < TimeChart.LEFT + this.width - 30; time += step) {
      this.box(time, time, 0, this.height, COLOUR.grid);
      this.text(`${(time / 1e6).toFixed(digits)} s`, this.x(time), this.height + 11, COLOUR.quiet, "center");
    }
  }
}

function describeFault(detail, [at, until, kind, node, buses]) {
  const where = [detail.nodes[node], [null, "bus a", "bus b", "both buses", "cross-link"][buses]].filter(Boolean);
  return [words(kind), ...where].join(", ") + `\nat ${instant(at)}` + (until > at ? ` for ${ms(until - at)}` : "");
}

// Each lane of the timeline has a height and paints itself from a given top.
function latencyLane(name, deadline, { step, worst }) {
  const height = 50;
  const ceiling = Math.max(deadline, Math.min(2 * deadline, Math.max(...worst)));
  const rise = latency => (height - 8) * Math.min(1, latency / ceiling);
  return { height, paint(chart, top) {
    chart.label(name, top + 21);
    chart.label(`due in ${deadline / 1000} ms`, top + 35, COLOUR.quiet);
    chart.box(chart.first, chart.last, top + 8, height - 8, COLOUR.lane);
    worst.forEach((latency, index) => latency && chart.box(
      index * step, (index + 1) * step + chart.pixel, top + height - rise(latency), rise(latency),
      latency > deadline ? COLOUR.bad : "#7ea6df", () => `${name}: worst ${ms(latency)}\nfrom ${instant(index * step)}`));
    chart.box(chart.first, chart.last, top + height - rise(deadline), 1, COLOUR.bad);
  } };
}

function loadLane(bus, { from, step, permille }) {
  const height = 52;
  return { height, paint(chart, top) {
    chart.label(`bus ${"ab"[bus]} load`, top + 21);
    chart.label("0 to 100%", top + 35, COLOUR.quiet);
    chart.box(chart.first, chart.last, top + 8, height - 8, COLOUR.lane);
    permille[bus][0].forEach((_, index) => {
      let base = top + height;
      permille[bus].forEach((series, use) => {
        const rise = Math.min(((height - 8) * series[index]) / 1000, base - top - 8);
        if (rise <= 0) return;
        chart.box(from + index * step, from + (index + 1) * step + chart.pixel, (base -= rise), rise, USES[USE_NAMES[use]],
          () => `${words(USE_NAMES[use])}: ${percent(series[index] / 1000)}\nfrom ${instant(from + index * step)}`);
      });
    });
  } };
}

const CROSS_LINK = 4;  // among a fault's buses
const OPEN_ENDED = ["pause", "link_down", "bus_off", "bus_down", "split", "babble", "surge", "noise", "disk_full", "sync_fail", "wrong_plan"];
const endOfFault = ([at, until, kind]) => until >= 0 ? until : OPEN_ENDED.includes(kind) ? Infinity : at;

function faultLane(detail, name, faults, absences = []) {
  const height = 13;
  return { height, paint(chart, top) {
    chart.label(name, top + height / 2);
    for (const [node, from, to] of absences) {
      chart.box(from, to, top + 1, height - 2, COLOUR.out, () => `${detail.nodes[node]} is not a member\nfrom ${instant(from)} for ${ms(to - from)}`);
    }
    for (const fault of faults) {
      const [at, , kind] = fault;
      const end = Math.min(endOfFault(fault), chart.last);
      const colour = ["restart", "resume"].includes(kind) ? "#17794a" : kind === "omission" ? COLOUR.quiet : COLOUR.bad;
      const describe = () => describeFault(detail, fault);
      if (end > at) chart.box(at, end, top + height / 2 - 1.5, 3, kind === "noise" ? "#d92b4240" : colour, describe);
      chart.box(at, at, top + 1, height - 2, colour, describe);
    }
  } };
}

function viewLane({ views }) {
  return { height: 14, paint(chart, top) {
    chart.label("views", top + 7);
    for (const [at, size] of views) chart.box(at, at, top + 1, 12, USES.vote, () => `A view of ${size} nodes\nat ${instant(at)}`);
  } };
}

function failureLane(failures) {
  return { height: 14, paint(chart, top) {
    chart.label("program failed", top + 7, COLOUR.bad);
    for (const { t, text } of failures) {
      chart.box(t, t, 0, chart.height, `${COLOUR.ink}60`);
      chart.box(t, t + 4 * chart.pixel, top + 1, 12, COLOUR.ink, () => text);
    }
  } };
}

// Nodes that suffered only what all did, such as a power cycle, share one lane.
function nodeLanes(detail, faults) {
  const struck = new Set(faults.filter(fault => fault[2] !== "restart").map(fault => fault[3]));
  const lane = (name, holds) => faultLane(detail, name, faults.filter(fault => holds(fault[3])),
    detail.absences.filter(absence => holds(absence[0])));
  const others = detail.nodes.length - struck.size;
  return [...detail.nodes.flatMap((name, node) => (struck.has(node) ? [lane(name, one => one === node)] : [])),
    ...(others ? [lane(`${others} ${struck.size ? "other " : ""}nodes`, one => !struck.has(one))] : [])];
}

function showTimeline(chart, { summary, detail }) {
  const onBus = ([, , kind, node, buses]) => node < 0 || buses === CROSS_LINK || ["omission", "flip", "last_bit", "burst"].includes(kind);
  const busFaults = detail.faults.filter(onBus);
  const linkFaults = busFaults.filter(fault => fault[4] === CROSS_LINK);
  const gap = { height: 8, paint() {} };
  const lanes = [
    ...Object.entries(summary.latency_us).flatMap(([name, { deadline, messages }]) =>
      messages ? [latencyLane(name, deadline, detail.latency[name])] : []),
    loadLane(0, detail.load), loadLane(1, detail.load), gap,
    ...[0, 1].map(bus => faultLane(detail, `bus ${"ab"[bus]} faults`, busFaults.filter(fault => !fault[4] || fault[4] >> bus & 1))),
    ...(linkFaults.length ? [faultLane(detail, "cross-link faults", linkFaults)] : []),
    viewLane(detail), ...(summary.program_failures.length ? [failureLane(summary.program_failures)] : []), gap,
    ...nodeLanes(detail, detail.faults.filter(fault => !onBus(fault))),
  ];
  const height = lanes.reduce((sum, lane) => sum + lane.height, 0);
  chart.show({ first: detail.from, last: detail.to, height, paint() {
    for (const gap of summary.dropped) {
      chart.box(gap.from_s * 1e6, gap.to_s * 1e6, 0, height, COLOUR.grid, () => "Dropped by --keep: only the delivery times are left");
    }
    for (const [from, to, cause] of detail.beyond) {
      chart.box(from, to, 0, height, COLOUR.beyond, () => `Beyond the bound for ${ms(to - from)}:\n${cause}`);
    }
    lanes.reduce((top, lane) => (lane.paint(chart, top), top + lane.height), 0);
  } });
  byId("timeline-legend").replaceChildren(
    legendItem("#7ea6df", "worst delivery time"), legendItem(COLOUR.bad, "deadline, or fault"), legendItem(COLOUR.quiet, "omission"),
    legendItem("#17794a", "restart"), legendItem(COLOUR.out, "not a member"), legendItem("#f8dcb2", "beyond the bound"),
    detail.shortened ? "The run has more faults than fit here; the earliest are shown." : "");
}
