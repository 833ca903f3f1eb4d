// The tokens that the user has given: this peer's, and those of other peers. They are kept for this tab alone.
import {form, html} from './dom.js';

/** Without a name, this peer is meant. */
export const tokenOf = (peer = '') => sessionStorage.getItem(`token ${peer}`);

export const forgetTokens = kept => Object.keys(sessionStorage)
  .filter(name => name.startsWith('token ') && name !== `token ${kept}`).forEach(name => sessionStorage.removeItem(name));

/** Asks for a token, keeps it and calls `done`. */
export function tokenForm(attributes, peer, label, done, ...rest) {
  const token = html('input', {type: 'password', required: true, autocomplete: 'off', pattern: '\\s*[!-~]+\\s*'});
  const submit = () => {
    sessionStorage.setItem(`token ${peer}`, token.value.trim());
    done();
  };
  return form(attributes, submit, html('label', {}, label, token), rest);
}

/** The same for another peer, which shows its rows and links only to those who have one of its own tokens. */
export const guestForm = (peer, done) =>
  tokenForm({class: 'guest', 'data-peer': peer}, peer, `${peer}’s read-only token`, done, html('button', {}, 'Ask'));
