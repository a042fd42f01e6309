// Charts of values over time, drawn by dygraphs, for the report and the live page. They share one time axis.
// Times are in microseconds.
const CURVE_COLOURS = ["#1f62c4", "#e07b00", "#17794a", "#b8338a", "#0f9bb0", "#7a5230", "#6a4fc2", "#7c8a00"];
// A mark is {t, until, kind, text}. Later kinds are drawn over earlier ones.
const MARK_STYLES = {
  gap: { colour: COLOUR.quiet, name: "not in the record" },
  view: { colour: USES.vote, name: "view" }, restart: { colour: "#17794a", name: "restart or repair" },
  fault: { colour: COLOUR.bad, name: "fault" }, breach: { colour: COLOUR.ink, name: "promise broken", labelled: true },
  failure: { colour: COLOUR.ink, name: "program failed", labelled: true },
};
const figure = value => String(Number.isInteger(value) ? value : Number(value.toPrecision(6)));
const markLegend = () => ["fault", "restart", "view"].map(kind => legendItem(MARK_STYLES[kind].colour, MARK_STYLES[kind].name));

const longestGap = (period, step) => 3 * period + 2 * step;

// A row for each time. In a curve's column, null means that it has no point then, and NaN breaks its line.
function rowsOf(curves, step) {
  const rows = new Map();
  const put = (time, column, value) => {
    if (!rows.has(time)) rows.set(time, [time, ...curves.map(() => null)]);
    rows.get(time)[column + 1] = value;
  };
  curves.forEach(({ points, period }, column) => points.forEach(([time, value], index) => {
    put(time, column, value ?? NaN);
    if (points[index + 1]?.[0] - time > longestGap(period, step)) put(time + 0.5, column, NaN);
  }));
  return rows.size ? [...rows.values()].sort((one, other) => one[0] - other[0]) : [[0, ...curves.map(() => null)]];
}

class Plot {
  // A curve is {chart, name, unit, period, points}. The first may add a `range` that the axis always covers, and a `limit`.
  constructor(plots, curves) {
    this.plots = plots;
    this.readings = curves.map(() => element("b", {}));
    const keys = curves.map(({ name }, index) => {
      const key = legendItem(CURVE_COLOURS[index % CURVE_COLOURS.length], name);
      key.append(this.readings[index]);
      key.onclick = () => this.graph.setVisibility(index, !key.classList.toggle("off"));
      return key;
    });
    const area = element("div", { className: "plot-area", role: "img", ariaLabel: `A plot of ${curves[0].chart}` });
    area.style.cssText = "width:100%;height:128px";  // dygraphs reads only these
    area.onpointermove = event => this.pointAt(event);
    area.onpointerleave = () => plots.read(null);
    plots.container.append(element("div", { className: "plot" },
      element("div", { className: "legend" }, element("h3", {}, curves[0].chart), ...keys), area));
    this.curves = curves;
    this.graph = new Dygraph(area, rowsOf([], 0).map(([time]) => [time, ...curves.map(() => null)]), {
      labels: ["time", ...curves.map((_, index) => String(index))],  // it would read names as markup
      colors: CURVE_COLOURS, stepPlot: !curves[0].range, connectSeparatedPoints: true, strokeWidth: 1.3, pointSize: 1.5,
      legend: "never", showLabelsOnHighlight: false, highlightCircleSize: 0, rightGap: 2, yRangePad: 4,
      gridLineColor: "#c3cad4", axisLineColor: "#c3cad4", axisLabelFontSize: 11,
      axes: {
        x: { axisLabelFormatter: time => `${Number((time / 1e6).toFixed(6))} s`, pixelsPerLabel: 100, axisLabelWidth: 90 },
        y: { axisLabelFormatter: figure, axisLabelWidth: plots.left - 6, pixelsPerLabel: 24 },
      },
      underlayCallback: (pen, box, graph) => this.underlay(pen, box, graph),
      interactionModel: { ...Dygraph.defaultInteractionModel, dblclick: () => plots.onZoom(null) },
      zoomCallback: (from, to) => plots.onZoom([from, to]),
    });
  }

