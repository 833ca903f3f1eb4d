// The transactions that this peer does not show yet, and what would lift each.
import {get} from './api.js';
import {button, grid, html, note, tag} from './dom.js';
import {keyText, whyLink} from './values.js';

const PAGE_HOLDS = 50;

const LIFTED_WHEN = {
  foreign_key: 'the missing parent arrives, or the rows that need the old one go',
  unique: 'one of the rows that claim the value changes or goes',
  not_null: 'its origin gives the value',
  check: 'its origin corrects the value',
  type: 'its origin corrects the value',
  row_held: 'the transaction that inserts the row is shown',
  waiting_for_peer: 'that peer is back',
};

export function holdsView(_, refresh) {
  const cursors = [];

  function turn(move) {
    move();
    refresh();
  }

  async function load() {
    const {held, next} = await get('/v1/held', {limit: PAGE_HOLDS, ...cursors.length && {after: cursors.at(-1)}});
    if (!held.length && !cursors.length) return note('Nothing is held.');
    return [
      grid(['Transaction', 'Reason', 'Row', 'What is wrong', 'It lifts by itself when'], held.map(hold => [
        hold.transaction,
        tag(hold.reason.replaceAll('_', ' '), 'held'),
        html('a', {href: whyLink(hold.table, hold.key)}, `${hold.table}: ${keyText(hold.key)}`),
        hold.message,
        LIFTED_WHEN[hold.reason],
      ])),
      html('div', {class: 'bar', 'data-next': next},
        button('Previous', () => turn(() => cursors.pop()), {disabled: !cursors.length}),
        button('Next', () => turn(() => cursors.push(next)), {disabled: !next})),
    ];
  }

  return {head: html('h1', {}, 'Held transactions'), load};
}
