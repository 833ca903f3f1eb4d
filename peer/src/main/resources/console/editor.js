// The dialog that adds, changes or deletes one row.
import {call, select} from './api.js';
import {foreseeDelete} from './cascade.js';
import {button, form, html, list, note, problem} from './dom.js';
import {field} from './field.js';
import {namePlaceholders} from './placeholders.js';
import {pick} from './schema.js';
import {isOneOf} from './sql.js';
import {show, showCells} from './values.js';
import {inPlainWords} from './wording.js';

const UNSURE = 'It is not known whether this was saved. Try again: it will not be saved twice.';
const SAVED_BEFORE = 'Your first try was saved after all, without what you have changed since. Close this, and edit that row.';
const GONE = 'Nothing was saved: meanwhile this row has been deleted, or has got another key.';

/** `row` is as the user saw it, or null for a new one. `done` gets the answer to the commit, if there was one. */
export function editRow(network, table, row, done) {
  const key = row && pick(row, table.key);
  const made = row ? [] : table.columns.filter(column => column.generated);
  const fields = table.columns.filter(column => !made.includes(column)).map(column => field(column, row?.[column.name]));
  const subject = html('span', {}, key && showCells(key));
  const outcome = html('div');
  const controls = html('fieldset');
  // However often an answer is lost, one dialog commits one transaction.
  const id = crypto.randomUUID();

  /** Runs what a button does, and shows what went wrong. */
  async function attempt(action) {
    const focused = document.activeElement;
    controls.disabled = true;
    outcome.replaceChildren();
    await action().catch(error => refuse(inPlainWords(error.message)));
    controls.disabled = false;
    focused.focus();
    // What went wrong may have come to cover the field.
    focused.scrollIntoView({block: 'center'});
  }

  function refuse(words) {
    outcome.replaceChildren(problem(words));
    namePlaceholders(network, outcome);
  }

  /** The edit counts only if the row is still as the user saw it. */
  async function commit(edit) {
    const edits = [...row ? [{op: 'expect', key, row}] : [], edit].map(part => ({table: table.name, ...part}));
    try {
      finish(await call('POST', '/v1/transactions', {id, edits}));
    } catch (error) {
      if (error.code === 'stale') refuse(await catchUp());
      else if (error.code === 'id_reused') refuse(SAVED_BEFORE);
      else if (error.code === 'outcome_unknown' || error.status === 0) refuse(UNSURE);
      else throw error;
    }
  }

  /** Takes the row as it is now, and says how that differs. */
  async function catchUp() {
    const [current] = await select(table, isOneOf(table.key, [Object.values(key)]));
    if (!current) return GONE;
    const differences = fields
      .filter(({name}) => JSON.stringify(current[name]) !== JSON.stringify(row[name]))
      .map(({name}) => html('span', {class: 'difference'}, `${name} was `, show(row[name]), ', and is now ', show(current[name])));
    row = current;
    fields.forEach(({name, rebase}) => rebase(row[name]));
    return ['Nothing was saved, because this row has changed meanwhile. ', differences, ' If you still mean it, try again.'];
  }

  function finish(answer) {
    dialog.close();
    done(answer);
  }

  /** Only what was changed is sent, since a value that is sent counts as entered here. */
  async function save() {
    const cells = Object.fromEntries(fields.filter(({changed}) => changed()).map(({entry}) => entry()));
    if (!row) return commit({op: 'insert', row: cells});
    return Object.keys(cells).length ? commit({op: 'update', key, set: cells}) : finish();
  }

  async function remove() {
    const {obstacle, effects} = await foreseeDelete(network, table, row);
    if (obstacle) return refuse(obstacle);
    if (confirm([`Delete ${subject.textContent} from ${table.name}?`, ...effects].join('\n\n'))) await commit({op: 'delete', key});
  }

  controls.append(...fields.map(({element}) => element), html('footer', {}, outcome, html('div', {class: 'bar'},
    html('button', {class: 'primary'}, 'Save'),
    button('Cancel', () => dialog.close()),
    row && button('Delete', () => attempt(remove), {class: 'danger'}))));
  const dialog = html('dialog', {onclose: () => dialog.remove()}, form({}, () => attempt(save),
    html('h1', {}, row ? [`${table.name}: `, subject] : `New row in ${table.name}`),
    note(row ? 'A field that you empty is left without a value (NULL).' : 'An empty field takes its default.',
      made.length > 0 && ` Its ${list(made.map(column => column.name))} will be made for you.`),
    controls));
  document.body.append(dialog);
  dialog.showModal();
  namePlaceholders(network, dialog);
}
