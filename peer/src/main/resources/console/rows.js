// One table, a page at a time, with each value marked by where it came from.
import {query, why} from './api.js';
import {button, form, grid, html, note} from './dom.js';
import {editRow} from './editor.js';
import {undoButton} from './undo.js';
import {isBeaten, isNumeric, show, whyLink} from './values.js';

const PAGE_ROWS = 25;

const quoted = name => `"${name.replaceAll('"', '""')}"`;

export function rowsView(network, refresh, name) {
  const table = network.tables.find(candidate => candidate.name === name);
  const filter = html('input', {type: 'search', 'aria-label': 'Condition in SQL', placeholder: example(table)});
  let condition = '';
  let offset = 0;
  const notice = html('div', {class: 'bar', role: 'status'});

  function saved(transaction) {
    const undone = undo => {
      notice.replaceChildren(note(`Undone in ${undo}.`));
      refresh();
    };
    if (transaction) notice.replaceChildren(note(`Committed as ${transaction}.`), undoButton({transaction}, undone));
    refresh();
  }

  function turnTo(row) {
    offset = row;
    refresh();
  }

  function search() {
    condition = filter.value.trim();
    turnTo(0);
  }

  async function load() {
    const where = condition && `WHERE ${condition}`;
    const found = await query(`SELECT * FROM ${quoted(name)} ${where}
      ORDER BY ${table.key.map(quoted)} LIMIT ${PAGE_ROWS + 1} OFFSET ${offset}`);
    const rows = await Promise.all(found.slice(0, PAGE_ROWS).map(cells => line(table, cells, saved)));
    return [
      grid([...table.columns.map(column => heading(table, column)), ''], rows),
      html('div', {class: 'bar'},
        button('Previous', () => turnTo(offset - PAGE_ROWS), {disabled: offset === 0}),
        button('Next', () => turnTo(offset + PAGE_ROWS), {disabled: found.length <= PAGE_ROWS}),
        note(rows.length ? `Rows ${offset + 1} to ${offset + rows.length}` : 'No rows'),
        legend()),
    ];
  }

  const head = form({class: 'bar'}, search, html('h1', {}, name), filter, html('button', {}, 'Filter'),
    button('Add a row', () => editRow(table, null, saved), {class: 'primary'}));
  return {head: html('div', {}, head, notice), load};
}

const example = table => `A condition, such as ${table.columns.at(-1).name} IS NOT NULL`;

function heading(table, column) {
  const kind = column.type.toLowerCase() + (table.key.includes(column.name) ? ' · key' : '');
  return html('div', {class: isNumeric(column) && 'number'}, column.name, html('small', {}, kind));
}

async function line(table, cells, saved) {
  const row = Object.fromEntries(table.columns.map((column, i) => [column.name, cells[i]]));
  const key = Object.fromEntries(table.key.map(name => [name, row[name]]));
  const explanation = await why(table.name, key);
  const sources = name => table.key.includes(name)
    ? explanation.existence
    : explanation.cells.find(cell => cell.column === name)?.sources ?? [];
  return [
    ...table.columns.map(column => cell(row[column.name], column, sources(column.name))),
    html('td', {class: 'actions'},
      html('a', {href: whyLink(table.name, key)}, 'Why?'),
      button('Edit', () => editRow(table, {row, key}, saved))),
  ];
}

function cell(value, column, sources) {
  const winner = sources.find(source => source.state === 'shown');
  const derived = winner?.route.length > 0;
  const contested = sources.some(isBeaten);
  return html('td', {
    class: [derived && 'derived', contested && 'contested', isNumeric(column) && 'number'].filter(Boolean).join(' '),
    title: winner && `Entered at ${winner.origin} in ${winner.transaction}${contested ? '; another value lost' : ''}`,
  }, show(value));
}

const legend = () => html('p', {class: 'legend'},
  html('span', {class: 'derived'}, 'came through a mapping'),
  html('span', {class: 'contested'}, 'another value lost'),
  html('span', {class: 'placeholder'}, '?not known yet'));
