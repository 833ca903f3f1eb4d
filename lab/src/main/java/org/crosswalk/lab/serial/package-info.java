/** Long runs of registries that differ in schema and trust, with faults that overlap and no quiet phase until the end. */
@NullMarked
package org.crosswalk.lab.serial;

import org.jspecify.annotations.NullMarked;
