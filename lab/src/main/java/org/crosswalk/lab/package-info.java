/** The lab's command line. The lab tests and measures Crosswalk, and is no part of a release. */
@NullMarked
package org.crosswalk.lab;

import org.jspecify.annotations.NullMarked;
