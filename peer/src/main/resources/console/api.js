// Calls the peer. The token is kept for this tab alone.

export class ApiError extends Error {
  /** The status is 0 if no answer came. */
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

export const setToken = token => sessionStorage.setItem('token', token);

export const hasToken = () => Boolean(sessionStorage.getItem('token'));

export async function call(method, path, body) {
  let response, text;
  try {
    response = await fetch(path, {
      method,
      headers: {Authorization: `Bearer ${sessionStorage.getItem('token')}`},
      body: body && JSON.stringify(body),
      cache: 'no-store',
      signal: AbortSignal.timeout(90_000),
    });
    text = await response.text();
  } catch {
    throw new ApiError(0, 'The peer does not answer.');
  }
  const answer = parseJson(text);
  if (!response.ok) throw new ApiError(response.status, answer.error.message);
  return answer;
}

export const get = (path, parameters = {}) => call('GET', `${path}?${new URLSearchParams(parameters)}`);

export const query = async sql => (await call('POST', '/v1/query', {sql: [sql]})).results[0].rows;

export const why = (table, key) => get('/v1/why', {table, key: JSON.stringify(key)});

/** A JavaScript number would round a long id or decimal, and an edit would then hit another row. */
export const parseJson = text => JSON.parse(text, (_, value, {source}) =>
  typeof value === 'number' && String(value) !== source ? JSON.rawJSON(source) : value);
