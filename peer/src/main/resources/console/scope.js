// Finds out what the Undo beside one value of a row must take back, and what to ask first.
import {history, historyOfRow} from './api.js';
import {count} from './dom.js';
import {withTheirPast} from './history.js';
import {pick, referencesTo} from './schema.js';
import {sourcesOf, tellCells, text} from './values.js';

/** Gives the `question`, if more than that value goes, and whether the undo `isWhole`, and not just of this row. */
export async function scopeOfUndo(network, explanation, source, transaction) {
  const {table, key, row, existence} = explanation;
  const own = (await withTheirPast(await historyOfRow(table, key))).find(change => change.transaction === transaction);
  const changes = own && await changesWithActions(network, own);
  if (changes) {
    const tally = [...Map.groupBy(changes, change => change.table)].map(([name, own]) => `${count(own.length, 'row')} of ${name}`);
    return {isWhole: true, question: `${transaction} also changed rows that referred to this one. This takes back all that it did: ${tally.join(', ')}.`};
  }
  if (source.column && existence.some(insert => insert.transaction === transaction)) {
    return {question: `This takes back the row that ${transaction} entered, with all its values, here and wherever it has gone.`};
  }
  // An emptied cell has no source, and a cell in which only another's value was overruled has no change.
  const changed = own?.before && own.after ? Object.keys(own.after).filter(column => text(own.before[column]) !== text(own.after[column])) : [];
  const edited = [...new Set(sourcesOf(explanation)
    .filter(other => other.column && [other.transaction, other.by].includes(transaction)).map(({column}) => column).concat(changed))];
  const isMore = source.column && edited.some(column => column !== source.column);
  return {question: isMore && `This takes back all that ${transaction} did in this row: ${row ? tellCells(pick(row, edited)) : edited.join(', ')}.`};
}

/** All changes of a transaction, if it has taken from another row its reference to this one. Else null. */
async function changesWithActions(network, own) {
  const references = referencesTo(network, {name: own.table});
  const isIts = change => change.transaction === own.transaction;
  const given = (cells, columns) => cells && JSON.stringify(columns.map(name => text(cells[name])));
  const givenUp = ({before, after}, columns) => given(before, columns) !== given(after, columns) && given(before, columns);
  const broken = references.filter(({reference}) => givenUp(own, reference.parent_columns));
  if (!broken.length) return null;
  const changes = (await history({since: own.time, until: new Date(Date.parse(own.time) + 1).toISOString()})).filter(isIts);
  return changes.some(change => broken.some(({child, reference}) =>
    child.name === change.table && givenUp(change, reference.columns) === givenUp(own, reference.parent_columns))) ? changes : null;
}
