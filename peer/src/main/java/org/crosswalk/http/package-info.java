/** The HTTP API. */
@NullMarked
package org.crosswalk.http;

import org.jspecify.annotations.NullMarked;
