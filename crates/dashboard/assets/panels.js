// The parts of the page that are text.

import { $, clock, count, duration, element, micros, number, percent, rounded, say, size } from "./tools.js";

const LOSSES = [
  ["network", "network", "Waiting", "for halos and earlier tasks"],
  ["imbalance", "imbalance", "Imbalance", "idle while the busiest worker works"],
  ["control", "control", "No grant", "waiting for the driver or the controller"],
  ["checkpoints_and_moves", "checkpoint", "Checkpoints, moves", "the slowdown while one is in flight"],
  ["recovery", "recovery", "Recovery", "stalls after failures, and replay"],
  ["spares", "spares", "Spares", "workers held in reserve"],
];
const ROWS_SHOWN = 100;
const SPEED_WINDOW_MS = 10000;

const sum = (parts) => Object.values(parts).reduce((a, b) => a + b, 0);
const share = (parts, key) => parts[key] / (sum(parts) || 1);
const isOver = (job) => ["finished", "failed", "cancelled"].includes(job.state);

function dot(colour) {
  const made = element("i", "dot");
  made.style.background = `var(--${colour})`;
  return made;
}

/** A table's cell, with a bar that fills this share of it. */
function bar(share, colour) {
  const made = element("div", "bar");
  Object.assign(made.style, { width: `${100 * share}%`, background: `var(--${colour})` });
  return element("td", "", made);
}

/** Replaces children only if they differ, so that a selection or a click survives. */
function fill(parent, children) {
  const isSame = (child, i) => child.isEqualNode(parent.children[i]);
  if (children.length !== parent.children.length || !children.every(isSame)) {
    parent.replaceChildren(...children);
  }
}

/** Iterations a second over the last commits, or over the whole job once it has ended. */
function speed(job) {
  const last = job.progress.at(-1);
  if (!last) return 0;
  const recent = job.progress.findLast(([time]) => time <= last[0] - SPEED_WINDOW_MS);
  const first = isOver(job) || !recent ? job.progress[0] : recent;
  return (1000 * (last[1] - first[1])) / (last[0] - first[0] || 1);
}

/** Whether the job has been silent for much longer than is usual for it. */
export function isStalled(job) {
  if (job.state !== "running") return !["finished", "cancelled"].includes(job.state);
  const [before, last] = [job.progress.at(-2), job.progress.at(-1)];
  return !!last && job.now - last[0] > Math.max(4000, before ? 3 * (last[0] - before[0]) : 0);
}

export function showCluster(cluster, chosen) {
  const latest = new Map(cluster.jobs.map((job) => [job.name, job.state]));
  const links = [...latest].reverse().map(([name, state]) => {
    const link = element("a", "", name, element("small", state, state));
    link.href = `#${new URLSearchParams({ job: name })}`;
    if (name === chosen) link.setAttribute("aria-current", "page");
    return link;
  });
  fill($("jobs"), links);
  $("empty").hidden = chosen !== undefined || !!cluster.error;
  if (cluster.error) return say("alert", `This may be out of date: ${cluster.error}`);
  if (!cluster.leader) return say("alert", "No controller leads, so this may be out of date.");
  say("alert");
  const { counts } = cluster;
  const facts = [
    count(counts.machines, "machine"),
    count(counts.workers, "worker"),
    count(counts.cores, "core"),
    counts.machines_excluded && `${count(counts.machines_excluded, "machine")} kept idle`,
    `${counts.controllers} of ${count(counts.controllers + counts.controllers_silent, "controller")}`,
    `leader on ${cluster.leader}`,
  ];
  say("cluster", facts.filter(Boolean).join(" · "));
}

export function showFigures(job) {
  const rate = job.state === "running" && isStalled(job) ? 0 : speed(job);
  const hasEta = job.state === "running" && job.iterations > job.iteration && rate > 0;
  document.title = `${job.name} · Stencil`;
  say("iteration", number(job.iteration));
  say("expected", job.iterations ? `of ${count(job.iterations, "iteration")}` : "iterations");
  $("done").value = job.iterations ? job.iteration / job.iterations : 0;
  say("left", hasEta ? `about ${duration((1000 * (job.iterations - job.iteration)) / rate)} left` : job.state);
  say("speed", rounded(rate));
  const spares = job.spares ? `, and ${count(job.spares, "spare")}` : "";
  say("size", `${count(job.partitions, "partition")} on ${count(job.workers, "worker")}${spares}`);
  say("goodput", sum(job.total) ? percent(share(job.total, "tasks")) : "–");
  const lately = sum(job.recent) && !isOver(job) ? `${percent(share(job.recent, "tasks"))} now; ` : "";
  say("held", `${lately}${rounded(sum(job.total) / 3.6e9)} core-hours held`);
  say("age", isOver(job) || ["queued", "suspended"].includes(job.state) ? "–" : duration(job.now - job.unsaved_since));
  say("saved", job.checkpoint === null ? "none saved yet" : `iteration ${number(job.checkpoint)}`);
  say("policy", job.policy);
}

export function showLostTime(job) {
  const most = Math.max(0.01, ...LOSSES.map(([key]) => share(job.total, key)));
  const rows = LOSSES.map(([key, colour, title, meaning]) =>
    element("tr", "",
      element("td", "", dot(colour), title),
      element("td", "dim", meaning),
      bar(share(job.total, key) / most, colour),
      element("td", "number", percent(share(job.total, key))),
      element("td", "number dim", isOver(job) ? "–" : percent(share(job.recent, key)))));
  fill($("lost").tBodies[0], rows);
}

export function showKernels(job) {
  const total = sum(job.kernels.map((time) => time.iteration_ns)) || 1;
  const rows = job.kernels.slice(0, ROWS_SHOWN).map(({ kernel, iteration_ns }) =>
    element("tr", "",
      element("td", "", kernel),
      bar(iteration_ns / total, "tasks"),
      element("td", "number", percent(iteration_ns / total)),
      element("td", "number dim", micros(Math.ceil(iteration_ns / 1000)))));
  fill($("kernels"), rows);
}

export function showMemory(job) {
  const used = (worker) => Math.max(worker.resident_bytes, worker.field_bytes);
  const rows = job.memory.slice(0, ROWS_SHOWN).map((worker) =>
    element("tr", "",
      element("td", "", worker.worker),
      bar(used(worker) / (used(job.memory[0]) || 1), "checkpoint"),
      element("td", "number", worker.resident_bytes ? size(worker.resident_bytes) : "–"),
      element("td", "number dim", `fields: ${size(worker.field_bytes)} of ${size(worker.field_bytes_max)}`)));
  fill($("memory"), rows);
}

export function showEvents(job) {
  const rows = job.events.slice(-ROWS_SHOWN).reverse().map((event) =>
    element("tr", "",
      element("td", "dim", dot(event.kind), clock(event.time)),
      element("td", "number dim", number(event.iteration)),
      element("td", "", event.text)));
  fill($("events"), rows);
}
