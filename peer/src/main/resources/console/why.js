// Where a row came from: its provenance, every value that reached each cell, and its history.
import {parseJson, why} from './api.js';
import {grid, html, moment, note, tag} from './dom.js';
import {historyOf} from './history.js';
import {provenance} from './provenance.js';
import {reason} from './undo.js';
import {show, showCells, sourcesOf, tableLink} from './values.js';

export function whyView(network, refresh, table, keyJson) {
  const key = parseJson(keyJson);
  const draw = provenance(network, refresh);

  const line = (source, explanation) => [
    source.column ?? html('em', {}, 'the row itself'),
    source.column && show(source.value),
    tag(source.state),
    [source.transaction, html('small', {title: `Stamp ${source.stamp}`}, moment(source.time))],
    reason(network, explanation, source, refresh),
  ];

  async function load() {
    const explanation = await why(table, key);
    const sources = sourcesOf(explanation);
    return [
      !explanation.row && note('This peer does not show the row.'),
      sources.length > 0 && [
        grid(['Column', 'Value', 'State', 'Entered in', 'Why'], sources.map(source => line(source, explanation))),
        html('div', {class: 'drawing'}, draw(explanation)),
      ],
      await historyOf(table, key),
    ];
  }

  return {head: html('h1', {}, html('a', {href: tableLink(table)}, table), ': ', showCells(key)), load, isLive: true, hasHeldRows: true};
}
