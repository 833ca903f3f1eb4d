/** Runs real peer processes on this machine for tests, does harm to them, and reads them through their public API. */
@NullMarked
package org.crosswalk.lab.process;

import org.jspecify.annotations.NullMarked;
