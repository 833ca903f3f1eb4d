// One table, a page at a time, with each value marked by where it came from.
import {countRows, parseJson, select, why} from './api.js';
import {button, digits, form, grid, html, note, problem} from './dom.js';
import {editRow} from './editor.js';
import {faultOfCondition, readFilter} from './filter.js';
import {announce} from './notice.js';
import {columnNames, ownKeyColumns, pick, tableNamed} from './schema.js';
import {literal, quoted, sortsAfter} from './sql.js';
import {undoButton} from './undo.js';
import {address, isBeaten, isNumeric, show, showCells, showHidden, whyLink} from './values.js';

const PAGE_ROWS = 25;

/** The filter and the page are parts of the address, so that Back, a reload and a bookmark keep them. */
export function rowsView(network, refresh, name, typed = '', afterJson = '') {
  const table = tableNamed(network, name);
  /** The key that the page starts after, so that no row is skipped or repeated when earlier ones come and go. */
  let after = afterJson && parseJson(afterJson);
  if (!table || (after && after.length !== table.key.length)) throw new RangeError(name);
  const filter = html('input', {type: 'search', 'aria-label': 'Filter', value: typed, placeholder: example(table)});
  const keyOf = row => table.key.map(column => row[column]);
  let loadedFilter = '';

  function saved({transaction, generated, left, isFinal}) {
    const undone = undo => {
      announce(note(`Undone in ${undo}.`));
      refresh();
    };
    announce(note(`${left.row ? 'Saved' : 'Deleted'} as ${transaction}: ${name} `, showCells(left.key), '.', generated && madeFor(generated[0])),
      !isFinal && undoButton({transaction}, left, undone));
    refresh();
  }

  /** A person's rights may differ from row to row. */
  function edit(row, hidden, writable) {
    const columns = table.columns.filter(column => !hidden.includes(column.name)).map(column => ({...column, may_write: writable.includes(column.name)}));
    const hers = {...table, columns, may_delete: table.may_delete !== false && writable.length === table.columns.length};
    editRow(network, hers, pick(row, columnNames(hers)), saved);
  }

  function turnTo(row) {
    after = row ? keyOf(row) : '';
    const here = address('table', name, typed, after && JSON.stringify(after));
    if (here !== location.hash) history.pushState(null, '', here);
    scrollTo(0, 0);
    refresh();
  }

  async function turnBack(earlier) {
    const [row] = await select(table, earlier, `ORDER BY ${table.key.map(column => `${quoted(column)} DESC`)} LIMIT 1 OFFSET ${PAGE_ROWS}`);
    turnTo(row);
  }

  function search() {
    typed = filter.value.trim();
    turnTo(null);
  }

  async function line(row) {
    const key = pick(row, table.key);
    const explanation = await why(name, key);
    const {hidden = [], writable = network.may_write && !network.user ? columnNames(table) : []} = explanation;
    const sources = column => table.key.includes(column)
      ? explanation.existence
      : explanation.cells.find(cell => cell.column === column)?.sources ?? [];
    return [
      ...table.columns.map(column => hidden.includes(column.name) ? showHidden() : cell(table, column, row[column.name], sources(column.name))),
      html('td', {class: 'actions'},
        html('a', {href: whyLink(name, key)}, 'Why?'),
        writable.length > 0 && button('Edit', () => edit(row, hidden, writable), {'data-row': JSON.stringify(key)})),
    ];
  }

  async function load({draw}) {
    // Looking for words reads the whole table, and the rows of the last filter must not pass for the answer meanwhile.
    if (typed !== loadedFilter) await draw(note('Searching…'));
    loadedFilter = typed;
    const {condition, reading} = readFilter(network, table, typed);
    const isLater = after ? sortsAfter(table.key, after) : 'TRUE';
    const earlier = `${condition} AND (${isLater}) IS NOT TRUE`;
    let found, offset;
    try {
      [found, offset] = await Promise.all([
        select(table, `${condition} AND (${isLater})`, `ORDER BY ${table.key.map(quoted)} LIMIT ${PAGE_ROWS + 1}`),
        after ? countRows(table, earlier) : 0,
      ]);
    } catch (error) {
      if (error.code !== 'bad_query') throw error;
      return [problem(`The filter is not a condition that can be tested: ${faultOfCondition(error.message)}`),
        note('To look for those very signs, put them in double quotes.')];
    }
    const rows = await Promise.all(found.slice(0, PAGE_ROWS).map(line));
    return [
      grid([...table.columns.map(column => heading(table, column)), ''], rows, columnNames(table)),
      html('div', {class: 'bar'},
        button('Previous', () => turnBack(earlier).catch(refresh), {disabled: offset === 0}),
        button('Next', () => turnTo(found[PAGE_ROWS - 1]), {disabled: found.length <= PAGE_ROWS}),
        note(rows.length ? `Rows ${digits(offset + 1)} to ${digits(offset + rows.length)}` : 'No rows', reading),
        html('a', {href: address('removed', name)}, 'Removed rows'),
        legend()),
    ];
  }

  const head = form({class: 'bar'}, search, html('h1', {}, name), filter, html('button', {}, 'Filter'),
    (table.may_insert ?? network.may_write) && button('Add a row', () => editRow(network, table, null, saved), {class: 'primary'}));
  return {head, load};
}

/** A made id sorts its row anywhere, so the link finds it. */
function madeFor({table, row}) {
  const [[column, id]] = Object.entries(row);
  return [' The new row has ', html('a', {href: address('table', table, `${quoted(column)} = ${literal(id)}`)}, showCells(row)), '.'];
}

const example = table => `Words, a number, or ${table.columns.at(-1).name} IS NOT NULL`;

function heading(table, column) {
  const kind = column.type.toLowerCase() + (table.key.includes(column.name) ? ' · key' : '');
  return html('div', {class: isNumeric(column) && 'number'}, column.name, html('small', {}, kind));
}

function cell(table, column, value, sources) {
  const winner = sources.find(source => source.state === 'shown');
  const derived = winner?.route.length > 0;
  const contested = sources.some(isBeaten);
  return html('td', {
    class: [derived && 'derived', contested && 'contested', isNumeric(column) && 'number'].filter(Boolean).join(' '),
    title: winner && `Entered at ${winner.origin} in ${winner.transaction}${contested ? '; another value lost' : ''}`,
  }, show(value, {isInItsRow: ownKeyColumns(table).includes(column.name)}));
}

const legend = () => html('p', {class: 'legend'},
  html('span', {class: 'derived'}, 'came through a mapping'),
  html('span', {class: 'contested'}, 'another value lost'),
  html('span', {class: 'placeholder'}, '?not known yet'));
