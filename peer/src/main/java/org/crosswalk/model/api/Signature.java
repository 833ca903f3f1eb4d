package org.crosswalk.model.api;

import org.jspecify.annotations.Nullable;

/** Who made a transaction, and why. Only its origin knows. The peer's own token has no user. */
public record Signature(@Nullable String user, @Nullable String reason) {
    public static final Signature NONE = new Signature(null, null);
}
