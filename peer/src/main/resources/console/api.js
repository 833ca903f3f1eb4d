// Calls this peer, or another.
import {columnNames} from './schema.js';
import {quoted} from './sql.js';
import {tokenOf} from './tokens.js';

export class ApiError extends Error {
  /** The status is 0 if no answer came. */
  constructor(status, message, code) {
    super(message);
    this.status = status;
    this.code = code;
  }
}

async function send(url, token, options, silence) {
  let response, answer;
  try {
    response = await fetch(url, {...options, headers: {Authorization: `Bearer ${token}`}, cache: 'no-store'});
    answer = parseJson(await response.text());
  } catch {
    throw new ApiError(0, silence);
  }
  if (response.ok) return answer;
  // A proxy's own answer says nothing of what the peer has done.
  throw typeof answer?.error?.code === 'string' ? new ApiError(response.status, answer.error.message, answer.error.code) : new ApiError(0, silence);
}

let waiting = new AbortController();

/** Ends all calls to this peer that are under way, as if it had not answered. */
export function stopWaiting() {
  waiting.abort();
  waiting = new AbortController();
}

const ask = (method, path, body) =>
  send(path, tokenOf(), {method, body, signal: AbortSignal.any([waiting.signal, AbortSignal.timeout(90_000)])}, 'The peer does not answer.')
    .catch(error => {
      throw error.status === 401 ? new ApiError(401, 'Your token is no longer valid. Sign in again.', error.code) : error;
    });

export const call = (method, path, body) => ask(method, path, JSON.stringify(body));

export const get = (path, parameters = {}) => ask('GET', `${path}?${new URLSearchParams(parameters)}`);

/** A key may be longer than an address has room for. */
export const getByKey = (path, parameters) => ask('POST', path, new URLSearchParams(parameters));

const isLoopback = ({hostname}) => /^((.+\.)?localhost|127\.[\d.]+|\[::1])$/.test(hostname);

/** Asks any peer. The browser calls it directly, so no peer learns another's token or rows. */
export async function getAt(network, peer, path, parameters = {}) {
  if (peer === network.peer) return get(path, parameters);
  if (!tokenOf(peer)) throw new ApiError(401, '');
  // A peer may have moved, and its token must not go to whoever has its old address.
  const api = (await get('/v1/network')).apis[peer];
  if (!api) throw new ApiError(404, `${peer} has left the network.`);
  if (isLoopback(new URL(api)) && !isLoopback(location)) throw new ApiError(403, `${peer} can be asked only on its own machine.`);
  try {
    return await send(`${api}${path}?${new URLSearchParams(parameters)}`, tokenOf(peer),
      {signal: AbortSignal.timeout(15_000)}, `${peer} does not answer at ${api}.`);
  } catch (error) {
    throw error.status === 401 ? new ApiError(401, `That is not a token of ${peer}.`) : error;
  }
}

/** The table's rows that meet a condition, each as an object by column name. */
export async function select(table, condition, rest = '') {
  const names = columnNames(table);
  const sql = `SELECT ${names.map(quoted)} FROM ${quoted(table.name)} WHERE ${condition} ${rest}`;
  const {results: [{rows}]} = await call('POST', '/v1/query', {sql: [sql]});
  return rows.map(cells => Object.fromEntries(names.map((name, i) => [name, cells[i]])));
}

export async function countRows(table, condition) {
  const {results: [{rows}]} = await call('POST', '/v1/query', {sql: [`SELECT count(*) FROM ${quoted(table.name)} WHERE ${condition}`]});
  return rows[0][0];
}

export const why = (table, key) => getByKey('/v1/why', {table, key: JSON.stringify(key)});

/** All its pages. */
export async function history(question) {
  let entries = [];
  for (let after; ;) {
    const page = await getByKey('/v1/history', {...question, ...after && {after}});
    entries = entries.concat(page.history);
    after = page.next;
    if (!after) return entries;
  }
}

export const historyOfRow = (table, key) => history({table, key: JSON.stringify(key)});

/** A JavaScript number would round a long id or decimal, and an edit would then hit another row. */
export const parseJson = text => JSON.parse(text, (_, value, {source}) =>
  typeof value === 'number' && String(value) !== source ? JSON.rawJSON(source) : value);
