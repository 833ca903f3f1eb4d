// The dialog that adds, changes or deletes one row.
import {call, select, stopWaiting} from './api.js';
import {foreseeDelete, foreseeUpdate} from './cascade.js';
import {commit, isInDoubt, isUnanswered, showDoubts} from './commit.js';
import {button, form, html, list, note, problem} from './dom.js';
import {field} from './field.js';
import {ignoreSecondPress} from './keys.js';
import {announce} from './notice.js';
import {namePlaceholders} from './placeholders.js';
import {isByClock, pick} from './schema.js';
import {isOneOf} from './sql.js';
import {leftBy} from './undo.js';
import {differences, showCells} from './values.js';
import {inPlainWords} from './wording.js';

const UNSURE = 'It is not known whether this was saved. Try again: it will not be saved twice.';
const STILL_UNSURE = ' It is still not known whether your earlier try was saved.';
const SAVED_BEFORE = 'Your first try was saved after all, without what you have changed since. Close this, and edit that row.';
const CHANGED = 'Nothing was saved, because this row has changed meanwhile. ';
const REACHED = 'Nothing was saved, because this row or those that refer to it have changed meanwhile. ';
const ANOTHER = 'Nothing was saved: meanwhile this key has passed to another row. Close this, and look for yours.';
const GONE = 'Nothing was saved: meanwhile this row has been deleted, or has got another key.';

/** Longer than a double click, so that its second half cannot hit the button that comes then. */
const PATIENCE_MS = 1000;

/** A second Enter or click, which may be on its way already, must not do what the first was stopped from. */
const consent = () => html('label', {class: 'consent'}, html('input', {type: 'checkbox', required: true}), 'I have seen this, and still mean it');

