/**
 * Runs the same rows through Crosswalk, SymmetricDS and PostgreSQL's logical replication, and times and checks them in
 * the same way. The rivals are separate programs, which the user installs and names.
 */
@NullMarked
package org.crosswalk.lab.rivals;

import org.jspecify.annotations.NullMarked;
