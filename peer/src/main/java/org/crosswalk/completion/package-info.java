/** How a peer knows that it has all of a transaction: outboxes, acknowledgements, seals and claims. */
@NullMarked
package org.crosswalk.completion;

import org.jspecify.annotations.NullMarked;