  setCurves(curves, step) {
    Object.assign(this, { curves, step });
    const { range } = curves[0];
    const highest = range && curves.reduce((most, { points }) => points.reduce((top, [, value]) => Math.max(top, value), most), range[1]);
    this.graph.updateOptions({ file: rowsOf(curves, step), dateWindow: this.plots.range, valueRange: range ? [range[0], highest] : null });
  }

  underlay(pen, { x, y, w, h }, graph) {
    const [from, to] = graph.xAxisRange();
    const stripe = (start, end, colour, top = y, height = h, least = 1) => {
      pen.fillStyle = colour;
      const left = graph.toDomXCoord(Math.max(start, from));
      pen.fillRect(left, top, Math.max(graph.toDomXCoord(Math.min(end, to)) - left, least), height);
    };
    const labels = [];
    pen.font = "bold 11px system-ui, sans-serif";
    for (const [kind, { colour, name, labelled }] of Object.entries(MARK_STYLES)) {
      for (const { t, until = t } of this.plots.marks.filter(mark => mark.kind === kind && mark.t <= to && (mark.until ?? mark.t) >= from)) {
        if (until > t) stripe(t, until, `${colour}50`, y, 4);
        if (t < from) continue;
        stripe(t, t, labelled ? colour : `${colour}58`, y, h, labelled ? 2 : 1);
        stripe(t, t, colour, y, 7, 2);
        if (!labelled) continue;
        const [line, width] = [graph.toDomXCoord(t), pen.measureText(name).width + 10];
        const left = line + width < x + w ? line : line - width;
        if (labels.some(other => Math.abs(other - left) < width)) continue;
        pen.fillText(name, left + 6, y + h / 2);
        labels.push(left);
      }
    }
    if (this.curves[0].limit) stripe(from, to, COLOUR.bad, graph.toDomYCoord(this.curves[0].limit), 1);
    this.curves.forEach(({ points }, index) => points.forEach(([time, value]) => {
      if (value === null && time >= from && time <= to) stripe(time, time, CURVE_COLOURS[index % CURVE_COLOURS.length], y + h - 6, 6, 3);
    }));
  }

  pointAt(event) {
    const [x] = this.graph.eventToDomCoords(event);
    this.plots.read(this.graph.toDataXCoord(x));
    const near = this.plots.marks.filter(mark => Math.abs(this.graph.toDomXCoord(mark.t) - x) < 4).slice(0, 8);
    showTip(near.map(mark => `${instant(mark.t)}: ${mark.text}`).join("\n"), event);
  }

  // Puts each curve's last value up to that time in the legend, and greys it if it is old.
  read(time) {
    this.curves.forEach(({ points, period, unit = "" }, index) => {
      const point = points.findLast(one => one[0] <= time);
      this.readings[index].textContent = !point ? "no value" : point[1] === null ? "not finite" : `${figure(point[1])} ${unit}`;
      this.readings[index].className = time - point?.[0] > longestGap(period, this.step) ? "off" : "";
    });
  }
}

class Plots {
  // `onZoom` gets the stretch that the user has dragged over, or null for a double click. The axis starts `left` pixels in.
  constructor(container, onZoom, left) {
    Object.assign(this, { container, onZoom, left, plots: [], marks: [], range: [0, 1], pointed: null });
  }

  // `step` is the one to which the curves were thinned.
  show(curves, step, marks, range = this.range) {
    Object.assign(this, { marks, range });
    const charts = new Map();
    for (const curve of curves) charts.set(curve.chart, [...(charts.get(curve.chart) ?? []), curve]);
    const names = JSON.stringify(curves.map(curve => curve.name));
    if (names !== this.names) {
      this.plots.forEach(plot => plot.graph.destroy());
      this.container.replaceChildren();
      Object.assign(this, { names, plots: [...charts.values()].map(own => new Plot(this, own)) });
    }
    [...charts.values()].forEach((own, index) => this.plots[index].setCurves(own, step));
    this.read(this.pointed);
  }

  setRange(range) {
    this.range = range;
    this.plots.forEach(plot => plot.graph.updateOptions({ dateWindow: range }));
    this.read(this.pointed);
  }

  read(time) {
    this.pointed = time;
    if (time === null) showTip("");
    this.plots.forEach(plot => plot.read(time ?? this.range[1]));
  }
}
