package org.crosswalk.host.driver;

/** The engine has found that its disk is an old copy and dropped its tables, so all that follows its steps must be opened anew. */
final class StartedOverException extends RuntimeException {
    private static final long serialVersionUID = 1;

    final boolean isRecovering;

    StartedOverException(boolean isRecovering) {
        super("a neighbour has seen a later state of this peer than its disk holds, so it recovers");
        this.isRecovering = isRecovering;
    }
}
