// A row's provenance as a tree: the row on top, below it the rows that each mapping read at its peer, and last the
// transactions that entered the values.
import {getAt} from './api.js';
import {button, html, moment, note, problem, tag} from './dom.js';
import {guestForm} from './tokens.js';
import {isBeaten, isInView, rowLink, show, showCells, sourcesOf, whyLink} from './values.js';

/** From the strongest. */
const STATES = ['shown', 'agrees', 'arriving', 'held', 'hidden', 'overridden', 'lost', 'orphaned', 'filled', 'removed'];

/** A peer searches a whole transaction to answer, so it is not asked at every refresh, and less often the longer that takes. */
const LEAST_AGE_MS = 3000;
const REST = 10;

/** Longer than any chain. Round a recursion a trail could go on for long. */
const MOST_HOPS = 128;

/** Returns the function that draws an explained row. It calls `refresh` when another peer has answered. */
export function provenance(network, refresh) {
  const answers = new Map();
  /** When each is to be asked for again. */
  const due = new Map();

  function premises(mapping, transaction, sources) {
    const witness = [...new Set(sources.flatMap(source => source.witness.split('.')))].join('.');
    const id = `${mapping.name} ${transaction} ${witness}`;
    const start = performance.now();
    if (!answers.has(id)) answers.set(id, {});
    if (start >= (due.get(id) ?? 0)) {
      due.set(id, Infinity);
      getAt(network, mapping.source, '/v1/premises', {transaction, mapping: mapping.name, witness})
        .catch(error => ({error}))
        .then(answer => {
          answers.set(id, answer);
          due.set(id, performance.now() + Math.max(LEAST_AGE_MS, answer.error ? 0 : REST * (performance.now() - start)));
          refresh();
        });
    }
    return answers.get(id);
  }

  function askAgain() {
    for (const [id, answer] of answers) if (!answer.rows?.length) [answers, due].forEach(map => map.delete(id));
    refresh();
  }

  /** What a mapping read, by the answers of its peer. */
  function rowsRead(mapping, found) {
    const error = found.find(answer => answer.error)?.error;
    const tables = [note(`Rows of ${mapping.reads.join(', ')}`), hasRival(mapping) && note(`The route is a guess until ${mapping.source} has answered.`)];
    if (error?.status === 401) return [tables, error.message && problem(error.message), guestForm(mapping.source, askAgain)];
    if (error) return [tables, problem(error.message), button('Ask again', askAgain)];
    if (found.some(answer => !answer.rows)) return [tables, note('Asking…')];
    const rows = Map.groupBy(found.flatMap(answer => answer.rows), row => whyLink(row.table, row.key));
    if (!rows.size) return [tables, note('It cannot name them, as when it still waits for a part.'), button('Ask again', askAgain)];
    const site = mapping.source === network.peer ? '' : `${network.apis[mapping.source]}/`;
    return [...rows.values()].map(same => html('div', {class: 'premise'}, rowLink(same[0], site), valuesUsed(same.flatMap(sourcesOf))));
  }

  const hasRival = mapping => network.mappings.some(other =>
    other !== mapping && other.target === mapping.target && other.writes.some(table => mapping.writes.includes(table)));

  /** One hop back for sources of one transaction. Their `way` is a guess, which the peer that it leads to corrects. */
  function stepBack(sources) {
    const [{transaction, way}] = sources;
    const mapping = network.mappings.find(({name}) => name === way.at(-1));
    const answer = mapping ? premises(mapping, transaction, sources) : {};
    const isUsed = source => source.used && source.transaction === transaction;
    const rows = (answer.rows ?? []).filter(row => sourcesOf(row).some(isUsed));
    // A course that the same import has brought leads back to some other student's exam.
    const used = rows.filter(row => row.table === rows[0].table).flatMap(sourcesOf).filter(isUsed).sort((a, b) => a.route.length - b.route.length);
    const witness = used.filter(({route}) => `${route}` === `${used[0].route}`).map(source => source.witness).join('.');
    return {
      name: answer.mapping ?? way.at(-1), transaction, answer,
      earlier: sources.map(source => ({...source, ...used.length ? {witness, way: used[0].route} : {way: source.way.slice(0, -1)}})),
    };
  }

  /** What lies behind the point that these sources reached `hops` mappings before this peer. */
  function branches(sources, hops, hasValues) {
    const steps = [...Map.groupBy(sources, ({way, transaction}) => `${way} ${transaction}`).values()].map(stepBack);
    return html('ul', {}, [...Map.groupBy(steps, ({name, transaction}) => name ?? transaction).values()].map(group => {
      const [{name}] = group;
      const earlier = group.flatMap(step => step.earlier);
      const state = stateOfRoute(earlier, hasValues);
      if (!name) return html('li', {class: state}, html('div', {class: 'way'}), entry(earlier, state));
      const mapping = network.mappings.find(candidate => candidate.name === name);
      return html('li', {class: state},
        html('div', {class: 'way'}, html('span', {}, name)),
        mapping ? card(mapping.source, rowsRead(mapping, group.map(step => step.answer))) : card('?', note('The mapping has been removed.')),
        hops < MOST_HOPS && branches(earlier, hops + 1, hasValues));
    }));
  }

  return explanation => html('div', {class: 'tree', role: 'figure', 'aria-label': 'Where the row came from'},
    card(network.peer, html('div', {}, `${explanation.table}: `, showCells(explanation.key)), 'self'),
    branches(sourcesOf(explanation).map(source => ({...source, way: source.route})), 0, explanation.cells.some(cell => cell.sources.length)));
}

