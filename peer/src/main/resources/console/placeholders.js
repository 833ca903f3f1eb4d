// Says what a placeholder stands for, by the UNIQUE values of the row that has it as its key.
import {select, why} from './api.js';
import {html} from './dom.js';
import {ownKeyColumns, pick, uniqueColumns} from './schema.js';
import {isOneOf} from './sql.js';
import {showCells} from './values.js';

/** A UNIQUE value may be a placeholder itself, and rows may refer to each other in a circle. */
const MOST_LEVELS = 3;

/** Writes that beside each placeholder within the element. One that cannot be looked up stays as it is. */
export async function namePlaceholders(network, element, {hasHeldRows = false} = {}) {
  for (let level = 0; level < MOST_LEVELS; level++) {
    const unnamed = Map.groupBy(element.querySelectorAll('[data-placeholder]'), mark => mark.dataset.placeholder);
    if (!unnamed.size) return;
    const names = await lookUp(network, [...unnamed.keys()], hasHeldRows).catch(() => new Map());
    for (const [id, marks] of unnamed) {
      // Another call may have been given the same element meanwhile.
      for (const mark of marks.filter(({dataset}) => dataset.placeholder)) {
        delete mark.dataset.placeholder;
        if (names.has(id)) mark.after(html('span', {class: 'known'}, ' (', showCells(names.get(id)), ')'));
      }
    }
  }
}

async function lookUp(network, ids, hasHeldRows) {
  const tables = network.tables.filter(table => uniqueColumns(table).length && ownKeyColumns(table).length);
  const gather = async searches => (await Promise.all(searches)).flat();
  const shown = new Map(await gather(tables.flatMap(table => ownKeyColumns(table).map(column => amongShown(table, column, ids)))));
  const missing = hasHeldRows ? ids.filter(id => !shown.has(id)) : [];
  const held = await gather(tables.filter(table => table.key.length === 1).flatMap(table => missing.map(id => amongHeld(table, id))));
  return new Map([...shown, ...held]);
}

async function amongShown(table, column, ids) {
  const rows = await select(table, isOneOf([column], ids.map(placeholder => [{placeholder}])));
  // Rows that share the placeholder in a part of their key do not say what it is.
  return [...Map.groupBy(rows, row => row[column].placeholder)]
    .filter(([, owners]) => owners.length === 1)
    .map(([id, [row]]) => [id, pick(row, uniqueColumns(table))]);
}

/** The row that a held one refers to is often held with it, and no query finds it. */
async function amongHeld(table, placeholder) {
  const {cells} = await why(table.name, {[table.key[0]]: {placeholder}});
  const known = cells.filter(({column, sources}) => sources.length && uniqueColumns(table).includes(column));
  return known.length ? [[placeholder, Object.fromEntries(known.map(({column, sources}) => [column, sources[0].value]))]] : [];
}
