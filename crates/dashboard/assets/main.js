// Asks for news once a second while the page can be seen, and draws it.

import { drawTimeline } from "./charts.js";
import { drawMachines } from "./machines.js";
import { drawMaps, layOut } from "./maps.js";
import { isStalled, showCluster, showEvents, showFigures, showKernels, showLostTime, showMemory } from "./panels.js";
import { $, say } from "./tools.js";

const PERIOD_MS = 1000;
let job = null;
let map = null;
let wake = () => {};

async function get(what, name) {
  const query = name === undefined ? "" : `?${new URLSearchParams({ name })}`;
  const response = await fetch(`api/${what}${query}`, { signal: AbortSignal.timeout(15000) });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

/** The job in the address, or else the latest that runs, or else the latest. */
function choose(jobs) {
  const named = new URLSearchParams(location.hash.slice(1)).get("job");
  const find = (test) => jobs.findLast(test);
  return (find((j) => j.name === named) ?? find((j) => j.state === "running") ?? jobs.at(-1))?.name;
}

function draw() {
  $("job").hidden = !job;
  if (!job) return;
  const began = performance.now();
  showFigures(job);
  showLostTime(job);
  showKernels(job);
  showMemory(job);
  showEvents(job);
  drawMaps(map, job);
  drawMachines(job);
  drawTimeline(job);
  // For whoever measures the page.
  document.body.dataset.drawMs = (performance.now() - began).toFixed(1);
}

async function refresh() {
  const cluster = await get("cluster");
  const name = choose(cluster.jobs);
  showCluster(cluster, name);
  const fresh = name === undefined ? null : await get("job", name);
  if (fresh?.error && cluster.leader) say("alert", `This may be out of date: ${fresh.error}`);
  if (fresh?.name !== undefined && fresh.map !== map?.version) map = layOut(await get("map", name));
  job = fresh?.name === undefined ? null : fresh;
  draw();
  const isWorthAsking = job && !job.error && isStalled(job);
  say("why", isWorthAsking ? (await get("why", name)).why : null);
}

addEventListener("resize", draw);
addEventListener("hashchange", () => wake());
addEventListener("visibilitychange", () => wake());
for (;;) {
  if (!document.hidden) {
    await refresh().catch((error) => say("alert", `No news from stencil dashboard: ${error.message}`));
  }
  await new Promise((resolve) => setTimeout((wake = resolve), PERIOD_MS));
}
