// Who changed a row, when, from what and why.
import {history} from './api.js';
import {html, note, problem} from './dom.js';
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
  const found = await history(table, key).then(
    page => page.history.length > 0 && [
      html('ol', {}, page.history.map(line)),
      page.next && note('There are later changes. “crosswalk history” lists them all.')],
    error => problem(error.message));
  return found && html('section', {class: 'history'}, html('h2', {}, 'History'), found);
}
