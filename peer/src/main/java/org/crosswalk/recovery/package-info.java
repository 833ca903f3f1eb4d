/**
 * What lets a peer survive the loss of its disk: its log is deposited with neighbours, an old copy is noticed, and a peer
 * that starts over is rebuilt from its neighbours. It follows a change of definition by the same inventories, and owns the
 * frames on a link, which wrap those of completion.
 */
@NullMarked
package org.crosswalk.recovery;

import org.jspecify.annotations.NullMarked;
