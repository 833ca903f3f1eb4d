// The bar at the top: the peer's state, the offline switch, and how far it has caught up.
import {call} from './api.js';
import {count, digits, html} from './dom.js';

const JUST_BACK_MS = 30_000;

export function statusBar(peer) {
  const summary = html('span', {class: 'summary', role: 'status'});
  const refusal = html('span', {class: 'refusal', role: 'alert'});
  const progress = html('progress', {hidden: true, 'aria-label': 'Catching up'});
  const toggle = html('input', {type: 'checkbox', role: 'switch', onchange: setOffline});
  const element = html('header', {}, html('strong', {}, peer), summary, progress, refusal,
    html('label', {}, toggle, 'Work offline'));
  let mostBehind = 0;
  let isReturning = false;
  let switchedAt = 0;

  async function setOffline() {
    toggle.disabled = true;
    refusal.textContent = '';
    await call('PUT', '/v1/offline', {offline: toggle.checked}).catch(error => refusal.textContent = error.message);
    toggle.disabled = false;
    switchedAt = performance.now();
  }

  function show(status) {
    const live = status.links.filter(link => link.connected);
    const behind = total(live, 'backlog') + total(live, 'incoming');
    mostBehind = behind && Math.max(mostBehind, behind);
    isReturning = status.offline || (isReturning && !(live.length && status.idle));
    progress.hidden = !behind && !(isReturning && live.length);
    // Between the last message and the last step there is nothing to count, so the bar just moves.
    if (behind) progress.value = 1 - behind / mostBehind;
    else progress.removeAttribute('value');
    // A status that was asked for just before the switch moved must not move it back.
    if (!toggle.disabled && performance.now() - switchedAt > 500) toggle.checked = status.offline;
    element.className = status.state !== 'ready' ? 'trouble' : status.offline ? 'offline' : '';
    summary.textContent = describe(status, live, behind, isReturning);
  }

  function fail(message) {
    element.className = 'trouble';
    summary.textContent = message;
  }

  const isJustBack = () => isReturning && !toggle.checked && performance.now() - switchedAt < JUST_BACK_MS;

  return {element, show, fail, isJustBack};
}

const total = (links, field) => links.reduce((sum, link) => sum + link[field], 0);

function describe(status, live, behind, isReturning) {
  if (status.state === 'recovering') return `Recovering its data from ${status.waiting_for.join(', ') || 'its neighbours'}`;
  if (status.state !== 'ready') return status.problem ?? status.state;
  if (status.offline) return `Offline · ${digits(total(status.links, 'backlog'))} to send`;
  const links = `${live.length} of ${count(status.links.length, 'link')} up`;
  if (behind) return `${links} · catching up: ${digits(total(live, 'backlog'))} to send, ${digits(total(live, 'incoming'))} to receive`;
  if (isReturning && live.length) return `${links} · catching up on what it missed`;
  return `${links} · ${status.idle ? 'nothing left to do' : 'at work'}`;
}
