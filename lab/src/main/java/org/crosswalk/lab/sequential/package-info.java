/**
 * What a log means if its transactions run one at a time. It shares the two step functions of the meaning with the peer, and nothing of
 * replay, delivery or admission.
 */
@NullMarked
package org.crosswalk.lab.sequential;

import org.jspecify.annotations.NullMarked;
