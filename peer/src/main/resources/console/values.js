// Cells as people read and type them.
import {html, shorten} from './dom.js';
import {isNumber, rounded} from './numbers.js';

export const isPlaceholder = value => value?.placeholder !== undefined;

export const isNumeric = column => /^(INTEGER|REAL|DECIMAL)/.test(column.type);

export const isInView = source => source.state === 'shown' || source.state === 'agrees';

export const isBeaten = source => source.state === 'lost' || source.state === 'overridden';

/** Every source of an explained row, each with its `column`, which those of the row's existence lack. */
export const sourcesOf = ({existence, cells}) =>
  [...existence, ...cells.flatMap(({column, sources}) => sources.map(source => ({...source, column})))];

export function text(value) {
  if (value === null) return 'NULL';
  return isPlaceholder(value) ? `?${value.placeholder.slice(0, 8)}` : value.rawJSON ?? String(value);
}

/** A placeholder is marked to be named later, unless it `isInItsRow`, where its name stands next to it. */
export function show(value, {isInItsRow = false} = {}) {
  if (isPlaceholder(value)) {
    const id = value.placeholder;
    return html('span', {class: 'placeholder', title: `Not known yet: placeholder ${id}`, 'data-placeholder': !isInItsRow && id}, text(value));
  }
  if (value === null) return html('span', {class: 'null'}, text(value));
  if (value === '') return html('span', {class: 'null'}, 'empty text');
  const {before, middle, after} = splitAtBlanks(text(value));
  return html('span', {class: 'value'}, blanks(before), middle, blanks(after));
}

export const showHidden = () => html('span', {class: 'null', title: 'Your rights do not include this value'}, 'hidden');

/** What cannot be seen at either end of a text: spaces of any kind, line breaks and characters without a width. */
export function splitAtBlanks(whole) {
  const [before] = whole.match(/^[\s\p{Cf}]*/u);
  const rest = whole.slice(before.length);
  const [after] = rest.match(/(?<![\s\p{Cf}])[\s\p{Cf}]*$/u);
  return {before, middle: rest.slice(0, rest.length - after.length), after};
}

const MARKS = {'\t': '→', '\n': '¶', '\r': ''};
const MOST_MARKS = 20;

/** The marks are drawn by the style sheet, so that copying the value does not copy them. */
const blanks = run => run && html('span', {
  class: 'blanks',
  title: 'Spaces or other blank characters, which are part of the value',
  'data-marks': shorten([...run].map(blank => MARKS[blank] ?? '·').join('') || '¶', MOST_MARKS),
}, html('span', {}, run));

/** Such as "student 7, course L101". */
export const showCells = cells => Object.entries(cells).map(([name, value], i) => [i > 0 && ', ', `${name} `, show(value)]);

export const tellCells = cells => html('span', {}, showCells(cells)).textContent;

/** A line for each cell that differs between two states of a row. */
export const differences = (before, after) => Object.keys(before)
  .filter(name => JSON.stringify(before[name]) !== JSON.stringify(after[name]))
  .map(name => html('span', {class: 'difference'}, `${name} was `, show(before[name]), ', and is now ', show(after[name])));

/** Empty parts at the end are left out. */
export const address = (...parts) => `#${parts.map(encodeURIComponent).join('/').replace(/\/+$/, '')}`;

export const whyLink = (table, key) => address('why', table, JSON.stringify(key));

export const tableLink = table => address('table', table);

/** `site` is the address of another peer's console. */
export const rowLink = ({table, key}, site = '') =>
  html('a', {href: site + whyLink(table, key), target: site ? '_blank' : null}, `${table}: `, showCells(key));

/** What was typed for a column that is not a text, as the API takes it. */
export function parse(typed, column) {
  if (column.type === 'BOOLEAN') return typed === 'true';
  if (column.type === 'DATE' || column.type === 'TIMESTAMP') return typed.trim();
  const digits = typed.trim().replace(/^(-?)0+(?=\d)/, '$1');
  if (!isNumber(digits)) throw new Error(`${column.name} takes ${column.type === 'INTEGER' ? 'a whole number' : 'a number such as 8 or 8.5'}, not “${typed}”.`);
  // 7.000 may be seven thousand.
  if (column.type === 'INTEGER' && digits.includes('.')) throw new Error(`${column.name} takes a whole number, not ${digits}.`);
  return JSON.rawJSON(rounded(digits, column) ?? digits);
}
