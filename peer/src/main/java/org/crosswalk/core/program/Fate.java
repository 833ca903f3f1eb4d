package org.crosswalk.core.program;

/** What has become of a peer, or of one text of a mapping. */
public enum Fate {
    IN_FORCE,
    /** Of a text only: others give all that it gave. It ran until they came, and its claims end there. */
    REPLACED,
    /** It has gone with {@code --keep-rows}. Its claims stay as they were then. */
    KEPT,
    /** It has gone with {@code --drop-rows}, and counts as if it had never been. So no late transaction can send anything by it. */
    DROPPED
}
