// Signs in, lays out the bar, the menu and the page, and asks for the peer's status every second.
import {get} from './api.js';
import {keepDoubtsOf} from './commit.js';
import {button, digits, html, note, problem} from './dom.js';
import {dropStrayTyping} from './keys.js';
import {lookForLosses, watchLossesOf} from './losses.js';
import {announce} from './notice.js';
import {present} from './page.js';
import {statusBar} from './status.js';
import {forgetTokens, tokenForm, tokenOf} from './tokens.js';
import {tableLink} from './values.js';

const POLL_MS = 1000;

/** Just after going online, so that a short catch-up is seen too. */
const QUICK_POLL_MS = 100;

/** A peer that hangs keeps its connections open, so only the time tells. */
const PATIENCE_MS = 2500;

const PEER = document.documentElement.dataset.peer;

const REFUSED = `${PEER} no longer takes your token.`;

function signIn(message) {
  forgetTokens();
  document.body.replaceChildren(html('div', {class: 'sign-in'},
    html('h1', {}, `Sign in to ${PEER}`),
    tokenForm({}, '', `${PEER}’s token`, start,
      note(`Use your own, if you were given one. The peer’s is in the network’s folder, as secrets/${PEER}/token. The one in read-token lets you look but not edit.`),
      message && problem(message),
      html('button', {class: 'primary'}, 'Sign in'))));
  document.querySelector('input').focus();
}

/** Over the page, so that an open editor keeps its text. */
const signInAgain = user => new Promise(resolve => {
  const onclose = () => resolve(dialog.remove());
  const goOn = () => get('/v1/network').then(described => described.user === user ? dialog.close() : startOver(''), () => {});
  const dialog = html('dialog', {onclose}, tokenForm({}, '', `${PEER}’s token`, goOn, problem(REFUSED),
    html('div', {class: 'bar'}, html('button', {class: 'primary'}, 'Sign in'), button('Sign out', signOut))));
  document.body.append(dialog);
  dialog.showModal();
});

/** Leaves nothing of the last person: no open editor, no address, and no token but that of the peer which is `kept`. */
function startOver(kept) {
  forgetTokens(kept);
  history.replaceState(null, '', location.pathname);
  location.reload();
}

const signOut = () => startOver();

async function start() {
  try {
    run(await get('/v1/network'));
  } catch (error) {
    signIn(error.status === 401 ? 'That is not this peer’s token.' : error.message);
  }
}

function run(network) {
  const bar = statusBar(network);
  const held = html('span', {class: 'badge'});
  const main = html('main');
  const nav = html('nav');
  document.body.replaceChildren(bar.element, nav, main);
  let definition;
  let state = {outages: 0};
  let isAway = false;
  let tellPage;

  function open() {
    if (!location.hash && network.tables.length) history.replaceState(null, '', tableLink(network.tables[0].name));
    for (const link of nav.querySelectorAll('a')) link.ariaCurrent = `${location.hash}/`.startsWith(`${link.hash}/`) ? 'page' : null;
    tellPage = present(main, network, state);
  }

  function layOut() {
    nav.replaceChildren(
      html('h2', {}, 'Tables'),
      ...network.tables.map(table => html('a', {href: tableLink(table.name)}, table.name)),
      html('h2', {}, 'Exchange'),
      html('a', {href: '#holds'}, 'Holds', held),
      ...network.user ? [] : [html('a', {href: '#conflicts'}, 'Conflicts')],
      html('a', {href: '#network'}, 'Network'),
      button('Sign out', signOut));
    open();
  }

  async function followDefinition(current) {
    if (current === definition) return;
    const described = await get('/v1/network');
    if (described.user !== network.user) return startOver('');
    definition = current;
    if (JSON.stringify(described) === JSON.stringify(network)) return;
    network = described;
    layOut();
  }

  function fail(message) {
    isAway = true;
    bar.fail(message);
  }

  async function poll() {
    const overdue = setTimeout(() => fail(`${PEER} is not answering.`), PATIENCE_MS);
    try {
      const status = await get('/v1/status');
      await followDefinition(status.definition);
      held.textContent = status.held ? digits(status.held) : '';
      state = {status: JSON.stringify(status), outages: state.outages + (isAway ? 1 : 0)};
      isAway = false;
      bar.show(status, tellPage(state));
      lookForLosses(status);
    } catch (error) {
      clearTimeout(overdue);
      fail(error.status === 401 ? REFUSED : error.message);
      if (error.status === 401) {
        await signInAgain(network.user);
        definition = null;
      }
    } finally {
      clearTimeout(overdue);
    }
    rest(performance.now() + POLL_MS);
  }

  function rest(until) {
    setTimeout(() => bar.isJustBack() || performance.now() >= until ? poll() : rest(until), QUICK_POLL_MS);
  }

  addEventListener('hashchange', () => {
    announce();
    open();
  });
  dropStrayTyping();
  keepDoubtsOf(network.user);
  watchLossesOf(network.user);
  layOut();
  poll();
}

if (!JSON.rawJSON) document.body.append(problem('This browser is too old to keep all the digits of a number.'));
else if (tokenOf()) start();
else signIn();
