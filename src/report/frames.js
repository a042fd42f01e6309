function unpackFrames(moment) {
  return moment.frames.map(([start, length, bus, purpose, kind, stream, id, size, senders, error]) => ({
    start: moment.from + start, end: moment.from + start + length, bus, kind, stream, id, size, senders, error,
    use: error ? "errors" : USE_NAMES[purpose],
  }));
}

const frameName = (detail, frame) => detail.streams[frame.stream] ?? words(detail.kinds[frame.kind]);

function describeFrame(detail, frame) {
  const { error } = frame;
  return [
    `${frameName(detail, frame)} (${words(frame.stream < 0 ? frame.use : detail.kinds[frame.kind])})`,
    `identifier 0x${frame.id.toString(16)}, ${frame.size} bytes, from ${frame.senders.map(node => detail.nodes[node]).join(", ") || "a foreign node"}`,
    `at ${instant(frame.start)} for ${frame.end - frame.start} µs`,
    ...(error ? [`${error.kind === "none" ? "lost to the channel, by no fault on this bus" : `${error.kind} error at bit ${error.bit}`}${error.partly ? "; some receivers accepted the frame" : ""}`] : []),
  ].join("\n");
}

// The attempts of a message's stream while it was under way.
const isOwn = (message, frame) =>
  frame.stream === message?.stream && frame.start >= message.submitted && frame.start < message.submitted + message.latency;

const MARKS_HEIGHT = 48;
const FRAME_HEIGHT = 96;
const busTop = bus => MARKS_HEIGHT + 6 + (FRAME_HEIGHT + 8) * bus;

function paintFrame(chart, detail, frame, own) {
  const top = busTop(frame.bus);
  const shown = chart.box(frame.start, frame.end, top, FRAME_HEIGHT, USES[frame.use], () => describeFrame(detail, frame));
  if (!shown) return;
  if (shown.w > 4) chart.pen.clearRect(shown.x + shown.w - 1, top, 1, FRAME_HEIGHT);
  if (shown.w > 10) chart.uprightText(frameName(detail, frame), shown.x + shown.w / 2, top + FRAME_HEIGHT - 4, FRAME_HEIGHT - 8);
  if (own) {
    Object.assign(chart.pen, { strokeStyle: COLOUR.ink, lineWidth: 2 });
    chart.pen.strokeRect(shown.x + 1, top - 1, shown.w - 2, FRAME_HEIGHT + 2);
  }
}

// Labels take the first of four rows that has room.
function paintMarks(chart, marks) {
  const rowEnds = [0, 0, 0, 0];
  for (const { at, name, colour, describe } of marks.sort((one, other) => one.at - other.at)) {
    const shown = chart.box(at, at, MARKS_HEIGHT, chart.height - MARKS_HEIGHT, `${colour}99`);
    if (!shown) continue;
    const width = chart.pen.measureText(name).width + 10;
    const left = Math.min(shown.x + 4, TimeChart.LEFT + chart.width - width);
    const row = rowEnds.findIndex(end => end < left);
    const top = row < 0 ? MARKS_HEIGHT - 6 : 12 * row;
    chart.box(at, at, top, MARKS_HEIGHT - top, colour, describe);
    if (row < 0) continue;
    rowEnds[row] = left + width;
    chart.text(name, left, 12 * row + 6, colour);
  }
}

function marksOf(detail, { at: moment, from, to, message, mark }) {
  const within = ([at]) => at >= from && at <= to;
  const marks = [
    ...detail.faults.filter(fault => within(fault) && fault[2] !== "omission").map(fault => ({
      at: fault[0], name: describeFault(detail, fault).split("\n")[0], colour: COLOUR.bad, describe: () => describeFault(detail, fault) })),
    ...detail.views.filter(within).map(([at, size]) => ({ at, name: `view of ${size}`, colour: USES.vote })),
  ];
  if (mark) marks.push({ at: moment, name: mark, colour: COLOUR.ink });
  if (!message) return marks;
  return [...marks,
    { at: message.submitted, name: "submitted", colour: COLOUR.ink },
    { at: message.submitted + message.latency, name: words(message.undelivered) || "delivered everywhere", colour: "#17794a" },
    { at: message.submitted + message.deadline, name: "deadline", colour: COLOUR.bad }];
}

function showMoment(chart, detail, moment) {
  const frames = unpackFrames(moment);
  const marks = marksOf(detail, moment);
  const { message } = moment;
  const [from, to] = message ? [message.submitted - 300, message.submitted + message.latency + 600]
    : moment.mark ? [moment.at - 4000, moment.at + 1000] : [moment.at - 1500, moment.at + 3500];
  chart.show({ first: moment.from, last: moment.to, from, to, height: busTop(2), paint() {
    [0, 1].forEach(bus => chart.label(`bus ${"ab"[bus]}`, busTop(bus) + FRAME_HEIGHT / 2));
    for (const frame of frames) paintFrame(chart, detail, frame, isOwn(message, frame));
    paintMarks(chart, marks);
  } });
  byId("why").replaceChildren(...moment.why.map((line, index) => element("p", {}, index ? line : element("b", {}, line))));
}
