// Takes back what was done at this peer.
import {call} from './api.js';
import {button, html, problem} from './dom.js';
import {pick} from './schema.js';
import {inPlainWords} from './wording.js';

const CHANGED = 'Nothing was undone, because the row has changed since. Edit it instead.';
const LATER_EDIT = /(\S+) has edited .* since; undo that first$/s;

/**
 * `what` has the transaction, and the table and key if only one row is meant. `seen` has a table, a key and the `row` that must
 * still be there, or null. `done` gets the undo's transaction.
 */
export function undoButton(what, seen, done, label = 'Undo') {
  const id = crypto.randomUUID();
  const outcome = html('span');

  /** Undo goes newest first, and a later edit has no button of its own unless it is offered here. */
  function refuse({code, message}) {
    outcome.replaceChildren(problem(code === 'stale' ? CHANGED : inPlainWords(message)));
    const later = code === 'cannot_undo' && what.key && LATER_EDIT.exec(message)?.[1];
    if (!later) return;
    outcome.append(undoButton({...what, transaction: later}, seen, undo => {
      outcome.replaceChildren();
      done(undo);
    }, `Undo ${later}`));
  }

  // The first click of two may have brought another row's button under the pointer.
  const undo = event => event.detail < 2 && call('POST', '/v1/transactions', {id, edits: [{op: 'expect', ...seen}, {op: 'undo', ...what}]})
    .then(answer => done(answer.transaction), refuse);
  // A page that looks the same is kept, so what the button expects must be part of the page.
  // The focus and the pointer stay on a control that looks the same, so each button says which row it is for.
  return html('span', {'data-seen': JSON.stringify(seen)},
    button(label, undo, {title: `Takes back ${what.transaction}`, 'data-undoes': JSON.stringify(what)}), outcome);
}

/** What an edit of a row has left, as far as its undo would take that away. */
export function leftBy(table, before, {op, key, row, set}, made) {
  if (op === 'delete') return {table: table.name, key, row: null};
  const defaults = Object.fromEntries(table.columns.map(column => [column.name, column.default]));
  const after = {...before ?? defaults, ...row, ...set, ...made};
  const isWhole = op === 'insert' || table.key.some(name => name in set);
  return {table: table.name, key: pick(after, table.key), row: isWhole ? after : set};
}

/** Why a source of this row does not show, with a button if an edit at this peer is the cause. */
export function reason(network, {table, key, row}, source, done) {
  const transaction = source.state === 'orphaned' ? source.transaction : source.by;
  const mayUndo = network.may_write && source.state !== 'held' && transaction?.startsWith(`${network.peer}:`);
  return source.because && [inPlainWords(source.because), ' ', mayUndo && undoButton({transaction, table, key}, {table, key, row}, done)];
}
