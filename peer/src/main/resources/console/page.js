// Shows the view that the address names, and loads it again when the peer's state has changed.
import {doubts} from './commit.js';
import {conflictsView} from './conflicts.js';
import {html, problem} from './dom.js';
import {holdsView} from './holds.js';
import {strayTyping} from './keys.js';
import {losses} from './losses.js';
import {networkView} from './network.js';
import {notice} from './notice.js';
import {namePlaceholders} from './placeholders.js';
import {removedView} from './removed.js';
import {rowsView} from './rows.js';
import {whyView} from './why.js';

const LEAST_GAP_MS = 900;

/** A slow view, such as a filter on a large table, is followed by a pause this many times as long. */
const REST = 4;

/** A peer that has restarted between two looks may have the same status over other rows. */
const MOST_AGE_MS = 5000;

/** A page that is this much older than a change cannot pass for the present. */
const LAG_MS = 8000;

/**
 * A view is a `head` that stays, and a `load` that gives the part that changes with the data. It is loaded again when
 * this peer's status has changed, or all the time if it `isLive`. A `load` that takes long may `draw` what it has so far,
 * and should stop once it `isOutdated`. One that `hasHeldRows` may name rows that the tables do not show.
 */
const VIEWS = {table: rowsView, removed: removedView, why: whyView, holds: holdsView, conflicts: conflictsView, network: networkView};

/**
 * Fills `main`, and returns the function to call with each state of the peer, which tells whether the page lags behind that.
 * A state is its `status` as any text, and the number of `outages` that have ended.
 */
export function present(main, network, firstState) {
  const content = html('div');
  let view;
  let drawn = null;
  let state = firstState;
  /** The state in which the latest load began, with its `start`; and the same of the latest that has ended. */
  let loading;
  let shown = {...state, start: performance.now()};
  let latest = 0;
  let restsUntil = 0;

  async function refresh() {
    const mine = ++latest;
    const start = performance.now();
    const isOutdated = () => mine !== latest || !content.isConnected;
    let drawings = 0;
    async function draw(parts) {
      const drawing = ++drawings;
      const loaded = html('div', {}, parts);
      await Promise.all([view.head, loaded].map(part => namePlaceholders(network, part, view)));
      // An unchanged view is left alone, so that focus, selection, scrolling and the refusal of a click stay.
      if (isOutdated() || drawing !== drawings || loaded.isEqualNode(drawn)) return;
      drawn = loaded.cloneNode(true);
      replace(content, loaded);
    }
    loading = {...state, start};
    restsUntil = Infinity;
    let isWorthRetrying = false;
    await draw(await view.load({draw, isOutdated}).catch(error => {
      isWorthRetrying = error.status === 0 || error.status >= 500;
      return problem(error.message);
    }));
    if (isOutdated()) return;
    shown = isWorthRetrying ? {...loading, status: null} : loading;
    restsUntil = start + Math.max(LEAST_GAP_MS, isWorthRetrying ? 0 : (1 + REST) * (performance.now() - start));
  }

  const notices = html('div', {class: 'notices'}, doubts, notice, strayTyping, losses);
  try {
    const [name, ...parts] = location.hash.slice(1).split('/').map(decodeURIComponent);
    view = VIEWS[name](network, refresh, ...parts);
    main.replaceChildren(view.head, notices, content);
  } catch {
    main.replaceChildren(notices, problem('There is no such page.'));
    return () => {};
  }
  refresh();
  return newState => {
    state = newState;
    const age = performance.now() - shown.start;
    const isChanged = state.status !== shown.status || state.outages !== shown.outages;
    // Waiting for a peer that was away is no sign of a slow view.
    const isRested = performance.now() >= restsUntil || state.outages !== loading.outages;
    if ((isChanged || view.isLive || age > MOST_AGE_MS) && isRested) refresh();
    return isChanged && age > LAG_MS;
  };
}

/**
 * What is wider than the screen stays scrolled as it was, the focus stays on its control, and so does the pointer.
 * A new drawing starts at its middle.
 */
function replace(content, loaded) {
  const panes = () => [...content.querySelectorAll('.grid, .drawing')];
  const before = new Map(panes().map(pane => [pane.className, pane.scrollLeft]));
  const focused = content.contains(document.activeElement) && document.activeElement.outerHTML;
  const aimedAt = content.querySelector('td a:hover, td button:hover');
  const aim = aimedAt?.getBoundingClientRect().top;
  content.replaceChildren(loaded);
  content.style.cssText = '';
  const alike = markup => [...content.querySelectorAll('a, button')].filter(control => control.outerHTML === markup);
  alike(focused)[0]?.focus({preventScroll: true});
  const [shift] = alike(aimedAt?.outerHTML).map(control => control.getBoundingClientRect().top - aim).sort((a, b) => Math.abs(a) - Math.abs(b));
  if (shift) scrollExactly(content, shift);
  for (const pane of panes()) {
    pane.scrollLeft = before.get(pane.className) ?? (pane.matches('.drawing') ? (pane.scrollWidth - pane.clientWidth) / 2 : 0);
  }
}

/** Moves the content up by some pixels, or down, even where the page has no room to scroll. */
function scrollExactly(content, pixels) {
  const wanted = scrollY + pixels;
  content.style.paddingTop = `${Math.max(0, -wanted)}px`;
  content.style.minHeight = `${Math.max(0, wanted) + innerHeight}px`;
  scrollTo(scrollX, wanted);
}
