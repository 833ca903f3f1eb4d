// One column's field in the editor.
import {html} from './dom.js';
import {isPlaceholder, parse, show, splitAtBlanks, text} from './values.js';

const HINTS = {DATE: '2025-06-30', TIMESTAMP: '2025-06-30T14:05:00'};

/** `value` is undefined in a new row. */
export function field(column, value) {
  const input = column.type === 'BOOLEAN'
    ? html('select', {name: column.name}, ['', 'true', 'false'].map(option => html('option', {}, option)))
    : html(/[\r\n]/.test(spell(value)) ? 'textarea' : 'input',
      {name: column.name, autocomplete: 'off', readonly: column.generated === 'identity_always'});
  const warning = html('div', {class: 'warning'});
  const warn = () => /^(TEXT|VARCHAR)/.test(column.type) && warning.replaceChildren(...blanksIn(input.value));
  let before = '';

  /** Takes this as what the row has. What the user has typed stays. */
  function rebase(current) {
    const typed = input.value !== before && input.value;
    input.value = spell(current);
    input.placeholder = hint(column, current);
    // Read back, since a field keeps line breaks in its own way.
    before = input.value;
    if (typed !== false) input.value = typed;
    warn();
  }

  input.addEventListener('input', warn);
  rebase(value);
  return {
    name: column.name,
    element: html('label', {}, column.name,
      html('small', {}, column.type.toLowerCase() + (column.not_null ? ', required' : '')), input, warning),
    changed: () => input.value !== before,
    entry: () => [column.name, parse(input.value, column)],
    rebase,
  };
}

const spell = value => value == null || isPlaceholder(value) ? '' : text(value);

/** A default is what an empty field gives in a new row alone. */
function hint(column, value) {
  if (isPlaceholder(value)) return 'not known yet';
  if (value === undefined && column.default !== null) return text(column.default);
  return column.type in HINTS ? `such as ${HINTS[column.type]}` : '';
}

/** A field does not show them, and with them "Ada " is not "Ada". */
function blanksIn(typed) {
  const {before, after} = splitAtBlanks(typed);
  return before || after ? [`${before && after ? 'Starts and ends' : before ? 'Starts' : 'Ends'} with a space: `, show(typed)] : [];
}
