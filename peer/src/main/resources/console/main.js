// Signs in, shows the view that the address names, and keeps it fresh.
import {get, hasToken, setToken} from './api.js';
import {conflictsView} from './conflicts.js';
import {button, form, html, note, problem} from './dom.js';
import {holdsView} from './holds.js';
import {networkView} from './network.js';
import {rowsView} from './rows.js';
import {statusBar} from './status.js';
import {tableLink} from './values.js';
import {whyView} from './why.js';

const POLL_MS = 1000;

/** A view is a heading and controls that stay, and a `load` that gives the part that changes with the data. */
const VIEWS = {table: rowsView, why: whyView, holds: holdsView, conflicts: conflictsView, network: networkView};

function signIn(message) {
  setToken('');
  const token = html('input', {type: 'password', required: true, autocomplete: 'off', pattern: '\\s*[!-~]+\\s*'});
  const submit = () => {
    setToken(token.value.trim());
    start();
  };
  document.body.replaceChildren(form({class: 'sign-in'}, submit,
    html('h1', {}, 'Crosswalk'),
    html('label', {}, 'This peer’s token', token),
    note('It is in the network’s folder, as secrets/PEER/token.'),
    message && problem(message),
    html('button', {class: 'primary'}, 'Sign in')));
  token.focus();
}

function signOut() {
  setToken('');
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

  let refresh;
  function open() {
    if (!location.hash && network.tables.length) history.replaceState(null, '', tableLink(network.tables[0].name));
    for (const link of nav.querySelectorAll('a')) link.ariaCurrent = link.hash === location.hash ? 'page' : null;
    refresh = present(main, network);
    refresh();
  }

  let shown;
  async function poll() {
    try {
      const status = await get('/v1/status');
      bar.show(status);
      held.textContent = status.held || '';
      const state = JSON.stringify(status);
      if (shown !== undefined && state !== shown) await refresh();
      shown = state;
    } catch (error) {
      if (error.status === 401) return signOut();
      bar.fail(error.message);
      shown = '';
    }
    setTimeout(poll, POLL_MS);
  }

  addEventListener('hashchange', open);
  open();
  poll();
}

/** Puts the address's view into `main`, and returns the function that loads its data. */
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
    return refresh;
  } catch {
    main.replaceChildren(problem('There is no such page.'));
    return () => {};
  }
}

if (!JSON.rawJSON) document.body.append(problem('This browser is too old to keep all the digits of a number.'));
else if (hasToken()) start();
else signIn();
