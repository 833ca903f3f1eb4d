package org.crosswalk.core.replay;

import org.crosswalk.model.value.Tau;

/**
 * Up to which tau a slice may change what speakers have said.
 *
 * @param ofPaced the same for the speakers that a horizon has stopped before. What any wave makes them say beyond it would soon be taken back
 */
public record Bounds(Tau ofAll, Tau ofPaced) {
    public static final Bounds NONE = new Bounds(Tau.NEVER, Tau.NEVER);
}
