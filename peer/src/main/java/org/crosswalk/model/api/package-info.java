/** What clients ask of a peer and what they get back, as plain data. */
@NullMarked
package org.crosswalk.model.api;

import org.jspecify.annotations.NullMarked;
