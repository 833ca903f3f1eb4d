// Sends a transaction, and remembers it until it is known whether the peer has committed it.
import {call} from './api.js';
import {button, html, problem, shorten} from './dom.js';
import {noteSaved} from './losses.js';

const MOST_LETTERS = 300;

/** The peer refuses these before it looks for an earlier try. */
const EARLY_REFUSALS = ['type', 'not_null'];

let prefix;

/** A doubt waits in this tab for the person whose edit it is, and nobody else is shown it. */
export function keepDoubtsOf(user = '') {
  prefix = `doubt ${JSON.stringify(user)} `;
  showDoubts();
}

/** It stands above every page. */
export const doubts = html('div');

export const isUnanswered = ({status, code}) => status === 0 || status === 500 || code === 'outcome_unknown';

/** Whether a try with this id may have been committed. */
export const isInDoubt = id => sessionStorage.getItem(prefix + id) !== null;

/** `question` ends the sentence "It is not known whether". It is stored first, since the page may be reloaded before the answer. */
export async function commit(id, edits, question) {
  const wasInDoubt = isInDoubt(id);
  sessionStorage.setItem(prefix + id, shorten(question, MOST_LETTERS));
  try {
    const answer = await call('POST', '/v1/transactions', {id, edits});
    settle(id);
    noteSaved(answer.transaction);
    return answer;
  } catch (error) {
    const coversEarlierTries = error.status === 409 && !EARLY_REFUSALS.includes(error.code);
    if (!isUnanswered(error) && (!wasInDoubt || coversEarlierTries)) settle(id);
    throw error;
  }
}

function settle(id) {
  sessionStorage.removeItem(prefix + id);
  showDoubts();
}

export function showDoubts() {
  doubts.replaceChildren(...Object.keys(sessionStorage).filter(name => name.startsWith(prefix)).map(name => html('div', {class: 'bar'},
    problem(`It is not known whether ${sessionStorage.getItem(name)}. Look at the row once the peer answers.`),
    button('Dismiss', () => settle(name.slice(prefix.length))))));
}
