// Who changed a row, when, from what and why.
import {historyOfRow} from './api.js';
import {html, moment, problem} from './dom.js';
import {show, showCells, showHidden} from './values.js';

function cells({key, before, after, hidden_before: wasHidden = [], hidden_after: isHidden = []}) {
  const differs = column => !(column in key) && JSON.stringify(before?.[column]) !== JSON.stringify(after?.[column]);
  const side = (row, hidden, column) => row && (hidden.includes(column) ? showHidden() : show(row[column]));
  return Object.keys(before ?? after).filter(differs).map(column =>
    html('div', {}, `${column}: `, side(before, wasHidden, column), before && after && ' → ', side(after, isHidden, column)));
}

const line = entry => html('li', {},
  html('b', {}, entry.moved_from ? 'Given another key' : !entry.before ? 'Added' : entry.after ? 'Changed' : 'Removed'),
  entry.user && ` by ${entry.user}`,
  ` on ${moment(entry.time)}, in ${entry.transaction}`,
  entry.reason && html('div', {}, html('q', {}, entry.reason)),
  entry.moved_from ? html('div', {}, showCells(entry.moved_from), ' → ', showCells(entry.key)) : null,
  cells(entry));

/** Before each row that came from another key stand its changes there. Its arrival then tells only what else it changed. */
export async function withTheirPast(entries, listed = new Set()) {
  const all = [];
  for (const entry of entries) {
    if (listed.has(JSON.stringify(entry))) continue;
    listed.add(JSON.stringify(entry));
    const there = entry.moved_from ? await historyOfRow(entry.table, entry.moved_from) : [];
    const end = there.findIndex(({transaction}) => transaction === entry.transaction);
    if (end >= 0 && !there[end].after) listed.add(JSON.stringify(there[end]));
    const earlier = there.slice(0, Math.max(0, end));
    all.push(await withTheirPast(earlier.slice(earlier.findLastIndex(change => !change.before || change.moved_from)), listed),
      end < 0 ? entry : {...entry, before: there[end].before, hidden_before: there[end].hidden_before});
  }
  return all.flat();
}

/** The changes under a key with their past, as one list for each row that has moved to it, the latest row first. */
async function rowByRow(entries) {
  const listed = new Set();
  const rows = [];
  for (let end = entries.length; end > 0;) {
    const start = Math.max(0, entries.slice(0, end).findLastIndex(entry => entry.moved_from));
    rows.push(await withTheirPast(entries.slice(start, end), listed));
    end = start;
  }
  return rows.filter(changes => changes.length);
}

export async function historyOf(table, key) {
  const section = (changes, i) => [html('h2', {}, i ? 'Another row had this key before' : 'History'), html('ol', {}, changes.map(line))];
  const found = await historyOfRow(table, key).then(rowByRow).then(
    rows => rows.map(section),
    error => [html('h2', {}, 'History'), problem(error.message)]);
  return found.length > 0 && html('section', {class: 'history'}, found);
}
