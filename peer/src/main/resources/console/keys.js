// Keeps keys and clicks that were meant for a dialog from pressing the buttons of the page behind it.
import {html, problem} from './dom.js';

const SECOND_PRESS_MS = 600;

/** Whoever stops typing for this long has had time to look at the page. */
const PAUSE_MS = 1500;

const STRAY = 'What you have just typed was not entered, because no field was open. Check that all your rows are there.';

/** It stands above every page until it is dismissed. */
export const strayTyping = html('div');

function swallow(event) {
  event.preventDefault();
  event.stopPropagation();
}

/** Where a dialog has just closed, the second half of a double click would hit whatever was behind it. So would Enter, unless it `opensTheNext`. */
export function ignoreSecondPress(opensTheNext) {
  const watch = new AbortController();
  const ignore = event => (event.key === 'Enter' && !opensTheNext) || event.detail > 1 ? swallow(event) : watch.abort();
  for (const type of ['keydown', 'click']) addEventListener(type, ignore, {capture: true, signal: watch.signal});
  setTimeout(() => watch.abort(), SECOND_PRESS_MS);
}

/**
 * Whoever types a letter or a digit outside any field believes that one is open. The Tab, space and Enter that follow would
 * press buttons such as Undo, so all keys are dropped until a pause or a click.
 */
export function dropStrayTyping() {
  let dropsUntil = 0;
  const dismiss = html('button', {type: 'button', onclick: () => strayTyping.replaceChildren()}, 'Dismiss');
  addEventListener('pointerdown', () => dropsUntil = 0, {capture: true});
  addEventListener('keydown', event => {
    if (event.ctrlKey || event.metaKey || event.altKey) return;
    const isStray = /^[\p{L}\p{N}]$/u.test(event.key) && !event.target.matches(':is(input, textarea, select):enabled');
    if (!isStray && event.timeStamp >= dropsUntil) return;
    dropsUntil = event.timeStamp + PAUSE_MS;
    swallow(event);
    if (!strayTyping.hasChildNodes()) strayTyping.append(html('div', {class: 'bar'}, problem(STRAY), dismiss));
  }, {capture: true});
}
