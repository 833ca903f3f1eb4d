// The mapping graph round one peer, this one at first, with the state and the backlog of that peer's links.
import {getAt} from './api.js';
import {count, digits, grid, html, note, problem, tag} from './dom.js';
import {fan, ring} from './graph.js';
import {summarise} from './summary.js';
import {guestForm} from './tokens.js';
import {address} from './values.js';

/** With more peers than this, a drawing of all edges cannot be read. */
const MOST_ON_A_RING = 12;

const PATIENCE_MS = 2500;

const href = peer => address('network', peer);

const state = link => !link ? 'unknown' : link.connected ? 'connected' : 'cut';

export function networkView(network, refresh, centre = network.peer) {
  if (!network.peers.includes(centre)) throw new RangeError(centre);
  const isOwn = ({source, target}) => source === centre || target === centre;
  const own = network.mappings.filter(isOwn);
  const circles = byDistance(network, centre);
  const neighbours = circles[0] ?? [];
  const isSmall = network.peers.length <= MOST_ON_A_RING;

  function graph(links, troubledFirst) {
    const node = peer => {
      const link = links.get(peer);
      const detail = link ? state(link) + (link.backlog ? ` · ${digits(link.backlog)}` : '') : '';
      return {peer, href: href(peer), state: peer === centre ? 'self' : state(link), detail};
    };
    const drawn = (isSmall ? network.mappings : own).filter(({source, target}) => source !== target);
    const edges = [...Map.groupBy(drawn, ({source, target}) => `${source} ${target}`).values()].map(mappings => {
      const {source, target} = mappings[0];
      const link = isOwn({source, target}) && links.get(source === centre ? target : source);
      return {source, target, state: state(link), title: mappings.map(mapping => mapping.name).join('\n')};
    });
    return isSmall
      ? ring(node(centre), network.peers.filter(peer => peer !== centre).map(node), edges)
      : fan(node(centre), troubledFirst.map(node), edges);
  }

  const names = (source, target) => own
    .filter(mapping => mapping.source === source && mapping.target === target)
    .map(({name, reads, writes}) => html('div', {title: `Reads ${reads.join(', ')}; writes ${writes.join(', ')}`}, name));

  const line = (peer, link) => [
    html('a', {href: href(peer)}, peer),
    tag(state(link)),
    link && digits(link.backlog),
    link?.connected && digits(link.incoming),
    names(centre, peer),
    names(peer, centre),
  ];

  let outcome;
  let askedAt = null;

  /** A peer that is silent must not hold up the drawing, or this peer's status. */
  function ask() {
    if (askedAt !== null) return;
    askedAt = performance.now();
    getAt(network, centre, '/v1/status').then(status => ({status}), error => ({error})).then(async answer => {
      outcome = answer;
      askedAt = Infinity;
      await refresh();
      askedAt = null;
    });
  }

  async function load() {
    ask();
    const {status, error} = performance.now() - askedAt > PATIENCE_MS ? {error: {message: `${centre} is not answering.`}} : outcome ?? {};
    const {mood, phrases} = status && centre !== network.peer ? summarise(status, false) : {};
    const links = new Map(status?.links.map(link => [link.peer, link]));
    const troubledFirst = neighbours.toSorted((a, b) => (links.get(a)?.connected ?? 1) - (links.get(b)?.connected ?? 1));
    const inside = names(centre, centre);
    return [
      error?.message && problem(error.message),
      phrases && (mood || status.held > 0 ? problem : note)(`${centre}: ${phrases.join(' · ')}`),
      error?.status === 401 && [note(`Only ${centre} knows the state of its links.`), guestForm(centre, refresh)],
      html('div', {class: 'drawing'}, graph(links, troubledFirst)),
      status && note(`${count(status.placeholders, 'placeholder')} in the tables.`,
        ` ${count(status.on_one_disk, 'transaction')} on its disk alone.`),
      status?.stopped.length > 0 && note(`Chase stopped: rows are withheld by ${status.stopped.join(', ')}.`,
        ' They would come back to their table under another key, or make further rows without end. Nothing that was entered is lost.',
        ' If you miss a row, change the mappings of that cycle, which "crosswalk check" names.'),
      !isSmall && farther(network, centre, circles),
      html('h2', {}, 'Links'),
      grid(['Neighbour', 'State', 'To send', 'To receive', 'Mappings to it', 'Mappings from it'],
        troubledFirst.map(peer => line(peer, links.get(peer)))),
      inside.length > 0 && [html('h2', {}, `Mappings within ${centre}`), inside],
    ];
  }

  const size = `${count(network.peers.length, 'peer')} and ${count(network.mappings.length, 'mapping')}.`;
  const head = html('div', {class: 'bar'}, html('h1', {}, `The network round ${centre}`),
    note(`${size} Click a peer to put it in the centre.`));
  return {head, load, isLive: true};
}

/** The peers that are one link away, two links away, and so on. */
function byDistance(network, centre) {
  const seen = new Set([centre]);
  const circles = [];
  for (let last = new Set(seen); ;) {
    const next = new Set(network.mappings
      .flatMap(({source, target}) => last.has(source) ? [target] : last.has(target) ? [source] : [])
      .filter(peer => !seen.has(peer)));
    if (!next.size) return circles;
    circles.push([...next].sort(new Intl.Collator('en', {numeric: true}).compare));
    next.forEach(peer => seen.add(peer));
    last = next;
  }
}

function farther(network, centre, circles) {
  const group = (title, peers) => peers.length > 0 && [
    html('h2', {}, `${title}: ${count(peers.length, 'peer')}`),
    html('div', {class: 'peers'}, peers.map(peer => html('a', {href: href(peer)}, peer))),
  ];
  const reached = new Set([centre, ...circles.flat()]);
  return [
    circles.slice(1).map((peers, i) => group(`${i + 2} links away`, peers)),
    group('Not joined to it', network.peers.filter(peer => !reached.has(peer))),
  ];
}
