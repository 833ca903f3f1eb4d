// The dialog that adds, changes or deletes one row.
import {call} from './api.js';
import {foreseeDelete} from './cascade.js';
import {button, form, html, note, problem} from './dom.js';
import {namePlaceholders} from './placeholders.js';
import {pick} from './schema.js';
import {isPlaceholder, parse, show, showCells, splitAtBlanks, text} from './values.js';
import {inPlainWords} from './wording.js';

const HINTS = {DATE: '2025-06-30', TIMESTAMP: '2025-06-30T14:05:00'};

const UNSURE = 'It is not known whether this was saved. Try again: it will not be saved twice.';

/** `row` is null for a new one. `done` gets the transaction, if there was one. */
export function editRow(network, table, row, done) {
  const key = row && pick(row, table.key);
  const fields = table.columns.map(column => field(column, row?.[column.name]));
  const subject = html('span', {}, key && showCells(key));
  const outcome = html('div');
  const controls = html('fieldset');
  // Sent again after a lost answer, the same edit has the same id, and is not made twice.
  const ids = new Map();

  /** Runs what a button does, and shows what went wrong. */
  async function attempt(action) {
    const focused = document.activeElement;
    controls.disabled = true;
    outcome.replaceChildren();
    try {
      await action();
    } catch (error) {
      outcome.replaceChildren(problem(inPlainWords(error.message)));
      namePlaceholders(network, outcome);
    }
    controls.disabled = false;
    focused.focus();
  }

  async function commit(edit) {
    const spelling = JSON.stringify(edit);
    if (!ids.has(spelling)) ids.set(spelling, crypto.randomUUID());
    try {
      finish(await call('POST', '/v1/transactions', {id: ids.get(spelling), edits: [{table: table.name, ...edit}]}));
    } catch (error) {
      throw error.status === 0 || error.code === 'outcome_unknown' ? new Error(UNSURE) : error;
    }
  }

  function finish(answer) {
    dialog.close();
    done(answer?.transaction);
  }

  /** Only what was changed is sent, since a value that is sent counts as entered here. */
  function save() {
    const cells = Object.fromEntries(fields.filter(field => field.changed()).map(field => field.entry()));
    if (!row) return commit({op: 'insert', row: cells});
    return Object.keys(cells).length ? commit({op: 'update', key, set: cells}) : finish();
  }

  async function remove() {
    const {obstacle, effects} = await foreseeDelete(network, table, row);
    if (obstacle) throw new Error(obstacle);
    if (confirm([`Delete ${subject.textContent} from ${table.name}?`, ...effects].join('\n\n'))) await commit({op: 'delete', key});
  }

  controls.append(...fields.map(field => field.element), outcome, html('div', {class: 'bar'},
    html('button', {class: 'primary'}, 'Save'),
    button('Cancel', () => dialog.close()),
    row && button('Delete', () => attempt(remove), {class: 'danger'})));
  const dialog = html('dialog', {onclose: () => dialog.remove()}, form({}, () => attempt(save),
    html('h1', {}, row ? [`${table.name}: `, subject] : `New row in ${table.name}`),
    note(row ? 'A field that you empty is left without a value (NULL).' : 'An empty field takes its default.'),
    controls));
  document.body.append(dialog);
  dialog.showModal();
  namePlaceholders(network, dialog);
}

function field(column, value = null) {
  const given = value === null || isPlaceholder(value) ? '' : text(value);
  const byDefault = column.default === null ? HINTS[column.type] : text(column.default);
  const input = column.type === 'BOOLEAN'
    ? html('select', {name: column.name}, ['', 'true', 'false'].map(option => html('option', {}, option)))
    : html(/[\r\n]/.test(given) ? 'textarea' : 'input',
      {name: column.name, autocomplete: 'off', placeholder: isPlaceholder(value) ? 'not known yet' : byDefault});
  input.value = given;
  const before = input.value;
  const warning = html('div', {class: 'warning'});
  if (/^(TEXT|VARCHAR)/.test(column.type)) {
    input.oninput = () => warning.replaceChildren(...blanksIn(input.value));
    input.oninput();
  }
  return {
    element: html('label', {}, column.name,
      html('small', {}, column.type.toLowerCase() + (column.not_null ? ', required' : '')), input, warning),
    changed: () => input.value !== before,
    entry: () => [column.name, parse(input.value, column)],
  };
}

/** A field does not show them, and with them "Ada " is not "Ada". */
function blanksIn(typed) {
  const {before, after} = splitAtBlanks(typed);
  return before || after ? [`${before && after ? 'Starts and ends' : before ? 'Starts' : 'Ends'} with a space: `, show(typed)] : [];
}
