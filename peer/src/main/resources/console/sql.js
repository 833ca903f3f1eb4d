// Spells names and values in SQL, so that nothing a user typed or stored is ever read as part of a statement.
import {isPlaceholder, text} from './values.js';

export const quoted = name => `"${name.replaceAll('"', '""')}"`;

export function literal(value) {
  if (isPlaceholder(value)) return `PLACEHOLDER '${value.placeholder}'`;
  return typeof value === 'string' ? `'${value.replaceAll("'", "''")}'` : text(value);
}

/** The condition that these columns hold one of these lists of values. */
export const isOneOf = (columns, lists) =>
  `(${columns.map(quoted)}) IN (${lists.map(values => `(${values.map(literal)})`)})`;

/** The condition that `ORDER BY` these columns puts a row after these values. */
export const sortsAfter = (columns, values) => columns
  .map((column, i) => [...columns.slice(0, i).map((same, j) => `${quoted(same)} = ${literal(values[j])}`), isAfter(quoted(column), values[i])])
  .map(tests => tests.join(' AND ')).join(' OR ');

/** A placeholder is neither greater nor less than anything, so only a sort tells its place. */
const isAfter = (cell, value) => isPlaceholder(value)
  ? `(${cell} IS PLACEHOLDER AND ${cell} <> (VALUES (${cell}), (${literal(value)}) ORDER BY 1 LIMIT 1))`
  : `(${cell} > ${literal(value)} OR ${cell} IS PLACEHOLDER)`;
