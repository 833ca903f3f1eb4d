// Takes back what was done at this peer.
import {why} from './api.js';
import {commit, isInDoubt, isUnanswered, showDoubts} from './commit.js';
import {button, html, note, problem} from './dom.js';
import {announce} from './notice.js';
import {pick} from './schema.js';
import {differences, sourcesOf, tellCells} from './values.js';
import {inPlainWords} from './wording.js';

const CHANGED = 'Nothing was undone, because the row has changed since. Edit it instead.';
const LATER_EDIT = /(\S+) has edited .* since; undo that first$/s;

/**
 * `what` has the transaction, and the table and key if only one row is meant. `seen` has a table, a key and the `row` that must
 * still be there, or null. `done` gets the undo's transaction. `question` gives what to ask before a transaction is undone, if anything.
 */
export function undoButton(what, seen, done, {label = 'Undo', question = () => null} = {}) {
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
    }, {label: `Undo ${later}`, question}));
  }

  function undo(event) {
    const asked = question(what.transaction);
    // The first click of two may have brought another row's button under the pointer.
    if (event.detail > 1 || (asked && !confirm(asked))) return;
    commit(id, [{op: 'expect', ...seen}, {op: 'undo', ...what}], `your edit of ${seen.table} ${tellCells(seen.key)} was undone`)
      .then(answer => done(answer.transaction), refuse);
  }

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

/** Why a source of an explained row does not show, with a button if an edit at this peer is the cause. */
export function reason(network, explanation, source, refresh) {
  const {table, key, row} = explanation;
  const transaction = source.state === 'orphaned' ? source.transaction : source.by;
  const mayWrite = network.tables.find(({name}) => name === table)?.may_write ?? network.may_write;
  const mayUndo = mayWrite && source.state !== 'held' && transaction?.startsWith(`${network.peer}:`);

  /** An undo takes back all that its transaction did in the row, and the button stands beside one value. */
  function question(undone) {
    const edited = new Set(sourcesOf(explanation)
      .filter(other => other.column && [other.transaction, other.by].includes(undone)).map(({column}) => column));
    if (!source.column || [...edited].every(column => column === source.column)) return null;
    return `This takes back all that ${undone} did in this row: ${row ? tellCells(pick(row, [...edited])) : [...edited].join(', ')}.`;
  }

  /** A value that the edit had emptied may have left no trace in the explanation, so what has come back is told too. */
  async function undone(undo) {
    const now = await why(table, key).catch(() => null);
    announce(note(`Undone in ${undo}. `, row && now?.row && differences(row, now.row)));
    refresh();
  }

  return source.because && [inPlainWords(source.because), ' ', mayUndo && undoButton({transaction, table, key}, {table, key, row}, undone, {question})];
}
