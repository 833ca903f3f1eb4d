// Cells as people read and type them.
import {html} from './dom.js';

export const isPlaceholder = value => value?.placeholder !== undefined;

export const isNumeric = column => /^(INTEGER|REAL|DECIMAL)/.test(column.type);

export const isBeaten = source => source.state === 'lost' || source.state === 'overridden';

/** Every source of an explained row, each with its `column`, which those of the row's existence lack. */
export const sourcesOf = ({existence, cells}) =>
  [...existence, ...cells.flatMap(({column, sources}) => sources.map(source => ({...source, column})))];

export function text(value) {
  if (value === null) return 'NULL';
  return isPlaceholder(value) ? `?${value.placeholder.slice(0, 8)}` : value.rawJSON ?? String(value);
}

export function show(value) {
  if (isPlaceholder(value)) {
    return html('span', {class: 'placeholder', title: `Not known yet: placeholder ${value.placeholder}`}, text(value));
  }
  return html('span', {class: value === null && 'null'}, text(value));
}

export const keyText = key => Object.entries(key).map(([name, value]) => `${name} ${text(value)}`).join(', ');

export const whyLink = (table, key) => `#why/${encodeURIComponent(table)}/${encodeURIComponent(JSON.stringify(key))}`;

export const tableLink = table => `#table/${encodeURIComponent(table)}`;

/** What was typed, as the API takes it. An empty field is NULL. */
export function parse(typed, column) {
  if (typed === '') return null;
  if (column.type === 'BOOLEAN') return typed === 'true';
  if (!isNumeric(column)) return typed;
  const digits = typed.trim().replace(/^(-?)0+(?=\d)/, '$1');
  if (!/^-?\d+(\.\d+)?(e[-+]?\d+)?$/i.test(digits)) {
    throw new Error(`${column.name} takes a number such as 8 or 8.5, not “${typed}”.`);
  }
  return JSON.rawJSON(digits);
}
