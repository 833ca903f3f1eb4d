/** Reads the logs of earlier releases, and translates them to this core's transactions. */
package org.crosswalk.upgrade;
