// Small things that every panel uses. Text from the cluster never becomes HTML.

export const $ = (id) => document.getElementById(id);
export const colour = (name) => getComputedStyle(document.body).getPropertyValue(`--${name}`);
export const number = (n) => n.toLocaleString("en");
export const rounded = (n) => number(Number(n.toPrecision(3)));
export const percent = (share) => `${(100 * share).toFixed(1)}%`;
export const count = (n, noun) => `${number(n)} ${noun}${n === 1 ? "" : "s"}`;
export const clock = (ms) => new Date(ms).toLocaleTimeString("en-GB");
export const micros = (us) => (us < 1000 ? `${us} µs` : `${rounded(us / 1000)} ms`);

export function size(bytes) {
  const power = Math.min(4, Math.floor(Math.log2(bytes || 1) / 10));
  return `${rounded(bytes / 1024 ** power)} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

export function duration(ms) {
  const s = Math.max(0, Math.round(ms / 1000));
  if (s < 120) return `${s} s`;
  if (s < 7200) return `${Math.round(s / 60)} min`;
  return s < 172800 ? `${(s / 3600).toFixed(1)} h` : `${(s / 86400).toFixed(1)} days`;
}

export function element(tag, className, ...children) {
  const made = Object.assign(document.createElement(tag), { className });
  made.append(...children);
  return made;
}

/** Shows `text` in an element, or hides the element if there is none. */
export function say(id, text) {
  Object.assign($(id), { textContent: text ?? "", hidden: !text });
}

/** Clears a canvas, and returns its pen and its size in CSS pixels. */
export function blank(canvas) {
  const [width, height] = [canvas.clientWidth, canvas.clientHeight];
  Object.assign(canvas, { width: width * devicePixelRatio, height: height * devicePixelRatio });
  const pen = canvas.getContext("2d");
  pen.scale(devicePixelRatio, devicePixelRatio);
  pen.font = "11px Inter, system-ui, sans-serif";
  pen.textBaseline = "middle";
  return { pen, width, height };
}

/** While the pointer is over `canvas`, shows what `describe(x, y)` returns. */
export function explain(canvas, describe) {
  canvas.onpointerleave = () => say("tip");
  canvas.onpointermove = (pointer) => {
    say("tip", describe(pointer.offsetX, pointer.offsetY));
    const tip = $("tip");
    tip.style.left = `${Math.min(pointer.clientX + 14, innerWidth - tip.offsetWidth - 24)}px`;
    tip.style.top = `${Math.min(pointer.clientY + 14, innerHeight - tip.offsetHeight - 4)}px`;
  };
}
