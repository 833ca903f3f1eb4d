// Turns what was typed into a table's filter into a condition: words to look for, or SQL as it stands.
import {columnNames, tableNamed, uniqueColumns} from './schema.js';
import {literal, quoted} from './sql.js';
import {isNumeric} from './values.js';

const SQL_TEST = /\b(is\s+(not|null|placeholder|distinct)\b|in\s*\(|i?like\s*'|between\s.+\sand\b)/i;

/** Gives the `condition`, and the `reading` that tells the user how the filter was taken. */
export function readFilter(network, table, typed) {
  if (!typed) return {condition: 'TRUE', reading: ''};
  // The line break ends a comment.
  if (isSql(table, typed)) return {condition: `(${typed}\n)`, reading: ` where ${typed}`};
  const words = [...typed.matchAll(/"([^"]+)"|\d{4}-\d\d-\d\d \d\d:[\d:.]+|\S+/g)].map(([word, phrase]) => phrase ?? word);
  return {
    condition: words.map(word => rowHas(network, table, word)).join(' AND '),
    reading: ` with ${words.map(word => `“${word}”`).join(' and ')}`,
  };
}

/** The query's lines and columns mean nothing to the user, whose text ends with the first line. */
export const faultOfCondition = message =>
  /^line 2,/.test(message) ? 'it is not complete' : message.replace(/^line 1, column \d+: /, '');

function isSql(table, typed) {
  const flags = table.columns.filter(column => column.type === 'BOOLEAN').map(column => column.name);
  const words = typed.toLowerCase().split(/\s+/).filter(word => !['not', 'and', 'or'].includes(word));
  const unquoted = typed.replaceAll(/"[^"]*"/g, '""');
  return /[=<>]/.test(unquoted) || SQL_TEST.test(unquoted) || (words.length > 0 && words.every(word => flags.includes(word)));
}

/** A row that refers to another is also found by that one's UNIQUE values, which stand beside a placeholder. */
function rowHas(network, table, word) {
  const inParents = table.foreign_keys.flatMap(({columns, parent, parent_columns}) => {
    const referred = tableNamed(network, parent);
    return cellsHave(referred, uniqueColumns(referred), word).map(test =>
      `(${columns.map(quoted)}) IN (SELECT ${parent_columns.map(quoted)} FROM ${quoted(parent)} WHERE ${test})`);
  });
  return `(${[...cellsHave(table, columnNames(table), word), ...inParents].join(' OR ') || 'FALSE'})`;
}

/** A number must be equal, since student 43 is not student 4321. Any other value need only contain the word. */
function cellsHave(table, names, word) {
  const pattern = literal(`%${word.replaceAll(/[!%_]/g, '!$&')}%`);
  const hasAccents = /\p{Mn}/u.test(word.normalize('NFD'));
  return table.columns.filter(column => names.includes(column.name)).flatMap(column => {
    const cell = quoted(column.name);
    if (isNumeric(column)) return /^-?\d{1,300}([.,]\d{1,300})?(e[-+]?\d\d?)?$/i.test(word) ? `${cell} = ${word.replace(',', '.')}` : [];
    if (column.type === 'BOOLEAN') return /^(true|false)$/i.test(word) ? `${cell} = ${word}` : [];
    const isTime = column.type === 'DATE' || column.type === 'TIMESTAMP';
    // Nearly every date has a 1 or a 20 in it, so a date is found from its start: 2025, 2025-06 or 2025-06-30.
    if (isTime) return /^\d{4}(-[\d:.T -]+)?$/.test(word) ? `CAST(${cell} AS TEXT) LIKE '${word.replace(/[ T]/, '_')}%'` : [];
    return `${hasAccents ? cell : `unaccent(${cell})`} ILIKE ${pattern} ESCAPE '!'`;
  });
}
