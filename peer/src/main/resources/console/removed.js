// The rows that have left a table since some day, each with the way to its history and its Undo.
import {history} from './api.js';
import {form, grid, html, moment, note} from './dom.js';
import {tableNamed} from './schema.js';
import {address, rowLink, tableLink} from './values.js';

const DAY_MS = 86_400_000;
const MOST_ROWS = 200;

export function removedView(network, _, table, since = new Date(Date.now() - DAY_MS).toISOString().slice(0, 10)) {
  if (!tableNamed(network, table)) throw new RangeError(table);
  const day = html('input', {type: 'date', 'aria-label': 'Since', value: since, required: true});
  let isFirst = true;

  async function load({draw}) {
    if (isFirst) await draw(note('Searching…'));
    isFirst = false;
    const changes = await history({table, since});
    const moves = new Set(changes.map(change => JSON.stringify([change.transaction, change.moved_from])));
    const removals = changes.filter(change => !change.after && !moves.has(JSON.stringify([change.transaction, change.key]))).reverse();
    return !removals.length ? note('None.') : [
      grid(['Row', 'Removed on', 'By', 'In'],
        removals.slice(0, MOST_ROWS).map(change => [rowLink(change), moment(change.time), change.user, change.transaction])),
      removals.length > MOST_ROWS && note('There are earlier ones. “crosswalk history” lists them all.'),
    ];
  }

  const head = form({class: 'bar'}, () => location.hash = address('removed', table, day.value),
    html('h1', {}, html('a', {href: tableLink(table)}, table), ': rows removed since'), day, html('button', {}, 'Search'));
  return {head, load};
}
