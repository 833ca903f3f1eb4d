// The transactions that this peer does not show yet, and what would lift each.
import {get} from './api.js';
import {button, count, grid, html, note, problem, tag} from './dom.js';
import {address, rowLink, tableLink} from './values.js';
import {holdReason, inPlainWords} from './wording.js';

const PAGE_HOLDS = 50;

/** A transaction that waits for a peer names no row if none of its rows has come yet. */
const place = hold => Object.keys(hold.key).length
  ? rowLink(hold)
  : [html('a', {href: tableLink(hold.table)}, hold.table), html('small', {}, 'Its rows have not come yet.')];

/** The starts of the pages up to this one are parts of the address, so that Back keeps them. */
export function holdsView(_, refresh, ...cursors) {
  function turn(move) {
    move();
    history.pushState(null, '', address('holds', ...cursors));
    scrollTo(0, 0);
    refresh();
  }

  async function load() {
    const [{held, next}, {links}] = await Promise.all([
      get('/v1/held', {limit: PAGE_HOLDS, ...cursors.length && {after: cursors.at(-1)}}), get('/v1/status')]);
    const elsewhere = links.filter(link => link.held).map(link =>
      problem(`${link.peer} holds ${count(link.held, 'transaction')} from here. Its own page of holds says why.`));
    if (!held.length && !cursors.length) return [elsewhere, note('Nothing is held here.')];
    return [
      elsewhere,
      !held.length ? note('No more are held.') : grid(['Transaction', 'Reason', 'Row', 'What is wrong', 'It lifts by itself when'], held.map(hold => [
        hold.transaction,
        tag(holdReason(hold.reason), 'held'),
        place(hold),
        inPlainWords(hold.message),
        hold.lifts_when,
      ])),
      html('div', {class: 'bar', 'data-next': next},
        button('Previous', () => turn(() => cursors.pop()), {disabled: !cursors.length}),
        button('Next', () => turn(() => cursors.push(next)), {disabled: !next})),
    ];
  }

  return {head: html('h1', {}, 'Held transactions'), load, hasHeldRows: true};
}
