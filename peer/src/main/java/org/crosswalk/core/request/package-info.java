/** What happens to a client's request before its edits run: a repeat is answered, expectations are checked, ids and times are filled in. */
@NullMarked
package org.crosswalk.core.request;

import org.jspecify.annotations.NullMarked;
