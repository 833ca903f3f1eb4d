// Draws the mappings round one peer. A node is {peer, href, state, detail}, and an edge {source, target, state, title}.
import {shorten, svg} from './dom.js';

const HEAD = 9;

const drawing = (width, height, ...parts) =>
  svg('svg', {viewBox: `0 0 ${width} ${height}`, width, role: 'figure', 'aria-label': 'The mappings between the peers'}, parts);

const frame = (node, at, {width, height}, ...texts) =>
  svg('a', {href: node.href, class: `node ${node.state}`, transform: `translate(${at.x} ${at.y})`},
    svg('title', {}, `${node.peer} ${node.detail}`),
    svg('rect', {x: -width / 2, y: -height / 2, rx: 7, width, height}),
    texts);

/** Names often differ only at their ends, so a long one is narrowed, and then loses its middle. */
function name(peer, attributes, chars, width) {
  const text = peer.length > 2 * chars ? `${peer.slice(0, chars - 1)}…${peer.slice(-chars)}` : peer;
  return svg('text', {...attributes, ...peer.length > chars && {textLength: width, lengthAdjust: 'spacingAndGlyphs'}}, text);
}

const BOX = {width: 150, height: 44};

const box = (node, at) => frame(node, at, BOX,
  name(node.peer, {y: node.detail ? -3 : 5}, 16, BOX.width - 12),
  svg('text', {y: 13, class: 'detail'}, shorten(node.detail, 24)));

const head = (x, y, direction) => svg('path', {class: 'head', d: `M${x} ${y}l${-direction * HEAD} -4.5v9z`});

/** For a few peers: all of them on a ring round the centre, with every edge. */
export function ring(centre, others, edges) {
  const radius = {x: Math.max(290, others.length * 34), y: Math.max(140, others.length * 22)};
  const middle = {x: radius.x + BOX.width / 2 + 4, y: radius.y + BOX.height / 2 + 4};
  const places = new Map(others.map(({peer}, i) => {
    // With an odd number of places on the ring, no arrow between two of them runs through the centre.
    const angle = Math.PI + 2 * Math.PI * i / (others.length | 1);
    return [peer, {x: middle.x + radius.x * Math.cos(angle), y: middle.y + radius.y * Math.sin(angle)}];
  })).set(centre.peer, middle);
  return drawing(2 * middle.x, 2 * middle.y,
    edges.map(edge => arrow(edge, places.get(edge.source), places.get(edge.target))),
    [centre, ...others].map(node => box(node, places.get(node.peer))));
}

/** Between the rims of two boxes, and moved to its right so that one the other way can pass. */
function arrow(edge, from, to) {
  const [dx, dy] = [to.x - from.x, to.y - from.y];
  const length = Math.hypot(dx, dy);
  const inBox = length * Math.min(BOX.width / 2 / Math.abs(dx), BOX.height / 2 / Math.abs(dy)) + 10;
  const angle = Math.atan2(dy, dx) * 180 / Math.PI;
  return svg('g', {class: `edge ${edge.state}`, transform: `translate(${from.x} ${from.y}) rotate(${angle}) translate(0 6)`},
    svg('title', {}, edge.title),
    svg('path', {d: `M${inBox} 0H${length - inBox - HEAD}`}),
    head(length - inBox, 0, 1));
}

const STRIP = {width: 270, height: 24};
const FAN = {width: 900, line: 29};

/** For a large network: the centre's neighbours in a column on each side, which stays legible however many they are. */
export function fan(centre, neighbours, edges) {
  const lines = Math.ceil(neighbours.length / 2);
  const middle = {x: FAN.width / 2, y: Math.max(lines, 2) * FAN.line / 2};
  const spokes = neighbours.map((node, i) => {
    const side = i % 2 ? 1 : -1;
    const at = {x: middle.x + side * (middle.x - STRIP.width / 2 - 2), y: middle.y + FAN.line * ((i >> 1) - (lines - 1) / 2)};
    const start = middle.x + side * BOX.width / 2;
    const end = at.x - side * (STRIP.width / 2 + 2);
    const bend = end - side * 3 * HEAD;
    const half = (start + bend) / 2;
    const own = edges.filter(edge => [edge.source, edge.target].includes(node.peer));
    return [
      svg('g', {class: `edge ${own[0].state}`},
        svg('title', {}, own.map(edge => edge.title).join('\n')),
        svg('path', {d: `M${start} ${middle.y}C${half} ${middle.y} ${half} ${at.y} ${bend} ${at.y}H${end}`}),
        own.map(edge => edge.target === node.peer ? head(end, at.y, side) : head(bend, at.y, -side))),
      frame(node, at, STRIP,
        name(node.peer, {x: 8 - STRIP.width / 2, y: 4, class: 'left'}, 14, STRIP.width / 2 - 12),
        svg('text', {x: STRIP.width / 2 - 8, y: 4, class: 'detail right'}, shorten(node.detail, 24))),
    ];
  });
  return drawing(FAN.width, 2 * middle.y, spokes, box(centre, middle));
}