/** `row` is as the user saw it, or null for a new one. `done` gets the answer to the commit, with the row that it has `left` and whether it `isFinal`. */
export function editRow(network, table, row, done) {
  const key = row && pick(row, table.key);
  const made = row ? [] : table.columns.filter(column => column.generated && !isByClock(column));
  const fields = table.columns.filter(column => !made.includes(column)).map(column => field(column, row?.[column.name]));
  const subject = html('span', {}, key && showCells(key));
  const outcome = html('div');
  const controls = html('fieldset', {}, fields.map(({element}) => element));
  const buttons = html('fieldset');
  // However often an answer is lost, one dialog commits one transaction.
  const id = crypto.randomUUID();
  /** The columns of the tries that got no answer. */
  const unanswered = new Set();
  let isSaved = false;
  /** What a delete was foreseen to do. While it is in doubt it is repeated as it was. */
  let deletion = null;
  /** Which row has the key. Another with the same values may get it while the dialog is open. */
  const askBirth = async () => (await call('POST', '/v1/births', {table: table.name, keys: [key]})).births[0] ?? undefined;
  let birth = null;
  async function firstBirth() {
    const text = birth ? birth.text : await askBirth();
    return birth ??= {text};
  }
  if (row) firstBirth().catch(() => {});

  /** Runs what a button does, and shows what went wrong. */
  async function attempt(action) {
    if (controls.disabled || !controls.form.reportValidity()) return;
    const focused = document.activeElement;
    controls.disabled = buttons.disabled = true;
    dialog.setAttribute('closedby', 'none');
    outcome.replaceChildren();
    const waiting = html('div', {class: 'bar'}, note('Saving…'), button('Stop waiting', stopWaiting));
    const overdue = setTimeout(() => outcome.append(waiting), PATIENCE_MS);
    await action().catch(error => refuse(isInDoubt(id)
      ? ['This try was not saved. ', inPlainWords(error.message), STILL_UNSURE]
      : ['Nothing was saved. ', inPlainWords(error.message)]));
    clearTimeout(overdue);
    waiting.remove();
    controls.disabled = buttons.disabled = false;
    dialog.removeAttribute('closedby');
    focused.focus();
    // What went wrong may have come to cover the field.
    focused.scrollIntoView({block: 'center'});
  }

  function refuse(words) {
    outcome.replaceChildren(problem(words));
    namePlaceholders(network, outcome);
  }

  /** The edit counts only if the row is still as the user saw it. */
  async function send(edit, isFinal, reached = []) {
    const others = reached.map(other => ({op: 'expect', ...other, row: {}}));
    const edits = [...row ? [{op: 'expect', key, row, birth: (await firstBirth()).text}] : [], ...others, edit].map(part => ({table: table.name, ...part}));
    const what = row ? `edit of ${table.name} ${subject.textContent}` : `new row in ${table.name}`;
    announce();
    try {
      const answer = await commit(id, edits, `your ${what} was saved`);
      finish();
      done({...answer, isFinal, left: leftBy(table, row, edit, answer.generated?.[0].row)});
    } catch (error) {
      if (error.status === 409) deletion = null;
      if (isUnanswered(error)) {
        Object.keys(edit.set ?? key ?? {}).forEach(name => unanswered.add(name));
        refuse(UNSURE);
      } else if (error.code === 'id_reused') {
        unanswered.clear();
        announce(note(`Your first ${what} was saved.`));
        refuse(SAVED_BEFORE);
      } else if (error.code === 'stale') refuse(await catchUp() ?? [REACHED, consent()]);
      else throw error;
    }
  }

  function finish() {
    isSaved = true;
    dialog.close();
    ignoreSecondPress(!row);
  }

  /** Takes the row as it is now, and says how that differs, if it does. */
  async function catchUp() {
    const [current] = await select(table, isOneOf(table.key, [Object.values(key)]));
    if (!current) return GONE;
    if (birth?.text && birth.text !== await askBirth()) return ANOTHER;
    const changes = differences(row, current);
    row = current;
    fields.forEach(({name, rebase}) => rebase(row[name]));
    return changes.length ? [CHANGED, changes, consent()] : null;
  }

  /** Only what was changed is sent, since a value that is sent counts as entered here. A try in doubt may have changed more. */
  async function save() {
    const cells = Object.fromEntries(fields.filter(({name, changed}) => changed() || (isInDoubt(id) && unanswered.has(name))).map(({entry}) => entry()));
    if (!row) return send({op: 'insert', row: cells});
    if (!Object.keys(cells).length) {
      const changes = await catchUp();
      return changes ? refuse(changes) : finish();
    }
    if (await agreed(`Change ${subject.textContent} in ${table.name}?`, () => foreseeUpdate(network, table, row, cells), false)) {
      await send({op: 'update', key, set: cells});
    }
  }

  async function remove() {
    const foreseen = await agreed(`Delete ${subject.textContent} from ${table.name}?`, () => foreseeDelete(network, table, row), true);
    if (!foreseen) return;
    const {rows, isFinal} = deletion ??= foreseen;
    await send({op: 'delete', key, only_expected: true}, isFinal, rows);
  }

  /** Asks until what the user has agreed to is what would happen now, and gives that. */
  async function agreed(question, foresee, asksAlways) {
    for (let told; ;) {
      const foreseen = await foresee();
      const {obstacle, effects} = foreseen;
      if (obstacle) return refuse(obstacle);
      if (told === JSON.stringify(foreseen) || !(asksAlways || effects.length)) return foreseen;
      if (!confirm([told && 'Other rows have changed meanwhile.', question, ...effects].filter(Boolean).join('\n\n'))) return null;
      told = JSON.stringify(foreseen);
    }
  }

  /** Until the answer has come, the dialog has the only copy of what was typed. Not every browser knows `closedby`. */
  function onclose() {
    if (controls.disabled && !isSaved) return dialog.showModal();
    dialog.remove();
    showDoubts();
  }

  buttons.append(html('div', {class: 'bar'},
    html('button', {class: 'primary'}, 'Save'),
    button('Cancel', () => dialog.close()),
    row && table.may_delete !== false && button('Delete', () => attempt(remove), {class: 'danger'})));
  const dialog = html('dialog', {onclose}, form({}, () => attempt(save),
    html('h1', {}, row ? [`${table.name}: `, subject] : `New row in ${table.name}`),
    note('Shift+Enter starts a new line.',
      made.length > 0 && ` Its ${list(made.map(column => column.name))} will be made for you.`),
    controls, html('footer', {}, outcome, buttons)));
  document.body.append(dialog);
  dialog.showModal();
  namePlaceholders(network, dialog);
}
