// What became of the last edit. It stands above whichever page is shown when that is known.
import {html} from './dom.js';

export const notice = html('div', {class: 'bar', role: 'status'});

export const announce = (...content) => notice.replaceChildren(...content.filter(Boolean));
