/** A client of a peer's HTTP API. */
@NullMarked
package org.crosswalk.host.client;

import org.jspecify.annotations.NullMarked;
