// The values that lost, and the rows that were overridden or deleted here. Finding them takes a search of the tables.
import {get} from './api.js';
import {button, count, grid, html, note, problem, tag} from './dom.js';
import {reason} from './undo.js';
import {isBeaten, keyText, show, whyLink} from './values.js';

const PAGE_ROWS = 25;

export function conflictsView(network, refresh) {
  const names = network.tables.map(table => table.name);
  const choice = html('select', {'aria-label': 'Table', onchange: () => search(start())},
    html('option', {value: ''}, 'All tables'), names.map(name => html('option', {}, name)));
  const head = html('div', {class: 'bar'}, html('h1', {}, 'Conflicts'), choice);
  const start = () => ({tables: choice.value ? [choice.value] : names, searched: 0});
  let page;

  /** Fills a new page from this place on. It ends when another search starts or the user leaves. */
  async function search(place) {
    const mine = page = {rows: [], place, isSearching: true};
    try {
      do {
        const {tables, after, searched} = mine.place;
        const found = await get('/v1/conflicts', {table: tables[0], ...after && {after: JSON.stringify(after)}});
        mine.rows.push(...found.rows);
        mine.place = {tables: found.next ? tables : tables.slice(1), after: found.next, searched: searched + found.searched};
      } while (page === mine && head.isConnected && mine.place.tables.length && mine.rows.length < PAGE_ROWS);
    } catch (error) {
      mine.error = error;
    }
    mine.isSearching = false;
    refresh();
  }

  function lines(row) {
    const line = (column, shown, value, source) => [
      html('a', {href: whyLink(row.table, row.key)}, `${row.table}: ${keyText(row.key)}`),
      column, shown, [value, html('small', {}, source.transaction)], tag(source.state),
      reason(network.peer, row, source, () => search(start())),
    ];
    return row.row
      ? row.cells.flatMap(({column, sources}) =>
        sources.filter(isBeaten).map(source => line(column, show(row.row[column]), show(source.value), source)))
      : row.existence.filter(isBeaten).map(source => line(html('em', {}, 'the row itself'), '', '', source));
  }

  async function load() {
    if (!page) search(start());
    const {rows, place, isSearching, error} = page;
    const isDone = !place.tables.length;
    return [
      error && problem(error.message),
      rows.length > 0 && grid(['Row', 'Column', 'Shows', 'Instead of', 'State', 'Why'], rows.flatMap(lines)),
      html('div', {class: 'bar'},
        button('Search again', () => search(start())),
        button('Next', () => search(place), {disabled: isDone || isSearching}),
        note(isSearching ? 'Searching… ' : !rows.length && isDone && 'None found. ',
          `${count(place.searched, 'row')} searched, ${isDone ? 'which is all' : `up to ${place.tables[0]}`}.`)),
    ];
  }

  return {head, load, isLive: true};
}
