package org.crosswalk.completion;

/** A link, as recovery may use it. */
public final class Port {
    /** More messages than a lost disk can have numbered without anybody's hearing of them. */
    private static final long LEAP = 1L << 32;

    private final Link link;

    Port(Link link) {
        this.link = link;
    }

    /** Whether anything of this origin has used the link. */
    public boolean follows(int origin) {
        return link.follows(origin);
    }

    /** Of how many origins that is so. */
    public int followed() {
        return link.followed();
    }

    /** See {@link Link#isKeptInTheDark}. */
    public boolean isKeptInTheDark() {
        return link.isKeptInTheDark();
    }

    /** The last of the neighbour's messages that has been taken in. */
    public long taken() {
        return link.taken();
    }

    /** The last message that was queued for the neighbour. */
    public long last() {
        return link.outbox.last();
    }

    public long backlog() {
        return link.outbox.size();
    }

    /** Whether the neighbour has acknowledged all messages up to this one, or is a leaf that is no longer waited for. */
    public boolean isPast(long sequence) {
        return (link.isLeaf && !link.isConnected)
                ? link.outbox.unsettled.floorKey(sequence) == null
                : link.outbox.first() > sequence;
    }

    /** See {@link Outbox#voidBeforeLastAcknowledged}. */
    public void startOver() {
        link.outbox.voidBeforeLastAcknowledged();
    }

    /** Numbers further messages far beyond one that this peer had sent before it started over. */
    public void leapPast(long sequence) {
        link.outbox.skipTo(sequence + LEAP);
    }

    /** What is sent to a recovering neighbour is claimed at once, and claims on what it has sent stay open. */
    public void setRecovering(boolean isRecovering) {
        link.isRecovering = isRecovering;
    }

    /** What exchange derives for a muted link is dropped, and must be derived again later. */
    public void setMuted(boolean isMuted) {
        link.isMuted = isMuted;
    }
}
