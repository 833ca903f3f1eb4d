// Finds out what else a delete or a change of key would do, by following the foreign keys as the commit will.
import {select, why} from './api.js';
import {count, list} from './dom.js';
import {pick} from './schema.js';
import {isOneOf, quoted} from './sql.js';
import {isInView, isPlaceholder, text} from './values.js';

/** Of one table at a time. Past it, the numbers are given as "at least". */
const MOST_ROWS = 1000;

const LOSSES = {
  set_null: (columns, rows) => `It empties ${columns} in ${rows}.`,
  set_default: (columns, rows) => `It sets ${columns} to the default in ${rows}.`,
};

const identity = (owner, cells) => JSON.stringify([owner.name, pick(cells, owner.key)]);

const referencesTo = (network, parent) => network.tables.flatMap(child =>
  child.foreign_keys.filter(key => key.parent === parent.name).map(reference => ({child, reference})));

const children = (child, {columns, parent_columns}, parents) => select(child,
  isOneOf(columns, parents.map(cells => parent_columns.map(name => cells[name]))), `ORDER BY ${child.key.map(quoted)} LIMIT ${MOST_ROWS}`);

/** Gives the sentences that tell which rows would lose their reference. Those that follow, or follow a fill, lose nothing. */
export async function foreseeUpdate(network, table, row, cells) {
  const effects = [];
  const followed = new Set();
  const changed = Object.keys(cells).filter(name => !isPlaceholder(row[name]) && text(cells[name]) !== text(row[name]));
  const pending = [{parent: table, rows: [row], columns: changed}];
  for (const {parent, rows, columns} of pending) {
    for (const {child, reference} of referencesTo(network, parent)) {
      const moved = reference.columns.filter((_, i) => columns.includes(reference.parent_columns[i]));
      if (!moved.length || followed.has(reference) || ['no_action', 'restrict'].includes(reference.on_update)) continue;
      followed.add(reference);
      const found = await children(child, reference, rows);
      if (!found.length) continue;
      pending.push({parent: child, rows: found, columns: moved});
      const where = `${found.length === MOST_ROWS ? 'at least ' : ''}${count(found.length, 'row')} of ${child.name}`;
      if (reference.on_update !== 'cascade') effects.push(LOSSES[reference.on_update](list(reference.columns), where));
    }
  }
  return {effects};
}

/** Gives the sentences that tell the `effects`, the `obstacle` if the delete would be refused, and whether it `isFinal`. */
export async function foreseeDelete(network, table, row) {
  const deleted = new Set([identity(table, row)]);
  const reached = [];
  let isPartial = false;
  const pending = [{parent: table, rows: [row]}];
  for (const {parent, rows} of pending) {
    for (const {child, reference} of referencesTo(network, parent)) {
      const found = await children(child, reference, rows);
      isPartial ||= found.length === MOST_ROWS;
      const fresh = found.filter(cells => !deleted.has(identity(child, cells)));
      reached.push(...fresh.map(cells => ({id: identity(child, cells), table: child.name, key: pick(cells, child.key), reference})));
      if (reference.on_delete === 'cascade' && fresh.length) {
        fresh.forEach(cells => deleted.add(identity(child, cells)));
        pending.push({parent: child, rows: fresh});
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
  const accepting = network.deletes_accepted_by;
  const {existence} = await why(table.name, pick(row, table.key));
  const origins = accepting.filter(peer => existence.some(source => source.origin === peer && isInView(source)));
  return {
    rows: reached.map(({table, key}) => ({table, key})),
    isPartial,
    isFinal: origins.length > 0,
    // A row that seems to stay may be deleted by way of one that was not read. The commit knows.
    obstacle: staying.length > 0 && (!isPartial || !gone.length)
      && `This row cannot be deleted, because it is still needed by ${tally(staying)}.`,
    effects: [
      gone.length > 0 && `This also deletes ${tally(gone)}.`,
      Object.entries(LOSSES).flatMap(([action, words]) => byColumns(happening(action)).map(([columns, rows]) => words(columns, tally(rows)))),
      peers.size > 0 && `What was made from it at ${list([...peers])} may go too.`,
      origins.length > 0
        ? `It is deleted at ${list(origins)} too, where it was entered. That cannot be undone.`
        : gone.length > 0 && accepting.length > 0 && `If one of those was entered at ${list(accepting)}, it is deleted there too, for good.`,
    ].flat().filter(Boolean),
  };
}
