// What the page holds of one vehicle's record: only the stretch that it plots. Times are in microseconds.
async function get(address) {
  const response = await fetch(address, { signal: AbortSignal.timeout(15000) });
  if (!response.ok) throw new Error(await response.text());
  const answer = await response.json();
  if (answer.error) throw new Error(answer.error);
  return answer;
}

const ask = (item, question) => get(`vehicle?${new URLSearchParams({ item, question: JSON.stringify(question) })}`);

// A round one, of which a plot of that length has at most a thousand.
function stepFor(span) {
  const power = 10 ** Math.max(1, Math.floor(Math.log10(span / 1000)));
  return power * [1, 2, 5, 10].find(factor => 1000 * power * factor >= span);
}

class Stretch {
  // These are as in stretch.hpp and inspection.cpp.
  static STEPS_PER_LOAD = 5;
  static MOST_STEPS = 300;
  static LONGEST_PIECE = 10e6;

  constructor(item, step, plot) {
    Object.assign(this, { item, step, plot, from: 0, to: 0, curves: [], marks: [] });
  }

  // Asks only for what it lacks, piece by piece, and forgets what is earlier. It gives up once `wanted` says no.
  async cover(from, to, wanted) {
    const unit = this.step * Stretch.STEPS_PER_LOAD;
    const aligned = time => Math.floor(time / unit) * unit;
    const first = Math.max(0, aligned(from) - unit);
    if (first < this.from || first > this.to) this.to = first;
    this.from = first;
    while (this.to < to && wanted()) {
      const start = aligned(this.to);
      const end = Math.min(to, start + Math.min(this.step * Stretch.MOST_STEPS, Stretch.LONGEST_PIECE));
      const piece = await ask(this.item, { ask: "stretch", from: start, to: end, step: this.step, plot: this.plot });
      const stays = time => time >= first && time < start;
      this.curves = piece.curves.map((curve, index) =>
        ({ ...curve, points: [...(this.curves[index]?.points ?? []).filter(([time]) => stays(time)), ...curve.points] }));
      this.marks = [...this.marks.filter(mark => stays(mark.t)), ...piece.marks];
      this.to = end;
    }
  }
}
