// The mapping graph round this peer, with the state and the backlog of its links.
import {get} from './api.js';
import {count, grid, html, note, tag} from './dom.js';
import {arrow, box, BOX, drawing} from './graph.js';

/** More boxes than this cannot be read, so a large network is drawn only up to this peer's neighbours. */
const MAX_DRAWN = 20;

export function networkView(network) {
  const own = network.mappings.filter(mapping => [mapping.source, mapping.target].includes(network.peer));
  const end = (peer, tables) => `${peer}: ${tables.join(', ')}`;

  async function load() {
    const status = await get('/v1/status');
    const drawn = network.peers.length <= MAX_DRAWN
      ? network.peers.filter(peer => peer !== network.peer)
      : status.links.toSorted((a, b) => a.connected - b.connected).slice(0, MAX_DRAWN).map(link => link.peer);
    const hidden = network.peers.length - drawn.length - 1;
    return [
      html('div', {class: 'drawing'}, graph(network, drawn, status.links)),
      hidden > 0 && note(`Not drawn: ${count(hidden, 'other peer')}.`),
      note(`${count(status.placeholders, 'placeholder')} in the tables.`,
        ` ${count(status.on_one_disk, 'transaction')} on this disk alone.`,
        status.stopped.length > 0 && ` The chase was stopped at ${status.stopped.join(', ')}.`),
      html('h2', {}, 'Links'),
      grid(['Neighbour', 'State', 'Backlog'],
        status.links.map(link => [link.peer, tag(state(link)), link.backlog.toLocaleString('en')])),
      html('h2', {}, 'This peer’s mappings'),
      grid(['Mapping', 'Reads', 'Writes'],
        own.map(mapping => [mapping.name, end(mapping.source, mapping.reads), end(mapping.target, mapping.writes)])),
    ];
  }

  return {head: html('h1', {}, 'Network'), load};
}

const state = link => link.connected ? 'connected' : 'cut';

function graph(network, others, links) {
  const radius = {x: Math.max(270, others.length * 26), y: Math.max(130, others.length * 17)};
  const centre = {x: radius.x + BOX.width / 2 + 4, y: radius.y + BOX.height / 2 + 4};
  const places = new Map(others.map((peer, i) => {
    // With an odd number of places on the ring, no arrow between two of them runs through the centre.
    const angle = Math.PI + 2 * Math.PI * i / (others.length | 1);
    return [peer, {x: centre.x + radius.x * Math.cos(angle), y: centre.y + radius.y * Math.sin(angle)}];
  })).set(network.peer, centre);
  const linkTo = peer => links.find(link => link.peer === peer);

  const between = network.mappings.filter(({source, target}) =>
    source !== target && places.has(source) && places.has(target));
  const arrows = [...Map.groupBy(between, ({source, target}) => `${source} ${target}`).values()].map(mappings => {
    const {source, target} = mappings[0];
    const link = source === network.peer ? linkTo(target) : target === network.peer && linkTo(source);
    const title = mappings.map(mapping => mapping.name).join('\n');
    return arrow(places.get(source), places.get(target), link ? state(link) : 'far', {title, aside: 6});
  });
  const boxes = [...places].map(([peer, at]) => {
    const link = linkTo(peer);
    if (!link) return box(at, peer, '', peer === network.peer ? 'self' : '');
    return box(at, peer, link.backlog ? `${state(link)} · ${link.backlog.toLocaleString('en')}` : state(link), state(link));
  });
  return drawing(2 * centre.x, 2 * centre.y, 'The mappings between the peers', arrows, boxes);
}
