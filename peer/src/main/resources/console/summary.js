// A peer's status in a few phrases. It says that nothing is left to do only when no other phrase applies.
import {count, digits, list} from './dom.js';

export const total = (links, field) => links.reduce((sum, link) => sum + link[field], 0);

const peers = links => list(links.map(link => link.peer));

/** The `mood` is the bar's colour. */
export function summarise(status, isReturning) {
  if (status.state === 'recovering') {
    return {mood: 'trouble', phrases: [`Recovering its data from ${list(status.waiting_for) || 'its neighbours'}`]};
  }
  if (status.state !== 'ready') return {mood: 'trouble', phrases: [status.problem ?? status.state]};
  const live = status.links.filter(link => link.connected);
  const cut = status.links.filter(link => !link.connected);
  const stuck = cut.filter(link => link.backlog);
  const holding = status.links.filter(link => link.held);
  // One that is away may have the new one by now, and is named anyway.
  const behind = status.behind.filter(peer => live.some(link => link.peer === peer) && !status.ahead.includes(peer));
  const left = [
    status.problem && `takes no edits: ${status.problem}`,
    !status.offline && stuck.length > 0 && `${digits(total(stuck, 'backlog'))} waiting to go to ${peers(stuck)}`,
    status.on_one_disk > 0 && `${count(status.on_one_disk, 'transaction')} on this disk alone`,
    status.held > 0 && `${count(status.held, 'transaction')} held`,
    holding.length > 0 && `${count(total(holding, 'held'), 'transaction')} from here held at ${peers(holding)}`,
    status.collisions.count > 0 && `${count(status.collisions.count, 'row')} entered twice with different values, see Conflicts`,
    status.orphans.count > 0 && `${count(status.orphans.count, 'edit')} found no row${status.orphans.rows.length ? `, such as in ${status.orphans.rows[0]}` : ''}; see Conflicts`,
    status.changing && 'following a change of the network',
    behind.length > 0 && `${list(behind)} ${behind.length > 1 ? 'have' : 'has'} an older definition`,
    status.ahead.length > 0 && `${list(status.ahead)} ${status.ahead.length > 1 ? 'have' : 'has'} a newer definition`,
    !status.offline && work(status, live, isReturning),
  ].filter(Boolean);
  const links = status.offline
    ? ['Offline', `${digits(total(status.links, 'backlog'))} to send`]
    : [`${live.length} of ${count(status.links.length, 'link')} up`, cut.length > 0 && `no link to ${peers(cut)}`];
  // What a neighbour that is away has for this peer is not known.
  const rest = !left.length && !status.offline && (cut.length ? 'nothing to send' : 'nothing left to do here');
  const isAtRisk = stuck.length + holding.length > 0 || status.collisions.count + status.orphans.count > 0 || (status.on_one_disk > 0 && !live.length);
  return {
    mood: status.problem ? 'trouble' : status.offline ? 'offline' : isAtRisk ? 'waiting' : '',
    phrases: [...links, ...left, rest].filter(Boolean),
  };
}

function work(status, live, isReturning) {
  const [out, incoming] = [total(live, 'backlog'), total(live, 'incoming')];
  if (out || incoming) return `catching up: ${digits(out)} to send, ${digits(incoming)} to receive`;
  if (isReturning && live.length) return 'catching up on what it missed';
  return !status.idle && 'at work';
}
