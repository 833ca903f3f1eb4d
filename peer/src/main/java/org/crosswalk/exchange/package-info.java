/** What arrives at a peer and what it passes on: entries, their witnesses and their lifetimes. */
@NullMarked
package org.crosswalk.exchange;

import org.jspecify.annotations.NullMarked;
