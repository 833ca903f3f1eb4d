// Finds out what else a delete or a change of key would do, by following the foreign keys as the commit will.
import {countRows, select, why} from './api.js';
import {count, digits, list} from './dom.js';
import {pick, referencesTo, tableNamed} from './schema.js';
import {isOneOf, quoted} from './sql.js';
import {isInView, isPlaceholder, text} from './values.js';

/** A delete names each row that it may reach, and a transaction has room for 100,000. */
const MOST_ROWS = 50_000;
const PARENTS_OF_A_QUERY = 1000;
const TOO_MANY = `This reaches over ${digits(MOST_ROWS)} other rows, which is more than the console checks. Do it with SQL.`;

const LOSSES = {
  set_null: (columns, rows) => `It empties ${columns} in ${rows}.`,
  set_default: (columns, rows) => `It sets ${columns} to the default in ${rows}.`,
};

const identity = (owner, cells) => JSON.stringify([owner.name, pick(cells, owner.key)]);

/** The rows that refer to these parents, each with its key and what others may refer to. */
async function children(network, child, {columns, parent_columns}, parents) {
  const needed = [...child.key, ...referencesTo(network, child).flatMap(({reference}) => reference.parent_columns)];
  const narrow = {...child, columns: child.columns.filter(({name}) => needed.includes(name))};
  let found = [];
  for (let from = 0; from < parents.length; from += PARENTS_OF_A_QUERY) {
    const keys = parents.slice(from, from + PARENTS_OF_A_QUERY).map(cells => parent_columns.map(name => cells[name]));
    found = found.concat(await select(narrow, isOneOf(columns, keys), `ORDER BY ${child.key.map(quoted)} LIMIT ${MOST_ROWS + 1}`));
    if (found.length > MOST_ROWS) throw new RangeError(TOO_MANY);
  }
  return found;
}

/** Whether a change of these columns can take a reference from any row, however far down. */
const mayEmpty = (network, table, columns, seen = []) => referencesTo(network, table).some(({child, reference}) =>
  !seen.includes(reference) && reference.parent_columns.some(name => columns.includes(name)) && (reference.on_update in LOSSES
    || (reference.on_update === 'cascade' && mayEmpty(network, child, reference.columns, [...seen, reference]))));

/** Whether these cells put the row under another parent. A value for a placeholder that no parent has yet only fills it. */
async function isMove(network, table, row, cells) {
  const differs = name => name in cells && text(cells[name]) !== text(row[name]);
  for (const {parent, columns, parent_columns} of table.foreign_keys.filter(({columns}) => columns.some(name => table.key.includes(name) && differs(name)))) {
    if (await countRows(tableNamed(network, parent), isOneOf(parent_columns, [columns.map(name => cells[name] ?? row[name])]))) return true;
  }
  return false;
}

/** A moved row is a delete and an insert, and an origin that does not take the delete keeps its row. */
async function originsKeeping(network, table, row) {
  const {existence} = await why(table.name, pick(row, table.key));
  return [...new Set(existence.filter(isInView).map(({origin}) => origin))]
    .filter(peer => peer !== network.peer && !network.deletes_accepted_by.includes(peer));
}

/** Gives the sentences that tell who would have the row twice, and which rows would lose their reference. Those that follow lose nothing. */
export async function foreseeUpdate(network, table, row, cells) {
  const keeping = await isMove(network, table, row, cells) ? await originsKeeping(network, table, row) : [];
  const effects = keeping.length
    ? [`This moves the row, which was entered at ${list(keeping)}. It stays there as it is, and the moved one may arrive there as a second row. To avoid that, move it there.`]
    : [];
  const followed = new Set();
  const changed = Object.keys(cells).filter(name => !isPlaceholder(row[name]) && text(cells[name]) !== text(row[name]));
  const pending = [{parent: table, rows: [row], columns: changed}];
  for (const {parent, rows, columns} of pending) {
    for (const {child, reference} of referencesTo(network, parent)) {
      const moved = reference.columns.filter((_, i) => columns.includes(reference.parent_columns[i]));
      if (!moved.length || followed.has(reference) || ['no_action', 'restrict'].includes(reference.on_update)) continue;
      if (reference.on_update === 'cascade' && !mayEmpty(network, child, reference.columns)) continue;
      followed.add(reference);
      const found = await children(network, child, reference, rows);
      if (!found.length) continue;
      pending.push({parent: child, rows: found, columns: moved});
      const where = `${count(found.length, 'row')} of ${child.name}`;
      if (reference.on_update !== 'cascade') effects.push(LOSSES[reference.on_update](list(reference.columns), where));
    }
  }
  return {effects};
}

/** Gives the sentences that tell the `effects`, the `obstacle` if the delete would be refused, and whether it `isFinal`. */
export async function foreseeDelete(network, table, row) {
  const deleted = new Set([identity(table, row)]);
  const reached = [];
  // Rows that stay, but get other `columns`, pass that on by ON UPDATE.
  const pending = [{parent: table, rows: [row], way: []}];
  for (const {parent, rows, columns, way} of pending) {
    for (const {child, reference} of referencesTo(network, parent)) {
      if (columns && (way.includes(reference) || !reference.parent_columns.some(name => columns.includes(name)))) continue;
      const action = columns ? reference.on_update.replace('cascade', 'follow') : reference.on_delete;
      const found = await children(network, child, reference, rows);
      const fresh = found.filter(cells => !deleted.has(identity(child, cells)));
      fresh.forEach(cells => reached.push({id: identity(child, cells), table: child.name, key: pick(cells, child.key), reference, action}));
      if (reached.length > MOST_ROWS) throw new RangeError(TOO_MANY);
      if (action === 'cascade' && fresh.length) {
        fresh.forEach(cells => deleted.add(identity(child, cells)));
        pending.push({parent: child, rows: fresh, way});
      } else if ((action === 'follow' || action in LOSSES) && fresh.length) {
        pending.push({parent: child, rows: fresh, columns: reference.columns, way: columns ? [...way, reference] : way});
      }
    }
  }

  const happening = (...actions) => reached.filter(({id, action}) => actions.includes(action) && deleted.has(id) === (action === 'cascade'));
  const tally = rows => [...Map.groupBy(rows, ({table}) => table)].map(([name, own]) =>
    `${count(new Set(own.map(({id}) => id)).size, 'row')} of ${name}`).join(' and ');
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
    isFinal: origins.length > 0,
    obstacle: staying.length > 0 && `This row cannot be deleted, because it is still needed by ${tally(staying)}.`,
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
