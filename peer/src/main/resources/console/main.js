// Signs in, shows the view that the address names, and keeps it fresh.
import {get} from './api.js';
import {conflictsView} from './conflicts.js';
import {button, digits, html, note, problem} from './dom.js';
import {holdsView} from './holds.js';
import {networkView} from './network.js';
import {rowsView} from './rows.js';
import {statusBar} from './status.js';
import {forgetTokens, tokenForm, tokenOf} from './tokens.js';
import {tableLink} from './values.js';
import {whyView} from './why.js';

const POLL_MS = 1000;

/** Just after going online, so that a short catch-up is seen too. */
const QUICK_POLL_MS = 100;

/** A slow view, such as a filter on a large table, is followed by a pause this many times as long. */
const REST = 4;

/**
 * A view is a `head` that stays, and a `load` that gives the part that changes with the data. It is loaded again when
 * this peer's status has changed, or all the time if it `isLive`.
 */
const VIEWS = {table: rowsView, why: whyView, holds: holdsView, conflicts: conflictsView, network: networkView};

function signIn(message) {
  forgetTokens();
  document.body.replaceChildren(html('div', {class: 'sign-in'},
    html('h1', {}, 'Crosswalk'),
    tokenForm({}, '', 'This peer’s token', start,
      note('It is in the network’s folder, as secrets/PEER/token.'),
      message && problem(message),
      html('button', {class: 'primary'}, 'Sign in'))));
  document.querySelector('input').focus();
}

function signOut() {
  forgetTokens();
  location.reload();
}

async function start() {
  try {
    run(await get('/v1/network'));
  } catch (error) {
    signIn(error.status === 401 ? 'That is not this peer’s token.' : error.message);
  }
}

function run(network) {
  const bar = statusBar(network.peer);
  const held = html('span', {class: 'badge'});
  const main = html('main');
  const nav = html('nav', {},
    html('h2', {}, 'Tables'),
    network.tables.map(table => html('a', {href: tableLink(table.name)}, table.name)),
    html('h2', {}, 'Exchange'),
    html('a', {href: '#holds'}, 'Holds', held),
    html('a', {href: '#conflicts'}, 'Conflicts'),
    html('a', {href: '#network'}, 'Network'),
    button('Sign out', signOut));
  document.title = `${network.peer} · Crosswalk`;
  document.body.replaceChildren(bar.element, nav, main);

  let view;
  function open() {
    if (!location.hash && network.tables.length) history.replaceState(null, '', tableLink(network.tables[0].name));
    for (const link of nav.querySelectorAll('a')) link.ariaCurrent = `${location.hash}/`.startsWith(`${link.hash}/`) ? 'page' : null;
    view = present(main, network);
    view.refresh();
  }

  let shown;
  let restsUntil = 0;
  async function poll() {
    try {
      const status = await get('/v1/status');
      bar.show(status);
      held.textContent = status.held ? digits(status.held) : '';
      const state = JSON.stringify(status);
      shown ??= state;
      if ((state !== shown || view.isLive) && performance.now() >= restsUntil) {
        shown = state;
        restsUntil = Infinity;
        const start = performance.now();
        view.refresh().finally(() => restsUntil = start + Math.max(POLL_MS, (1 + REST) * (performance.now() - start)));
      }
    } catch (error) {
      if (error.status === 401) return signOut();
      bar.fail(error.message);
      shown = '';
    }
    rest(performance.now() + POLL_MS);
  }

  function rest(until) {
    setTimeout(() => bar.isJustBack() || performance.now() >= until ? poll() : rest(until), QUICK_POLL_MS);
  }

  addEventListener('hashchange', open);
  open();
  poll();
}

/** Puts the address's view into `main`, and returns it with the `refresh` that loads its data. */
function present(main, network) {
  const content = html('div');
  let view;
  let latest = 0;
  async function refresh() {
    const mine = ++latest;
    const loaded = html('div', {}, await view.load().catch(error => problem(error.message)));
    // An unchanged view is left alone, so that focus, selection and scrolling stay.
    if (mine === latest && !loaded.isEqualNode(content.firstChild)) content.replaceChildren(loaded);
  }
  try {
    const [name, ...parts] = location.hash.slice(1).split('/').map(decodeURIComponent);
    view = VIEWS[name](network, refresh, ...parts);
    main.replaceChildren(view.head, content);
    return {...view, refresh};
  } catch {
    main.replaceChildren(problem('There is no such page.'));
    return {refresh: async () => {}};
  }
}

if (!JSON.rawJSON) document.body.append(problem('This browser is too old to keep all the digits of a number.'));
else if (tokenOf()) start();
else signIn();
