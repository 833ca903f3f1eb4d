// Takes back what was done at this peer.
import {why} from './api.js';
import {commit, isInDoubt, isUnanswered, showDoubts} from './commit.js';
import {button, html, note, problem} from './dom.js';
import {announce} from './notice.js';
import {pick} from './schema.js';
import {scopeOfUndo} from './scope.js';
import {differences, isInView, tellCells} from './values.js';
import {inPlainWords} from './wording.js';

const CHANGED = 'Nothing was undone, because the row has changed since. Edit it instead.';
const LATER_EDIT = /(\S+) has edited .* since; undo that first$/s;

/**
 * `what` has the transaction, and the table and key if only one row is meant. `seen` has a table, a key and the `row` that must
 * still be there, or null. `done` gets the undo's transaction. `scope` gives the `question` to ask first, if any, and whether the undo `isWhole`.
 */
export function undoButton(what, seen, done, {label = 'Undo', scope = async () => ({})} = {}) {
  const id = crypto.randomUUID();
  const outcome = html('span');

  /** Undo goes newest first, and a later edit has no button of its own unless it is offered here. */
  function refuse(error) {
    showDoubts();
    if (isUnanswered(error)) return outcome.replaceChildren();
    const words = [isInDoubt(id) ? 'This try undid nothing. ' : 'Nothing was undone. ', inPlainWords(error.message)];
    outcome.replaceChildren(problem(error.code === 'stale' ? CHANGED : words));
    const later = error.code === 'cannot_undo' && what.key && LATER_EDIT.exec(error.message)?.[1];
    if (!later) return;
    outcome.append(undoButton({...what, transaction: later}, seen, undo => {
      outcome.replaceChildren();
      done(undo);
    }, {label: `Undo ${later}`, scope}));
  }

  async function undo(event) {
    // The first click of two may have brought another row's button under the pointer.
    if (event.detail > 1) return;
    // No answer to this leaves no doubt, since nothing has been sent.
    const {question, isWhole} = await scope(what.transaction).catch(error => {
      throw new Error(error.message);
    });
    if (question && !confirm(question)) return;
    const edits = [{op: 'expect', ...seen}, {op: 'undo', ...isWhole ? {transaction: what.transaction} : what}];
    done((await commit(id, edits, `your edit of ${seen.table} ${tellCells(seen.key)} was undone`)).transaction);
  }

  // A page that looks the same is kept, so what the button expects must be part of the page.
  // The focus and the pointer stay on a control that looks the same, so each button says which row it is for.
  return html('span', {'data-seen': JSON.stringify(seen)},
    button(label, event => undo(event).catch(refuse), {title: `Takes back ${what.transaction}`, 'data-undoes': JSON.stringify(what)}), outcome);
}

/** What an edit of a row has left, as far as its undo would take that away. */
export function leftBy(table, before, {op, key, row, set}, made) {
  if (op === 'delete') return {table: table.name, key, row: null};
  const defaults = Object.fromEntries(table.columns.map(column => [column.name, column.default]));
  const after = {...before ?? defaults, ...row, ...set, ...made};
  const isWhole = op === 'insert' || table.key.some(name => name in set);
  return {table: table.name, key: pick(after, table.key), row: isWhole ? after : set};
}

/** Why a source of an explained row does not show, with a button if an edit at this peer is the cause. */
export function reason(network, explanation, source, refresh) {
  const {table, key, row, existence} = explanation;
  const transaction = source.state === 'orphaned' ? source.transaction : source.by;
  const mayWrite = network.tables.find(({name}) => name === table)?.may_write ?? network.may_write;
  // A value that has lost to the row's only insert would not show without it. The row would go.
  const isOnlyInsert = row && existence.filter(isInView).every(insert => insert.transaction === transaction);
  const mayUndo = mayWrite && source.state !== 'held' && transaction?.startsWith(`${network.peer}:`) && !isOnlyInsert;
  const scope = undone => scopeOfUndo(network, explanation, source, undone);

  /** A value that the edit had emptied may have left no trace in the explanation, so what has come back is told too. */
  async function undone(undo) {
    const now = await why(table, key).catch(() => null);
    announce(note(`Undone in ${undo}. `, row && now?.row && differences(row, now.row)));
    refresh();
  }

  return source.because && [inPlainWords(source.because), ' ', mayUndo && undoButton({transaction, table, key}, {table, key, row}, undone, {scope})];
}
