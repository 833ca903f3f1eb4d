// The bar at the top: the peer's state, the offline switch, and how far it has caught up.
import {call} from './api.js';
import {html} from './dom.js';
import {summarise, total} from './summary.js';

const JUST_BACK_MS = 30_000;

/** Long enough to read why the switch did not move. */
const REFUSAL_MS = 6000;

export function statusBar({peer, user, may_write: mayWrite}) {
  const summary = html('span', {class: 'summary', role: 'status'});
  const refusal = html('span', {class: 'refusal', role: 'alert'});
  const progress = html('progress', {hidden: true, 'aria-label': 'Catching up'});
  const toggle = html('input', {type: 'checkbox', role: 'switch', onchange: flip});
  const element = html('header', {}, html('strong', {}, peer), summary, progress, refusal,
    mayWrite && !user ? html('label', {class: 'mode'}, toggle, 'Work offline') : html('span', {class: 'mode'}, user ?? 'Read-only'));
  let mostBehind = 0;
  let isReturning = false;
  let switchedAt = 0;
  let clearing;
  let switching = Promise.resolve();
  let unanswered = 0;
  // The bar stays in sight, and what else must do so stands under it.
  new ResizeObserver(() => document.documentElement.style.setProperty('--bar', `${element.offsetHeight}px`)).observe(element);

  /** Each flip waits for the one before. A disabled switch would lose the focus. */
  function flip() {
    const offline = toggle.checked;
    unanswered++;
    switching = switching.then(() => setOffline(offline));
  }

  async function setOffline(offline) {
    clearTimeout(clearing);
    refusal.textContent = '';
    try {
      await call('PUT', '/v1/offline', {offline});
    } catch (error) {
      toggle.checked = !offline;
      refusal.textContent = `Could not go ${offline ? 'offline' : 'online'}: ${error.message}`;
      clearing = setTimeout(() => refusal.textContent = '', REFUSAL_MS);
    }
    unanswered--;
    switchedAt = performance.now();
  }

  function show(status, isPageLagging) {
    const live = status.links.filter(link => link.connected);
    const behind = total(live, 'backlog') + total(live, 'incoming');
    mostBehind = behind && Math.max(mostBehind, behind);
    isReturning = status.offline || (isReturning && !(live.length && status.idle));
    progress.hidden = !behind && !(isReturning && live.length);
    // Between the last message and the last step there is nothing to count, so the bar just moves.
    if (behind) progress.value = 1 - behind / mostBehind;
    else progress.removeAttribute('value');
    // A status that was asked for just before the switch moved must not move it back.
    if (!unanswered && performance.now() - switchedAt > 500) toggle.checked = status.offline;
    // Those are the whole peer's, and a person has no page that lists them.
    const hidden = user && {collisions: {count: 0, rows: []}, orphans: {count: 0, rows: []}};
    const {mood, phrases} = summarise({...status, ...hidden}, isReturning);
    element.className = mood || (isPageLagging ? 'waiting' : '');
    summary.textContent = [...isPageLagging ? ['This page is slow to load, and may be out of date'] : [], ...phrases].join(' · ');
  }

  function fail(message) {
    element.className = 'trouble';
    progress.hidden = true;
    summary.textContent = `${message} What this page shows may be out of date.`;
  }

  const isJustBack = () => isReturning && !toggle.checked && performance.now() - switchedAt < JUST_BACK_MS;

  return {element, show, fail, isJustBack};
}
