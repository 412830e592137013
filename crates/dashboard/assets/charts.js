// The timeline.

import { $, blank, clock, colour, explain, number, rounded } from "./tools.js";

const LANES = [["patch", "patches"], ["checkpoint", "checkpoints"], ["recovery", "recoveries"], ["leader", "new leaders"]];
const LANE_HEIGHT = 15;
const BUCKETS_MAX = 120;

function rule(pen, label, left, right, y) {
  pen.fillStyle = colour("line");
  pen.fillRect(left, Math.round(y), right - left, 1);
  Object.assign(pen, { fillStyle: colour("dim"), textAlign: "right" });
  pen.fillText(label, left - 8, y);
}

/** Iterations a second in equal buckets. Those that were committed together share their time. */
function speeds(progress, from, until) {
  const buckets = Math.max(1, Math.min(BUCKETS_MAX, progress.length >> 1, Math.floor((until - from) / 500)));
  const span = (until - from) / buckets;
  let next = 1;
  const reached = Array.from({ length: buckets + 1 }, (_, i) => {
    const time = from + i * span;
    while (next < progress.length && progress[next][0] < time) next += 1;
    const [a, b] = [progress[next - 1], progress[next]];
    return b ? a[1] + ((b[1] - a[1]) * (time - a[0])) / (b[0] - a[0] || 1) : a[1];
  });
  return reached.slice(1).map((iterations, i) => (1000 * (iterations - reached[i])) / span);
}

export function drawTimeline(job) {
  const { pen, width, height } = blank($("timeline"));
  if (job.progress.length < 2) return;
  const [from, last] = [job.progress[0][0], job.progress.at(-1)[0]];
  const isLive = ["running", "waiting"].includes(job.state);
  const until = Math.max(from + 1, isLive ? job.now : last);
  const [left, right, top, bottom] = [76, width - 6, 8, height - 22 - LANES.length * LANE_HEIGHT];
  const x = (time) => left + ((right - left) * (time - from)) / (until - from);
  const rates = speeds(job.progress, from, Math.max(from + 1, last));
  const most = Math.max(...rates) || 1;
  const step = (x(last) - left) / rates.length;

  rule(pen, rounded(most), left, right, top);
  rule(pen, "0", left, right, bottom);
  pen.beginPath();
  rates.forEach((rate, i) => [i, i + 1].forEach((edge) => pen.lineTo(left + edge * step, bottom - ((bottom - top) * rate) / most)));
  Object.assign(pen, { strokeStyle: colour("tasks"), fillStyle: `${colour("tasks")}30`, lineWidth: 1.5, lineJoin: "round" });
  pen.stroke();
  pen.lineTo(x(last), bottom);
  pen.lineTo(left, bottom);
  pen.fill();

  const laneY = (lane) => bottom + (lane + 1) * LANE_HEIGHT;
  const marks = LANES.flatMap(([kind, label], lane) => {
    rule(pen, label, left, right, laneY(lane));
    pen.fillStyle = colour(kind);
    return job.events.filter((event) => event.kind === kind && event.time >= from).map((event) => {
      pen.beginPath();
      pen.arc(x(event.time), laneY(lane), 4, 0, 2 * Math.PI);
      pen.fill();
      return { x: x(event.time), y: laneY(lane), event };
    });
  });
  pen.fillStyle = colour("dim");
  ["left", "center", "right"].forEach((align, i) => {
    pen.textAlign = align;
    pen.fillText(clock(from + (i * (until - from)) / 2), left + (i * (right - left)) / 2, height - 6);
  });

  explain($("timeline"), (px, py) => {
    const event = marks.findLast((mark) => Math.hypot(mark.x - px, mark.y - py) < 7)?.event;
    if (event) return `${clock(event.time)}, iteration ${number(event.iteration)}\n${event.text}`;
    const rate = rates[Math.floor((px - left) / step)];
    return py < bottom && rate !== undefined ? `${rounded(rate)} iterations a second` : null;
  });
}
