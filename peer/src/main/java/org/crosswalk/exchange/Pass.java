package org.crosswalk.exchange;

/** A stretch of time in which a fact that is spelt in this row passes tests. It lasts until an {@link End} of its token. */
final class Pass extends Mortal {
    final Fact fact;
    final long token;
    final Time start;
    final Stamp[] needs;

    /** When it was made, by this process's count. */
    long addedAt;

    Pass(Fact fact, long token, Time start, Stamp[] needs) {
        this.fact = fact;
        this.token = token;
        this.start = start;
        this.needs = needs;
    }

    @Override
    long[] witness() {
        return new long[] {token};
    }

    @Override
    boolean restsOn(long other) {
        return token == other;
    }
}
