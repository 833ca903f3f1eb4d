/** A network's definition: its peers, their schemas and trust policies, and the mappings between them. */
@NullMarked
package org.crosswalk.model.network;

import org.jspecify.annotations.NullMarked;
