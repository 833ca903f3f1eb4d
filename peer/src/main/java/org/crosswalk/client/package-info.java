/** A client of a peer's HTTP API. */
@NullMarked
package org.crosswalk.client;

import org.jspecify.annotations.NullMarked;
