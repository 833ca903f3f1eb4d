/** The connections between neighbours: mutual TLS, framing, dialling and keep-alives. */
@NullMarked
package org.crosswalk.host.link;

import org.jspecify.annotations.NullMarked;
