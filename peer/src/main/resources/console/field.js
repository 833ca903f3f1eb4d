// One column's field in the editor.
import {count, html} from './dom.js';
import {isNumber, rounded, scaleOf} from './numbers.js';
import {isByClock} from './schema.js';
import {isPlaceholder, parse, show, splitAtBlanks, text} from './values.js';

const HINTS = {DATE: '2025-06-30', TIMESTAMP: '2025-06-30T14:05:00'};

/** What an empty field may stand for. */
const [DEFAULT, NULL, EMPTY] = ['the default', 'no value (NULL)', 'an empty text'];

/** `value` is undefined in a new row. */
export function field(column, value) {
  const isText = /^(TEXT|VARCHAR)/.test(column.type);
  const input = column.type === 'BOOLEAN'
    ? html('select', {name: column.name}, ['', 'true', 'false'].map(option => html('option', {}, option)))
    : html(isText ? 'textarea' : 'input',
      {name: column.name, rows: isText && 1, autocomplete: 'off', readonly: column.generated === 'identity_always', onkeydown: onEnter});
  const meanings = [value === undefined && (column.default !== null || isByClock(column)) && DEFAULT, NULL, isText && EMPTY].filter(Boolean);
  const meaning = html('select', {class: 'meaning', 'aria-label': `An empty ${column.name} is`}, meanings.map(words => html('option', {}, words)));
  input.disabled = meaning.disabled = column.may_write === false;
  const warning = html('div', {class: 'warning'});
  const state = () => JSON.stringify([input.value, input.value ? '' : meaning.value]);
  let before = state();
  let isTouched = false;

  function explain() {
    meaning.hidden = input.value !== '' || meanings.length === 1 || isPlaceholder(value);
    warning.replaceChildren(...isText ? blanksIn(input.value) : changesOf(input.value.trim(), column));
  }

  /** Takes this as what the row has. What the user has typed stays, also if it is what the row had. */
  function rebase(current) {
    const typed = (isTouched || state() !== before) && [input.value, meaning.value];
    value = current;
    [input.value, meaning.value] = [spell(value), value === '' ? EMPTY : meanings[0]];
    input.placeholder = hint(column, value);
    // Read back, since a field keeps line breaks in its own way.
    before = state();
    if (typed) [input.value, meaning.value] = typed;
    explain();
  }

  /** A field that is not changed gives what the row has. */
  function entry() {
    if (state() === before) return value;
    if (input.value === '') return meaning.value === EMPTY ? '' : null;
    return isText ? withBreaksOf(spell(value), input.value) : parse(input.value, column);
  }

  input.addEventListener('input', explain);
  for (const control of [input, meaning]) control.addEventListener('input', () => isTouched = true);
  rebase(value);
  return {
    name: column.name,
    element: html('label', {}, column.name,
      html('small', {}, column.type.toLowerCase() + (column.not_null ? ', required' : '')), input, meaning, warning),
    changed: () => state() !== before,
    entry: () => [column.name, entry()],
    rebase,
  };
}

/** Enter saves, except in a text of several lines. Shift+Enter never does. */
function onEnter(event) {
  const {target, key, shiftKey, isComposing} = event;
  if (key !== 'Enter' || isComposing || (target.tagName === 'TEXTAREA' && (shiftKey || target.value.includes('\n')))) return;
  event.preventDefault();
  if (!shiftKey) target.form.requestSubmit();
}

/** A field makes a line feed of every line break. */
function withBreaksOf(original, typed) {
  const breaks = original.match(/\r\n?|\n/g) ?? ['\n'];
  let i = 0;
  return typed.replaceAll('\n', () => breaks[i++] ?? breaks.at(-1));
}

const spell = value => value == null || isPlaceholder(value) ? '' : text(value);

/** A default is what an empty field gives in a new row alone. */
function hint(column, value) {
  if (isPlaceholder(value)) return 'not known yet';
  if (value === undefined && column.default !== null) return text(column.default);
  if (value === undefined && isByClock(column)) return column.generated;
  return column.type in HINTS ? `such as ${HINTS[column.type]}` : '';
}

/** A field does not show them, and with them "Ada " is not "Ada". */
function blanksIn(typed) {
  const {before, after} = splitAtBlanks(typed);
  return before || after ? [`${before && after ? 'Starts and ends' : before ? 'Starts' : 'Ends'} with a space: `, show(typed)] : [];
}

/** How the value would be stored otherwise than it is typed. */
function changesOf(typed, column) {
  const kept = isNumber(typed) && rounded(typed, column);
  if (kept) return [`It will be rounded to ${column.type === 'REAL' ? kept : `${count(scaleOf(column), 'decimal')}: ${kept}`}.`];
  if (column.type !== 'TIMESTAMP') return [];
  return [
    /\.\d{6}0*[1-9]/.test(typed) && 'Its seconds will be cut to 6 decimals. ',
    /:\d\d[\d.]* ?[+-]\d\d/.test(typed) && 'It will be moved to UTC.',
  ].filter(Boolean);
}
