package org.crosswalk.exchange;

import java.util.List;

/** An own transaction has relied on others that are about to show. It is to be taken back, and run again once they do. */
public final class TooEarlyException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final transient List<Stamp> awaited;

    TooEarlyException(List<Stamp> awaited) {
        super(null, null, false, false);
        this.awaited = awaited;
    }

    public List<Stamp> awaited() {
        return awaited;
    }
}
