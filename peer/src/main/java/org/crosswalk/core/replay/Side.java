package org.crosswalk.core.replay;

/** Each item has two speakers, with a timeline each. */
public enum Side {
    /** For the rules that lead to its own peer. */
    LOCAL(0),
    /** For the rules that lead to other peers. */
    REMOTE(1);

    final int code;

    Side(int code) {
        this.code = code;
    }
}
