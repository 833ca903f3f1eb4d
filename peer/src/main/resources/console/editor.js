// The dialog that adds, changes or deletes one row.
import {call} from './api.js';
import {button, form, html, note, problem} from './dom.js';
import {isPlaceholder, keyText, parse, text} from './values.js';

const HINTS = {DATE: '2025-06-30', TIMESTAMP: '2025-06-30T14:05:00'};

/** `existing` has the `row` and its `key`, or is null for a new row. `done` gets the transaction, if there was one. */
export function editRow(table, existing, done) {
  const fields = table.columns.map(column => field(column, existing?.row[column.name]));
  const outcome = html('div');
  const controls = html('fieldset');
  // Sent again after a lost answer, the same edit has the same id, and is not made twice.
  const ids = new Map();

  async function commit(makeEdit) {
    controls.disabled = true;
    try {
      const edit = makeEdit();
      let answer;
      if (edit) {
        const spelling = JSON.stringify(edit);
        if (!ids.has(spelling)) ids.set(spelling, crypto.randomUUID());
        answer = await call('POST', '/v1/transactions', {id: ids.get(spelling), edits: [{table: table.name, ...edit}]});
      }
      dialog.close();
      done(answer?.transaction);
    } catch (error) {
      outcome.replaceChildren(problem(error.message));
    }
    controls.disabled = false;
  }

  /** Only what was changed is sent, since a value that is sent counts as entered here. */
  function changes() {
    const cells = Object.fromEntries(fields.filter(field => field.changed()).map(field => field.entry()));
    if (!existing) return {op: 'insert', row: cells};
    return Object.keys(cells).length ? {op: 'update', key: existing.key, set: cells} : null;
  }

  function remove() {
    if (confirm(`Delete ${keyText(existing.key)} from ${table.name}?`)) commit(() => ({op: 'delete', key: existing.key}));
  }

  controls.append(...fields.map(field => field.element), outcome, html('div', {class: 'bar'},
    html('button', {class: 'primary'}, 'Save'),
    button('Cancel', () => dialog.close()),
    existing && button('Delete', remove, {class: 'danger'})));
  const dialog = html('dialog', {onclose: () => dialog.remove()}, form({}, () => commit(changes),
    html('h1', {}, existing ? `${table.name}: ${keyText(existing.key)}` : `New row in ${table.name}`),
    note(existing ? 'A field that you empty becomes NULL.' : 'An empty field takes its default.'),
    controls));
  document.body.append(dialog);
  dialog.showModal();
}

function field(column, value = null) {
  const given = value === null || isPlaceholder(value) ? '' : text(value);
  const byDefault = column.default === null ? HINTS[column.type] : text(column.default);
  const input = column.type === 'BOOLEAN'
    ? html('select', {name: column.name}, ['', 'true', 'false'].map(option => html('option', {}, option)))
    : html(given.includes('\n') ? 'textarea' : 'input',
      {name: column.name, autocomplete: 'off', placeholder: isPlaceholder(value) ? 'not known yet' : byDefault});
  input.value = given;
  const before = input.value;
  return {
    element: html('label', {}, column.name,
      html('small', {}, column.type.toLowerCase() + (column.not_null ? ', required' : '')), input),
    changed: () => input.value !== before,
    entry: () => [column.name, parse(input.value, column)],
  };
}
