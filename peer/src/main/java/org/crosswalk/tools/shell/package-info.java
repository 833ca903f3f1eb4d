/** Runs SQL that also writes, as a client: it turns INSERT, UPDATE and DELETE into a transaction of the API. */
@NullMarked
package org.crosswalk.tools.shell;

import org.jspecify.annotations.NullMarked;
