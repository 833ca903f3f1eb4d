// The values that lost, and the rows that were overridden or deleted here. Finding them takes a search of the tables.
import {getByKey} from './api.js';
import {button, count, grid, html, note, tag} from './dom.js';
import {reason} from './undo.js';
import {address, isBeaten, rowLink, show, sourcesOf} from './values.js';

const PAGE_ROWS = 25;

export function conflictsView(network, refresh, chosen = '') {
  const names = network.tables.map(table => table.name);
  if (chosen && !names.includes(chosen)) throw new RangeError(chosen);
  const choice = html('select', {'aria-label': 'Table', onchange: () => location.hash = address('conflicts', choice.value)},
    html('option', {value: ''}, 'All tables'), names.map(name => html('option', {selected: name === chosen}, name)));
  /** Where the search of each page up to this one starts, and where that of the next would. */
  const starts = [{tables: chosen ? [chosen] : names, searched: 0}];
  let nextStart;
  let isNewPage = true;

  function turn(move) {
    move();
    isNewPage = true;
    scrollTo(0, 0);
    refresh();
  }

  function lines(row) {
    const isListed = source => source.column
      ? source.state === 'orphaned' || (row.row && isBeaten(source))
      : !row.row && isBeaten(source);
    return sourcesOf(row).filter(isListed).map(source => [
      rowLink(row),
      source.column ?? html('em', {}, 'the row itself'),
      source.column && row.row ? show(row.row[source.column]) : '',
      [source.column && show(source.value), html('small', {}, source.transaction)],
      tag(source.state),
      reason(network, row, source, refresh),
    ]);
  }

  function page(rows, place, isSearching) {
    const isDone = !place.tables.length;
    return [
      rows.length > 0 && grid(['Row', 'Column', 'Shows', 'Instead of', 'State', 'Why'], rows.flatMap(lines)),
      html('div', {class: 'bar'},
        button('Previous', () => turn(() => starts.pop()), {disabled: starts.length === 1 || isSearching}),
        button('Next', () => turn(() => starts.push(nextStart)), {disabled: isDone || isSearching}),
        note(isSearching ? 'Searching… ' : !rows.length && isDone && (starts.length > 1 ? 'No more. ' : 'None found. '),
          `${count(place.searched, 'row')} searched, ${isDone ? 'which is all' : `up to ${place.tables[0]}`}.`)),
    ];
  }

  /** A page that is searched again stays in view until the search has ended. */
  async function load({draw, isOutdated}) {
    const rows = [];
    let place = starts.at(-1);
    while (place.tables.length && rows.length < PAGE_ROWS) {
      if (isNewPage) await draw(page(rows, place, true));
      const {tables, after, searched} = place;
      const found = await getByKey('/v1/conflicts', {table: tables[0], ...after && {after: JSON.stringify(after)}});
      if (isOutdated()) return null;
      rows.push(...found.rows);
      place = {tables: found.next ? tables : tables.slice(1), after: found.next, searched: searched + found.searched};
    }
    isNewPage = false;
    nextStart = place;
    return page(rows, place, false);
  }

  return {head: html('div', {class: 'bar'}, html('h1', {}, 'Conflicts'), choice), load};
}
