// Finds out what else a delete would do, by following the foreign keys as the commit will.
import {select} from './api.js';
import {count, list} from './dom.js';
import {pick} from './schema.js';
import {isOneOf} from './sql.js';

/** Of one table at a time. Past it, the numbers are given as "at least". */
const MOST_ROWS = 1000;

/** Gives the sentences that tell the `effects`, and the `obstacle` if the delete would be refused. */
export async function foreseeDelete(network, table, row) {
  const identity = (owner, cells) => JSON.stringify([owner.name, pick(cells, owner.key)]);
  const deleted = new Set([identity(table, row)]);
  const reached = [];
  let isPartial = false;
  const pending = [{parent: table, rows: [row]}];
  for (const {parent, rows} of pending) {
    for (const child of network.tables) {
      for (const reference of child.foreign_keys.filter(key => key.parent === parent.name)) {
        const referred = rows.map(cells => reference.parent_columns.map(name => cells[name]));
        const found = await select(child, isOneOf(reference.columns, referred), `LIMIT ${MOST_ROWS}`);
        isPartial ||= found.length === MOST_ROWS;
        const fresh = found.filter(cells => !deleted.has(identity(child, cells)));
        reached.push(...fresh.map(cells => ({id: identity(child, cells), table: child.name, reference})));
        if (reference.on_delete === 'cascade' && fresh.length) {
          fresh.forEach(cells => deleted.add(identity(child, cells)));
          pending.push({parent: child, rows: fresh});
        }
      }
    }
  }

  const happening = (...actions) => reached.filter(({id, reference}) =>
    actions.includes(reference.on_delete) && deleted.has(id) === (reference.on_delete === 'cascade'));
  const tally = rows => [...Map.groupBy(rows, ({table}) => table)].map(([name, own]) =>
    `${isPartial ? 'at least ' : ''}${count(new Set(own.map(({id}) => id)).size, 'row')} of ${name}`).join(' and ');
  const byColumns = rows => [...Map.groupBy(rows, ({reference}) => list(reference.columns))];
  const gone = happening('cascade');
  const staying = happening('no_action', 'restrict');
  const changed = new Set([table.name, ...reached.map(({table}) => table)]);
  const peers = new Set(network.mappings
    .filter(({source, reads}) => source === network.peer && reads.some(name => changed.has(name)))
    .map(({target}) => target));
  return {
    // A row that seems to stay may be deleted by way of one that was not read. The commit knows.
    obstacle: staying.length > 0 && (!isPartial || !gone.length)
      && `This row cannot be deleted, because it is still needed by ${tally(staying)}.`,
    effects: [
      gone.length > 0 && `This also deletes ${tally(gone)}.`,
      byColumns(happening('set_null')).map(([columns, rows]) => `It empties ${columns} in ${tally(rows)}.`),
      byColumns(happening('set_default')).map(([columns, rows]) => `It sets ${columns} to the default in ${tally(rows)}.`),
      peers.size > 0 && `What was made from it at ${list([...peers])} may go too.`,
    ].flat().filter(Boolean),
  };
}
