// Who changed a row, when, from what and why.
import {historyOfRow} from './api.js';
import {html, problem} from './dom.js';
import {show} from './values.js';

function cells({key, before, after}) {
  const differs = column => !(column in key) && JSON.stringify(before?.[column]) !== JSON.stringify(after?.[column]);
  return Object.keys(before ?? after).filter(differs).map(column =>
    html('div', {}, `${column}: `, before && show(before[column]), before && after && ' → ', after && show(after[column])));
}

const line = entry => html('li', {},
  html('b', {}, !entry.before ? 'Added' : entry.after ? 'Changed' : 'Removed'),
  entry.user && ` by ${entry.user}`,
  ` on ${new Date(entry.time).toLocaleString()}, in ${entry.transaction}`,
  entry.reason && html('div', {}, html('q', {}, entry.reason)),
  cells(entry));

export async function historyOf(table, key) {
  const found = await historyOfRow(table, key).then(
    entries => entries.length > 0 && html('ol', {}, entries.map(line)),
    error => problem(error.message));
  return found && html('section', {class: 'history'}, html('h2', {}, 'History'), found);
}
