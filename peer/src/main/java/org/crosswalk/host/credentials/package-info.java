/** A network's credentials: where they are kept, how they are made, and the TLS that rests on them. */
@NullMarked
package org.crosswalk.host.credentials;

import org.jspecify.annotations.NullMarked;
