// The transactions that this peer does not show yet, and what would lift each.
import {get} from './api.js';
import {button, grid, html, note, tag} from './dom.js';
import {keyText, whyLink} from './values.js';

const PAGE_HOLDS = 50;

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
        hold.lifts_when,
      ])),
      html('div', {class: 'bar', 'data-next': next},
        button('Previous', () => turn(() => cursors.pop()), {disabled: !cursors.length}),
        button('Next', () => turn(() => cursors.push(next)), {disabled: !next})),
    ];
  }

  return {head: html('h1', {}, 'Held transactions'), load};
}
