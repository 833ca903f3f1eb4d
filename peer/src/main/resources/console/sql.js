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
