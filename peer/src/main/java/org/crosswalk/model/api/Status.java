package org.crosswalk.model.api;

import java.util.List;
import java.util.Objects;

/**
 * A peer's state at one moment.
 *
 * @param state {@code ready} or {@code recovering}
 * @param waitingFor the neighbours that a recovering peer still has to hear from
 * @param definition the same text at all peers that have the same definition
 * @param behind the neighbours that have not yet been there with this peer's definition
 * @param ahead the neighbours that are there with a definition which this peer has never had
 * @param changing whether a change of definition has left work, other than for neighbours that are away
 * @param placeholders how many visible cells hold a placeholder
 * @param collisions the keys under which two origins have inserted different rows, so that a value has lost
 * @param orphans the keys under which an edit of this peer's has stayed while its row got another key
 * @param stopped the mappings at which the chase was stopped
 * @param onOneDisk how many acknowledged transactions no other peer has yet
 * @param lostWith the neighbours that had lost this peer's deposits too when it last recovered, for 30 days
 * @param idle nothing is left to do here until a client or a neighbour acts, or a link comes up
 * @param activity grows with all work but heartbeats, so two equal readings mean that nothing happened between them
 */
public record Status(
        String peer,
        String state,
        List<String> waitingFor,
        String definition,
        List<String> behind,
        List<String> ahead,
        boolean changing,
        boolean offline,
        long held,
        long placeholders,
        Rows collisions,
        Rows orphans,
        List<String> stopped,
        long onOneDisk,
        List<String> lostWith,
        boolean idle,
        long activity,
        List<Link> links) {
    /** An earlier release sends no {@code lostWith}. */
    public Status {
        lostWith = Objects.requireNonNullElse(lostWith, List.of());
    }

    /** {@code rows} names the first few, in words. */
    public record Rows(long count, List<String> rows) {}

    /** {@code backlog} is still to go to the neighbour, and {@code incoming} still to come from it. It held {@code held} of this peer's own transactions when it was last heard. */
    public record Link(String peer, boolean connected, long backlog, long incoming, long held) {}
}
