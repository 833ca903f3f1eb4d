// The parts that both graphs are drawn from.
import {shorten, svg} from './dom.js';

export const BOX = {width: 132, height: 44};

const HEAD = 9;

export const drawing = (width, height, label, ...parts) =>
  svg('svg', {viewBox: `0 0 ${width} ${height}`, width, role: 'img', 'aria-label': label}, parts);

/** A box round the point `at`. */
export function box(at, title, detail, kind) {
  return svg('g', {class: `node ${kind}`, transform: `translate(${at.x} ${at.y})`},
    svg('title', {}, `${title} ${detail}`),
    svg('rect', {x: -BOX.width / 2, y: -BOX.height / 2, rx: 8, ...BOX}),
    svg('text', {y: detail ? -3 : 5}, shorten(title, 14)),
    svg('text', {y: 13, class: 'detail'}, shorten(detail, 21)));
}

/** An arrow between the edges of two boxes, moved `aside` to its right so that one the other way can pass. */
export function arrow(from, to, kind, {label = '', title = label, aside = 0}) {
  const [dx, dy] = [to.x - from.x, to.y - from.y];
  const length = Math.hypot(dx, dy);
  const inBox = length * Math.min(BOX.width / 2 / Math.abs(dx), BOX.height / 2 / Math.abs(dy)) + 4 + aside;
  const end = length - inBox;
  const angle = Math.atan2(dy, dx) * 180 / Math.PI;
  return svg('g', {class: `edge ${kind}`, transform: `translate(${from.x} ${from.y}) rotate(${angle}) translate(0 ${aside})`},
    svg('title', {}, title),
    svg('line', {x1: inBox, x2: end - HEAD}),
    svg('path', {d: `M${end} 0l${-HEAD} -4.5v9z`}),
    svg('text', {x: length / 2, y: -7}, shorten(label, Math.floor((end - inBox) / 6))));
}
