/**
 * The black-box fault test. It records what clients send to and read from real peers that are being killed, frozen,
 * cut off and wiped, and then holds that record against each promise.
 */
@NullMarked
package org.crosswalk.lab.faults;

import org.jspecify.annotations.NullMarked;
