// Tells of edits that were saved in this browser while a neighbour was away, and turn out to have lost once it is back.
import {get} from './api.js';
import {button, html, problem} from './dom.js';
import {rowLink} from './values.js';

/** It stands above every page. */
export const losses = html('div');

let prefix;
let isCutOff = false;
let isAsking = false;

const stored = () => Object.keys(localStorage).filter(name => name.startsWith(prefix)).sort();

/** Only the transactions' ids are stored, and they outlast the tab, since a laptop may be away for days. */
export function watchLossesOf(user = '') {
  prefix = `saved while away ${JSON.stringify(user)} `;
}

export function noteSaved(transaction) {
  if (isCutOff) localStorage.setItem(prefix + transaction, '');
}

/** To be called with each status. An edit that has lost is told until that is dismissed, also after a reload. */
export async function lookForLosses(status) {
  isCutOff = status.offline || status.links.some(link => !link.connected);
  if (isCutOff || isAsking || !status.idle) return;
  isAsking = true;
  const told = [...losses.children].map(line => line.dataset.name);
  try {
    for (const name of stored().filter(name => !told.includes(name))) await ask(name);
  } catch {
    // The bar tells of a peer that does not answer, and the next status asks again.
  }
  isAsking = false;
}

async function ask(name) {
  const transaction = name.slice(prefix.length);
  const {state, loss} = await get('/v1/receipt', {transaction}).catch(error => error.status === 404 ? {} : Promise.reject(error));
  if (state !== 'lost') return localStorage.removeItem(name);
  const line = html('div', {class: 'bar', 'data-name': name},
    problem([`Your edit ${transaction} has lost to one that was made elsewhere meanwhile. `, Object.keys(loss.key).length > 0 && rowLink(loss)]),
    button('Dismiss', () => {
      localStorage.removeItem(name);
      line.remove();
    }));
  losses.append(line);
}
