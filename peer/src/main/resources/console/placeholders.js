// Says what a placeholder stands for, by the UNIQUE values of the row that has it as its key.
import {select} from './api.js';
import {html} from './dom.js';
import {ownKeyColumns, pick, uniqueColumns} from './schema.js';
import {isOneOf} from './sql.js';
import {showCells} from './values.js';

/** A UNIQUE value may be a placeholder itself, and rows may refer to each other in a circle. */
const MOST_LEVELS = 3;

/** Writes that beside each placeholder within the element. One that cannot be looked up stays as it is. */
export async function namePlaceholders(network, element) {
  for (let level = 0; level < MOST_LEVELS; level++) {
    const unnamed = Map.groupBy(element.querySelectorAll('[data-placeholder]'), mark => mark.dataset.placeholder);
    if (!unnamed.size) return;
    const names = await lookUp(network, [...unnamed.keys()]).catch(() => new Map());
    for (const [id, marks] of unnamed) {
      for (const mark of marks) {
        delete mark.dataset.placeholder;
        if (names.has(id)) mark.after(html('span', {class: 'known'}, ' (', showCells(names.get(id)), ')'));
      }
    }
  }
}

async function lookUp(network, ids) {
  const wanted = ids.map(placeholder => [{placeholder}]);
  const searches = network.tables
    .filter(table => uniqueColumns(table).length)
    .flatMap(table => ownKeyColumns(table).map(async column => {
      const rows = await select(table, isOneOf([column], wanted));
      // Rows that share the placeholder in a part of their key do not say what it is.
      return [...Map.groupBy(rows, row => row[column].placeholder)]
        .filter(([, owners]) => owners.length === 1)
        .map(([id, [row]]) => [id, pick(row, uniqueColumns(table))]);
    }));
  return new Map((await Promise.all(searches)).flat());
}
