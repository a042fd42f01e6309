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

function marksOf(detail, { at: moment, from, to, message, breach }) {
  const within = ([at]) => at >= from && at <= to;
  const marks = [
    ...detail.faults.filter(fault => within(fault) && fault[2] !== "omission").map(fault => ({
      at: fault[0], name: describeFault(detail, fault).split("\n")[0], colour: COLOUR.bad, describe: () => describeFault(detail, fault) })),
    ...detail.views.filter(within).map(([at, size]) => ({ at, name: `view of ${size}`, colour: USES.vote })),
  ];
  if (breach) marks.push({ at: moment, name: "breach", colour: COLOUR.ink });
  if (!message) return marks;
  return [...marks,
    { at: message.submitted, name: "submitted", colour: COLOUR.ink },
    { at: message.submitted + message.latency, name: words(message.undelivered) || "delivered everywhere", colour: "#17794a" },
    { at: message.submitted + message.deadline, name: "deadline", colour: COLOUR.bad }];
}

// What filled one bus between two times, as "3 data frames (0.33 ms), ...".
function whatFilled(frames, bus, from, to) {
  const totals = new Map();
  let idle = to - from;
  for (const frame of frames.filter(one => one.bus === bus && one.end > from && one.start < to)) {
    const time = Math.min(frame.end, to) - Math.max(frame.start, from);
    const [count, sum] = totals.get(frame.use) ?? [0, 0];
    totals.set(frame.use, [count + 1, sum + time]);
    idle -= time;
  }
  const parts = [...totals].sort((one, other) => other[1][1] - one[1][1]).map(([use, [count, time]]) =>
    `${count} ${use === "errors" ? "failed" : words(use)} frame${count > 1 ? "s" : ""} (${ms(time)})`);
  return [...parts, ...(idle >= 10 ? [`idle (${ms(idle)})`] : [])].join(", ") || "nothing";
}

function explain(detail, moment, frames) {
  const { message } = moment;
  if (!message) return [];
  const delivered = message.submitted + message.latency;
  const since = Math.max(message.submitted, moment.from);
  const own = frames.filter(frame => isOwn(message, frame)).sort((one, other) => one.end - other.end);
  const through = passes => own.filter(passes).find((frame, _, all) =>
    all.filter(other => other.bus === frame.bus && other.end <= frame.end).length === message.parts);
  const sent = through(frame => !frame.error) ?? through(frame => !frame.error || frame.error.partly);
  const fate = message.undelivered ? `was never delivered: ${words(message.undelivered)} after` : "took";
  const lines = [`${detail.streams[message.stream]} #${message.n} ${fate} ${ms(message.latency)}. Its deadline is ${message.deadline / 1000} ms.`];
  if (since > message.submitted) lines.push(`Only the last ${ms(delivered - since)} of that are shown and counted.`);
  if (sent && !message.undelivered) {
    lines.push(
      `It waited ${ms(sent.start - message.submitted)} until ${message.parts > 1 ? `the last of its ${message.parts} frames` : "its stream"} (outlined) got through on bus ${"ab"[sent.bus]}${sent.error ? ", to some nodes only" : ""}. Ahead of it: ${whatFilled(frames, sent.bus, since, sent.start)}.`,
      `That frame took ${ms(sent.end - sent.start)}. From then it took ${ms(delivered - sent.end)} to be delivered everywhere. On that bus meanwhile: ${whatFilled(frames, sent.bus, sent.end, delivered)}.`);
  } else if (delivered > since) {
    lines.push(...[0, 1].map(bus => `On bus ${"ab"[bus]} meanwhile: ${whatFilled(frames, bus, since, delivered)}.`));
  }
  const faults = detail.faults.filter(fault =>
    fault[2] !== "omission" && fault[0] <= delivered && Math.max(fault[0] + 20000, endOfFault(fault)) >= message.submitted);
  const named = faults.slice(0, 6).map(fault => describeFault(detail, fault).replace("\n", " "));
  if (faults.length > named.length) named.push(`and ${faults.length - named.length} more`);
  if (faults.length) lines.push(`Faults then: ${named.join("; ")}.`);
  return lines.map((line, index) => element("p", {}, index ? line : element("b", {}, line)));
}

function showMoment(chart, detail, moment) {
  const frames = unpackFrames(moment);
  const marks = marksOf(detail, moment);
  const { message } = moment;
  const [from, to] = message ? [message.submitted - 300, message.submitted + message.latency + 600]
    : moment.breach ? [moment.at - 4000, moment.at + 1000] : [moment.at - 1500, moment.at + 3500];
  chart.show({ first: moment.from, last: moment.to, from, to, height: busTop(2), paint() {
    [0, 1].forEach(bus => chart.label(`bus ${"ab"[bus]}`, busTop(bus) + FRAME_HEIGHT / 2));
    for (const frame of frames) paintFrame(chart, detail, frame, isOwn(message, frame));
    paintMarks(chart, marks);
  } });
  byId("why").replaceChildren(...explain(detail, moment, frames));
}
