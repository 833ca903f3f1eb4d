// The values that lost, and the rows that were overridden or deleted here. Finding them takes a search of the tables.
import {get} from './api.js';
import {button, count, grid, html, note, tag} from './dom.js';
import {reason} from './undo.js';
import {isBeaten, keyText, show, whyLink} from './values.js';

const PAGE_ROWS = 25;

/** A search stops after this many rows until it is asked to go on, so that it is never a lasting load on the peer. */
const MOST_SEARCHED = 50_000;

export function conflictsView(network, refresh) {
  const start = () => ({tables: network.tables.map(table => table.name), searched: 0});
  let page;

  function turnTo(place) {
    page = search(place);
    refresh();
  }

  function lines(row) {
    const line = (column, shown, value, source) => [
      html('a', {href: whyLink(row.table, row.key)}, `${row.table}: ${keyText(row.key)}`),
      column, shown, value, source.transaction, tag(source.state),
      reason(network.peer, row, source, () => turnTo(start())),
    ];
    return row.row
      ? row.cells.flatMap(({column, sources}) =>
        sources.filter(isBeaten).map(source => line(column, show(row.row[column]), show(source.value), source)))
      : row.existence.filter(isBeaten).map(source => line(html('em', {}, 'the row itself'), '', '', source));
  }

  async function load() {
    const {rows, place} = await (page ??= search(start()));
    const isDone = !place.tables.length;
    return [
      rows.length > 0 && grid(['Row', 'Column', 'Shows', 'Instead of', 'Entered in', 'State', 'Why'], rows.flatMap(lines)),
      html('div', {class: 'bar'},
        button('Search from the start', () => turnTo(start())),
        button('Search on', () => turnTo(place), {disabled: isDone}),
        note(rows.length ? '' : 'None found. ',
          `${count(place.searched, 'row')} searched, ${isDone ? 'which is all' : `up to ${place.tables[0]}`}.`)),
    ];
  }

  return {head: html('h1', {}, 'Conflicts'), load};
}

/** The next contested rows, and the place that the search has reached. */
async function search({tables, after, searched}) {
  const rows = [];
  for (const limit = searched + MOST_SEARCHED; tables.length && rows.length < PAGE_ROWS && searched < limit;) {
    const found = await get('/v1/conflicts', {table: tables[0], ...after && {after: JSON.stringify(after)}});
    rows.push(...found.rows);
    searched += found.searched;
    after = found.next;
    tables = after ? tables : tables.slice(1);
  }
  return {rows, place: {tables, after, searched}};
}
