// Takes back what was done at this peer.
import {call} from './api.js';
import {button, html, problem} from './dom.js';
import {inPlainWords} from './wording.js';

/** `what` has the transaction, and the table and key if only one row is meant. `done` gets the undo's transaction. */
export function undoButton(what, done) {
  const id = crypto.randomUUID();
  const outcome = html('span');
  const undo = () => call('POST', '/v1/transactions', {id, edits: [{op: 'undo', ...what}]})
    .then(answer => done(answer.transaction), error => outcome.replaceChildren(problem(inPlainWords(error.message))));
  return html('span', {}, button('Undo', undo, {title: `Takes back ${what.transaction}`}), outcome);
}

/** Why a source of this row does not show, with a button if an edit at this peer is the cause. */
export function reason(network, {table, key}, source, done) {
  const transaction = source.state === 'orphaned' ? source.transaction : source.by;
  const mayUndo = network.may_write && source.state !== 'held' && transaction?.startsWith(`${network.peer}:`);
  return source.because && [inPlainWords(source.because), ' ', mayUndo && undoButton({transaction, table, key}, done)];
}
