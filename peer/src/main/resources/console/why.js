// Where a row came from: a graph of the routes that lead here, and every value that reached each cell.
import {parseJson, why} from './api.js';
import {count, grid, html, note, tag} from './dom.js';
import {arrow, box, BOX, drawing} from './graph.js';
import {reason} from './undo.js';
import {keyText, show, tableLink} from './values.js';

const COLUMN = 310;
const LINE = 76;

/** From the strongest. A route is drawn in the strongest state of what it brought. */
const STATES = ['shown', 'agrees', 'arriving', 'held', 'hidden', 'overridden', 'lost', 'filled', 'removed'];

export function whyView(network, refresh, table, keyJson) {
  const key = parseJson(keyJson);

  const line = (column, value, source) => [
    column,
    value,
    tag(source.state),
    [source.transaction, html('small', {title: `Stamp ${source.stamp}`}, new Date(source.time).toLocaleString())],
    source.route.join(' → ') || 'entered here',
    reason(network.peer, {table, key}, source, refresh),
  ];

  async function load() {
    const {row, existence, cells} = await why(table, key);
    const valued = cells.filter(cell => cell.sources.length);
    const sources = [...existence, ...valued.flatMap(cell => cell.sources)];
    return [
      !row && note('This peer does not show the row.'),
      sources.length > 0 && [
        html('div', {class: 'drawing'}, graph(network, table, sources, valued)),
        grid(['Column', 'Value', 'State', 'Entered in', 'Through', 'Why'], [
          ...existence.map((source, i) => line(i ? '' : html('em', {}, 'the row itself'), '', source)),
          ...valued.flatMap(cell => cell.sources.map((source, i) => line(i ? '' : cell.column, show(source.value), source))),
        ]),
      ],
    ];
  }

  return {head: html('h1', {}, html('a', {href: tableLink(table)}, table), `: ${keyText(key)}`), load};
}

/** A tree with the row at its root: routes that end in the same mappings share those boxes. */
function tree(network, sources, cells) {
  const node = (title, mapping) => ({title, mapping, states: [], before: new Map()});
  const child = (parent, id, make) => parent.before.get(id) ?? parent.before.set(id, make()).get(id);
  const root = node(network.peer);
  for (const source of sources) {
    let at = root;
    const path = [];
    for (const name of source.route.toReversed()) {
      const mapping = network.mappings.find(candidate => candidate.name === name);
      path.push(at = child(at, name, () => ({...node(mapping?.source ?? '?', name), detail: mapping?.reads.join(', ')})));
    }
    path.push(at = child(at, source.transaction, () => ({...node(source.origin), columns: new Set()})));
    const cell = cells.find(candidate => candidate.sources.includes(source));
    if (cell) at.columns.add(cell.column);
    for (const passed of path) passed.states.push(source.state);
  }
  return root;
}

function graph(network, table, sources, cells) {
  const root = {...tree(network, sources, cells), detail: table};
  const hops = Math.max(...sources.map(source => source.route.length));
  const parts = [];
  let leaves = 0;

  function place(node, x) {
    const before = [...node.before.values()];
    const places = before.map(other => place(other, x - (other.mapping ? COLUMN : COLUMN * 0.6)));
    const at = {x, y: before.length ? (places[0].y + places.at(-1).y) / 2 : LINE * (leaves++ + 0.5)};
    const state = other => STATES.find(candidate => other.states.includes(candidate));
    before.forEach((other, i) => parts.push(arrow(places[i], at, state(other), {label: other.mapping})));
    parts.push(node.columns
      ? box(at, [...node.columns].join(', ') || 'the row', `entered at ${node.title}`, `entry ${state(node)}`)
      : box(at, node.title, node.detail ?? '', node === root ? 'self' : ''));
    return at;
  }

  const width = COLUMN * (hops + 0.6) + BOX.width + 8;
  place(root, width - BOX.width / 2 - 4);
  return drawing(width, LINE * leaves, `The row comes from ${count(leaves, 'source')}`, parts);
}
