/**
 * The judge that varies the schemas. A seed gives a {@link org.crosswalk.lab.shapes.Consortium}, whose sites keep the same things in
 * different tables, and a history of edits. At rest each site must show, in its own shape, what one plain {@link
 * org.crosswalk.lab.shapes.Register} says, in which a row's identity never depends on its name. It shares no code with the core.
 */
@NullMarked
package org.crosswalk.lab.shapes;

import org.jspecify.annotations.NullMarked;
