/** The HTTP API. */
@NullMarked
package org.crosswalk.host.http;

import org.jspecify.annotations.NullMarked;
