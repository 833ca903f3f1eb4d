// Look-ups in the description of this peer's tables.

export const tableNamed = (network, name) => network.tables.find(table => table.name === name);

export const columnNames = table => table.columns.map(column => column.name);

/** The columns that name a row as people do, beside its key. */
export const uniqueColumns = table => [...new Set(table.uniques.flat())].filter(name => !table.key.includes(name));

/** The columns of the key that are the table's own, and not those of a row that it refers to. */
export const ownKeyColumns = table =>
  table.key.filter(name => !table.foreign_keys.some(reference => reference.columns.includes(name)));

export const referencesTo = (network, parent) => network.tables.flatMap(child =>
  child.foreign_keys.filter(key => key.parent === parent.name).map(reference => ({child, reference})));

/** Whether its default is the time of the insert. */
export const isByClock = column => ['now', 'today'].includes(column.generated);

export const pick = (row, names) => Object.fromEntries(names.map(name => [name, row[name]]));