const card = (title, content, kind = '') => html('div', {class: `card ${kind}`}, html('strong', {}, title), content);

const strongest = sources => STATES.find(state => sources.some(source => source.state === state));

/**
 * Nearly every route also brings the row itself, which shows whatever became of the values. So the values decide. A route
 * is `bare` if it brings none, as when they lost on the way.
 */
function stateOfRoute(sources, rowHasValues) {
  if (rowHasValues && sources.every(source => !source.column && isInView(source))) return 'bare';
  const values = sources.filter(source => source.column && source.state !== 'filled');
  if (values.some(isInView) && !values.every(isInView)) return 'partly';
  return strongest(values.length ? values : sources);
}

/** One transaction's values, each with its own state. */
function entry(sources, state) {
  const [{origin, transaction, time, route}] = sources;
  const values = Map.groupBy(sources, ({column, value}) => JSON.stringify([column, value]));
  const line = same => html('div', {class: 'fate'},
    same[0].column ? [`${same[0].column} `, show(same[0].value)] : 'the row itself', ' ', tag(strongest(same)));
  return card(`Entered at ${origin}`, [
    route.length > 0 && html('small', {}, 'Here it gives'),
    [...values.values()].map(line),
    state === 'bare' && html('div', {}, 'but none of its values'),
    html('small', {}, transaction),
    html('small', {}, moment(time)),
  ], 'entry');
}

/** The values of a row that a mapping used, and those that lost to them there. */
function valuesUsed(sources) {
  // What is still arriving beside a value that has arrived, such as its echo, is not what the mapping read.
  const isPassing = ({state, column}) =>
    state === 'arriving' && sources.some(other => other.column === column && other.used && other.state !== 'arriving');
  const told = sources.filter(source => source.column && (source.used || isBeaten(source)) && !isPassing(source));
  const distinct = Map.groupBy(told, ({column, transaction, value}) => JSON.stringify([column, transaction, value]));
  return [...distinct.values()].map(([source]) => html('div', {title: source.transaction},
    html(isBeaten(source) || source.state === 'removed' ? 'del' : 'span', {}, `${source.column} `, show(source.value)),
    html('span', {class: 'note'}, ` from ${source.origin}`),
    source.state === 'removed' && html('small', {}, 'no longer there'),
    source.state === 'arriving' && html('small', {}, 'still arriving there'),
    isBeaten(source) && html('small', {}, `${source.state}: ${source.because}`)));
}
