/** How a peer knows that it may show a transaction: outboxes, acknowledgements, seals, claims and reliances. */
@NullMarked
package org.crosswalk.completion;

import org.jspecify.annotations.NullMarked;
