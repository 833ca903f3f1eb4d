// The peer's refusals and holds, which are written for programmers, in a registrar's words.
import {count} from './dom.js';
import {show} from './values.js';

/** `student = 7, course = 'L101'` becomes `student 7, course “L101”`. */
const values = spelt => spelt.replaceAll(/'((?:[^']|'')*)'| = /g,
  (_, quoted) => quoted === undefined ? ' ' : `“${quoted.replaceAll("''", "'")}”`);

const ROW = String.raw`([^\s(]+)\((.*)\)`;
const CELL = String.raw`[^\s.]+\.([^:]+?)`;

const PHRASES = [
  [`${ROW} already exists`, (table, key) => `There is already a row of ${table} with ${values(key)}.`],
  [`${ROW} does not exist`, (table, key) => `The row of ${table} with ${values(key)} is no longer there.`],
  [`another row already has ${ROW}, which is UNIQUE`,
    (table, cells) => `Another row of ${table} already has ${values(cells)}, and only one may.`],
  [String.raw`a row of (\S+) refers to ${ROW}, which would not exist`,
    (child, parent, key) => `A row of ${child} needs a row of ${parent} with ${values(key)}, and there would be none.`],
  [String.raw`${ROW} breaks CHECK \((.*)\)`, (table, cells, rule) => `${table} does not allow ${values(cells)}. Its rule is: ${rule}`],
  [`${CELL} (?:must not be|is part of the key and cannot be) NULL`, column => `${column} must be filled in.`],
  [`the row needs its key column ${CELL}`, column => `${column} must be filled in.`],
  [String.raw`${CELL}: (-?\d+(?:E\+\d+)?) is not a whole number of at most 64 bits`,
    (column, value) => `${value} has too many digits for ${column}.`],
  [`${CELL}: (.*) is not a whole number of at most 64 bits`, (column, value) => `${column} takes a whole number, not ${value}.`],
  [String.raw`${CELL}: (.*) is too large for DECIMAL\((\d+),(\d+)\)`,
    (column, value, size, scale) => `${value} is too large: ${column} takes ${count(size - scale, 'digit')} before the point.`],
  [`${CELL}: (?:the number is too large for a REAL|a number may have .*|.* is out of range)`,
    column => `That number has too many digits for ${column}.`],
  [String.raw`${CELL}: .* has (\d+) characters, too many for VARCHAR\((\d+)\)`,
    (column, length, size) => `${column} has room for ${count(Number(size), 'character')}, and this has ${length}.`],
  [`${CELL}: (.*) is outside the years 1 to 9999`, (column, value) => `${column} takes the years 1 to 9999, not ${values(value)}.`],
  [String.raw`${CELL}: ('\d{4}-\d\d-\d\d(?:[T ]\d\d:\d\d(?::\d\d(?:\.\d{1,9})?)?(?:Z|[+-]\d\d(?::\d\d)?)?)?') is not an ISO 8601 date.*`,
    (column, value) => `${column} cannot take ${values(value)}, because there is no such day or time.`],
  [String.raw`${CELL}: '.*\.\d{10}.*' is not an ISO 8601 date.*`, column => `The seconds of ${column} have too many decimals.`],
  [`${CELL}: (.*) is not an ISO 8601 date.*`,
    (column, value) => `${column} takes a date as year-month-day, such as 2025-06-30, not ${values(value)}.`],
  [`${CELL}: .* has a time of day, which a DATE cannot keep`, column => `${column} takes a date without a time of day.`],
  [`it edits ${ROW}, whose insert is held`, (table, key) => `It changes the row of ${table} with ${values(key)}, which is held itself.`],
].map(([pattern, reword]) => [new RegExp(`^${pattern}$`, 's'), reword]);

/** Gives text and elements. A message that is not known here is passed on as it is. */
export function inPlainWords(message) {
  // The console edits one row at a time, so the edit's number says nothing.
  const bare = message.replace(/^edits\[\d+]: /, '');
  const [pattern, reword] = PHRASES.find(([candidate]) => candidate.test(bare)) ?? [];
  const plain = pattern ? reword(...pattern.exec(bare).slice(1)) : bare;
  return plain.split(/placeholder ([0-9a-f]{32})/).map((part, i) => i % 2 ? show({placeholder: part}) : part);
}

const REASONS = {
  foreign_key: 'needs another row',
  unique: 'value is taken',
  not_null: 'value is missing',
  check: 'breaks a rule',
  type: 'value does not fit',
  row_held: 'behind another hold',
  forbidden: 'beyond the laptop’s rights',
  waiting_for_peer: 'waiting for a peer',
};

export const holdReason = code => REASONS[code] ?? code.replaceAll('_', ' ');
