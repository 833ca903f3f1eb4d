// Builds elements. Children that are not nodes become text, so no data is ever read as markup.

export const html = (tag, ...rest) => fill(document.createElement(tag), ...rest);

export const svg = (tag, ...rest) => fill(document.createElementNS('http://www.w3.org/2000/svg', tag), ...rest);

function fill(element, attributes = {}, ...children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith('on')) element.addEventListener(name.slice(2), value);
    else if (value !== false && value != null) element.setAttribute(name, value === true ? '' : value);
  }
  element.append(...children.flat(Infinity).filter(child => child !== false && child != null));
  return element;
}

/**
 * Each row is a list of cells; one that is not a `td` is put into one. On a narrow screen each row is a block, with the
 * `labels` beside its cells.
 */
export function grid(headings, rows, labels = headings) {
  function cell(content, i) {
    const element = content?.tagName === 'TD' ? content : html('td', {}, content);
    element.dataset.label = labels[i] ?? '';
    return element;
  }
  return html('div', {class: 'grid'}, html('table', {},
    html('thead', {}, html('tr', {}, headings.map(heading => html('th', {scope: 'col'}, heading)))),
    html('tbody', {}, rows.map(row => html('tr', {}, row.map(cell))))));
}

export const button = (label, onclick, attributes = {}) =>
  html('button', {type: 'button', onclick, ...attributes}, label);

export const note = (...content) => html('p', {class: 'note'}, content);

export const problem = message => html('p', {class: 'problem', role: 'alert'}, message);

export const tag = (text, kind = text) => html('span', {class: `tag ${kind}`}, text);

export const digits = number => number.toLocaleString('en');

/** In the browser's time zone, which it names. */
export const moment = time => new Date(time).toLocaleString(undefined, {timeZoneName: 'short'});

export const count = (number, thing) => `${digits(number)} ${thing}${number === 1 ? '' : 's'}`;

/** A hub may have a hundred neighbours, and a sentence has room for a few. */
const MOST_LISTED = 5;

export const list = names => new Intl.ListFormat('en-GB').format(
  names.length > MOST_LISTED ? [...names.slice(0, MOST_LISTED - 1), `${names.length - MOST_LISTED + 1} others`] : names);

export const shorten = (text, length) => text.length > length ? text.slice(0, length - 1) + '…' : text;

/** A form that calls `action` instead of leaving the page. */
export function form(attributes, action, ...children) {
  const onsubmit = event => {
    event.preventDefault();
    action(event);
  };
  return html('form', {...attributes, onsubmit}, children);
}
