// Machines against time, with those that caused the most waiting first.

import { $, blank, clock, colour, explain, percent, say, size } from "./tools.js";

/** What is stacked in a cell, from the bottom. The rest of it is waiting. */
const USES = [["computing", "tasks"], ["sending", "checkpoint"], ["stolen", "recovery"]];
const PHASES = { save: "checkpoint", move: "patch", recovery: "recovery" };
const [ROW_HEIGHT, TOP, BOTTOM, NAMES_WIDTH_MAX, CAUSED_WIDTH] = [20, 20, 18, 220, 130];
/** The series cover no more than this. */
const SPAN_MS_MAX = 600000;

const share = (usage, use) => usage[`${use}_us`] / (usage.held_us || 1);
const shares = (usage) => ["computing", "sending", "stolen", "waiting"].map((use) => `${percent(share(usage, use))} ${use}`).join(", ");

export function drawMachines({ account }) {
  const rows = account?.machines.filter((machine) => machine.series.length) ?? [];
  $("machines").style.height = `${TOP + Math.max(2, rows.length) * ROW_HEIGHT + BOTTOM}px`;
  const { pen, width, height } = blank($("machines"));
  say("machines-shown", rows.length < account?.machines.length && `the first ${rows.length} of ${account.machines.length}`);
  if (!rows.length) return;
  const left = Math.min(NAMES_WIDTH_MAX, Math.max(40, ...rows.map(({ name }) => pen.measureText(name).width))) + 8;
  const right = width - CAUSED_WIDTH;
  const until = account.took_us / 1000;
  const from = Math.max(0, until - SPAN_MS_MAX);
  const x = (ms) => left + ((right - left) * Math.max(0, ms - from)) / (until - from);
  const step = (right - left) / rows[0].series.length;
  const causedInAll = account.machines.reduce((sum, machine) => sum + machine.usage.caused_us, 0) || 1;
  const box = (name, ...place) => Object.assign(pen, { fillStyle: colour(name) }).fillRect(...place);
  const write = (name, textAlign, ...what) => Object.assign(pen, { fillStyle: colour(name), textAlign }).fillText(...what);
  const [hole, disk, ...colours] = ["hole", "control", ...USES.map((use) => use[1])].map(colour);

  rows.forEach(({ name, usage, series }, row) => {
    const [top, tall] = [TOP + row * ROW_HEIGHT, ROW_HEIGHT - 5];
    write("ink", "right", name, left - 8, top + tall / 2, left - 8);
    series.forEach((cell, column) => {
      const [at, wide] = [Math.round(left + column * step), Math.round(left + (column + 1) * step) - Math.round(left + column * step)];
      const stripe = (fillStyle, y, length) => Object.assign(pen, { fillStyle }).fillRect(at, y, wide, length);
      if (cell.held_us) stripe(hole, top, tall);
      let y = top + tall;
      USES.forEach(([use], i) => stripe(colours[i], (y -= tall * share(cell, use)), tall * share(cell, use)));
      stripe(disk, top + tall, 3 * share(cell, "disk"));
    });
    box("imbalance", right + 56, top + 3, ((CAUSED_WIDTH - 56) * usage.caused_us) / (rows[0].usage.caused_us || 1), tall - 6);
    write("ink", "right", percent(usage.caused_us / causedInAll), right + 50, top + tall / 2);
  });

  const phases = account.phases.filter((phase) => phase.kind in PHASES).map((phase) => {
    const ended = phase.ended_us ? (phase.began_us + phase.ended_us) / 1000 : until;
    const began = x(phase.began_us / 1000);
    return { ...phase, began, wide: ended < from ? 0 : Math.max(2, x(ended) - began) };
  });
  phases.forEach(({ kind, began, wide }) => box(PHASES[kind], began, 5, wide, 8));
  write("dim", "right", "phases", left - 8, 9);
  write("dim", "right", "of the waiting caused", width, 9);
  ["left", "center", "right"].forEach((align, i) => {
    write("dim", align, clock(account.began_ms + from + (i * (until - from)) / 2), left + (i * (right - left)) / 2, height - 8);
  });

  explain($("machines"), (px, py) => {
    const phase = py < TOP && phases.findLast(({ began, wide }) => px >= began && px <= began + wide);
    if (phase) return [`A ${phase.kind}`, ...phase.last.map(([name, why]) => `${name}: ${why}`)].join("\n");
    const machine = rows[Math.floor((py - TOP) / ROW_HEIGHT)];
    if (!machine) return null;
    const cell = machine.series[Math.floor((px - left) / step)];
    const usage = cell ?? machine.usage;
    const awaited = machine.waited_for.map(([name]) => (name === machine.name ? "its own tasks" : name)).join(", ");
    const lines = [`${machine.name}${cell ? "" : ", in all"}: ${shares(usage)}`, `Its disk was busy for ${percent(share(usage, "disk"))}, and it sent ${size(usage.sent_bytes)}`];
    return [...lines, ...(awaited ? [`It has waited longest for ${awaited}`] : [])].join("\n");
  });
}
