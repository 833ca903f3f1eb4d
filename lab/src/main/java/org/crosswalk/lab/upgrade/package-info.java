/** Opens dumps of the second core under this one, and compares what they show. */
package org.crosswalk.lab.upgrade;
