// The two maps of partitions. Each is an image with a pixel for each cell, scaled up.

import { $, blank, colour, count, explain, micros, number, say } from "./tools.js";

/** A sparser grid than this is drawn like a graph. */
const CELLS_MAX = 1 << 21;
const ASPECT = 2;
const RAMP = [[253, 243, 205], [250, 200, 100], [240, 130, 50], [200, 50, 60], [105, 20, 85]];
$("scale").querySelector("i").style.background = `linear-gradient(90deg, ${RAMP.map((c) => `rgb(${c})`)})`;

/** Puts `panes` rectangles side by side, in rows, and returns where a cell of one lies. */
function tile(panes, width, height) {
  const across = Math.max(1, Math.min(panes, Math.round(Math.sqrt((ASPECT * panes * (height + 1)) / (width + 1)))));
  return {
    width: across * (width + 1) - 1,
    height: Math.ceil(panes / across) * (height + 1) - 1,
    place: (pane, i) => [
      (pane % across) * (width + 1) + (i % width),
      Math.floor(pane / across) * (height + 1) + Math.floor(i / width),
    ],
  };
}

/** A line is wrapped like text, and a grid of more than two axes is cut into slices. */
function gridPlan(grid, cells) {
  const axes = grid.filter((tiles) => tiles > 1);
  const width = axes.length < 2 ? Math.ceil(Math.sqrt(ASPECT * cells)) : axes.at(-1);
  const height = axes.length < 2 ? Math.ceil(cells / width) : axes.at(-2);
  const plan = tile(Math.ceil(cells / (width * height)), width, height);
  const place = (id) => plan.place(Math.floor(id / (width * height)), id % (width * height));
  return { ...plan, place, caption: `a grid of ${grid.toReversed().join(" × ")}` };
}

/** A graph has no geometry, so each worker gets a block. */
function graphPlan(shares) {
  const most = Math.max(1, ...shares.map(([, ids]) => ids.length));
  const width = Math.ceil(Math.sqrt(most));
  const plan = tile(Math.max(1, shares.length), width, Math.ceil(most / width));
  return { ...plan, place: (_, worker, i) => plan.place(worker, i), caption: "a block for each worker" };
}

/** Gives each partition a cell. It is done only when the map has changed. */
export function layOut({ version, grid, shares }) {
  const size = grid.reduce((a, b) => a * b, 1);
  const isGrid = grid.length > 0 && size <= CELLS_MAX;
  const { width, height, place, caption } = isGrid ? gridPlan(grid, size) : graphPlan(shares);
  const names = shares.map(([name]) => name);
  const map = { version, width, height, caption, names, hues: names.map(hueOf), partitions: [] };
  map.at = new Int32Array(width * height).fill(-1);
  shares.forEach(([, ids], worker) => ids.forEach((id, i) => {
    const [x, y] = place(id, worker, i);
    map.at[y * width + x] = map.partitions.push({ id, worker, cell: y * width + x }) - 1;
  }));
  return map;
}

/** By name, so that a worker keeps its colour. Names that differ by one lie far apart. */
function hueOf(name) {
  const n = (name.match(/\d+|\D/g) ?? []).reduce((h, part) => (h * 13 + (+part || 0)) % 100003, 0);
  const hue = (n * 137.508) % 360;
  const light = [0.62, 0.72, 0.52][n % 3];
  return [0, 8, 4].map((offset) => {
    const k = (offset + hue / 30) % 12;
    return 255 * (light - 0.55 * Math.min(light, 1 - light) * Math.max(-1, Math.min(k - 3, 9 - k, 1)));
  });
}

function heat(share) {
  const at = Math.max(0, Math.min(0.999, share)) * (RAMP.length - 1);
  const [low, high] = [RAMP[Math.floor(at)], RAMP[Math.floor(at) + 1]];
  return low.map((value, i) => value + (high[i] - value) * (at % 1));
}

/** The lines between cells that different workers own. */
function borders(map) {
  const owner = (cell) => map.partitions[map.at[cell]]?.worker;
  const path = new Path2D();
  for (const { cell, worker } of map.partitions) {
    const [x, y] = [cell % map.width, Math.floor(cell / map.width)];
    if (x + 1 < map.width && (owner(cell + 1) ?? worker) !== worker) path.moveTo(x + 1, y), path.lineTo(x + 1, y + 1);
    if ((owner(cell + map.width) ?? worker) !== worker) path.moveTo(x, y + 1), path.lineTo(x + 1, y + 1);
  }
  return path;
}

function paint(canvas, map, colourOf, describe) {
  const image = new ImageData(map.width, map.height);
  map.partitions.forEach(({ cell }, i) => {
    const rgb = colourOf(i);
    image.data.set(rgb ?? [128, 128, 128], 4 * cell);
    image.data[4 * cell + 3] = rgb ? 255 : 50;
  });
  const source = new OffscreenCanvas(map.width, map.height);
  source.getContext("2d").putImageData(image, 0, 0);
  const { pen, width, height } = blank(canvas);
  const scale = Math.min(width / map.width, height / map.height);
  const [left, top] = [(width - scale * map.width) / 2, (height - scale * map.height) / 2];
  pen.translate(left, top);
  pen.scale(scale, scale);
  pen.imageSmoothingEnabled = scale < 1;
  pen.drawImage(source, 0, 0);
  if (scale >= 5) {
    Object.assign(pen, { strokeStyle: colour("card"), lineWidth: Math.min(2, scale / 8) / scale, lineCap: "square" });
    pen.stroke((map.borders ??= borders(map)));
  }
  explain(canvas, (x, y) => {
    const [column, row] = [Math.floor((x - left) / scale), Math.floor((y - top) / scale)];
    const i = column >= 0 && column < map.width ? map.at[row * map.width + column] : -1;
    return i >= 0 ? describe(i) : null;
  });
}

export function drawMaps(map, job) {
  const loads = job.map === map.version ? job.loads_us : [];
  const known = Float64Array.from(loads.filter(Boolean)).sort();
  const [least, typicalMost] = [known[0], known[Math.floor(known.length * 0.995)]];
  // An even job must look even, and not like noise stretched over the whole ramp.
  const most = Math.max(typicalMost, Math.ceil(1.5 * least));
  const describe = (i) => {
    const { id, worker } = map.partitions[i];
    const load = loads[i] ? `${micros(loads[i])} an iteration` : "not measured yet";
    return `partition ${number(id)} on worker ${map.names[worker]}\n${load}`;
  };
  const isEmpty = map.partitions.length === 0;
  say("layout", isEmpty ? "none are placed" : `${count(map.partitions.length, "partition")} in ${map.caption}`);
  $("scale").hidden = known.length === 0;
  say("load-least", known.length && micros(least));
  say("load-most", known.length && micros(most));
  paint($("owners"), map, (i) => map.hues[map.partitions[i].worker], describe);
  paint($("loads"), map, (i) => (loads[i] ? heat((loads[i] - least) / (most - least)) : null), describe);
}
