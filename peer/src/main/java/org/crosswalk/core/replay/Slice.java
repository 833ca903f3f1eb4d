package org.crosswalk.core.replay;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/** What one stretch of a {@link Firing} or a {@link Resend} has said, and what it has left for later. */
public final class Slice {
    private final Map<Integer, List<Change>> changes = new TreeMap<>();
    private final Map<Integer, List<Change>> spared = new TreeMap<>();
    private final Map<Integer, Rests> rests = new HashMap<>();
    final Map<Tau, Firing> beyondHorizon = new TreeMap<>();

    @Nullable
    Firing afterLull;

    int deepestRewrite;
    boolean hasLost;

    Slice() {}

    /** By peer. The caller may take changes out of the lists. */
    public Map<Integer, List<Change>> changes() {
        return changes;
    }

    /** By peer: the changes that are not sent, since a resend will have them. */
    public Map<Integer, List<Change>> spared() {
        return spared;
    }

    /** The unsettled transactions that brought the rows which the changes for a peer looked up. Provenance does not name them. */
    public Rests rests(int peer) {
        return rests.get(peer) instanceof Rests some ? some : new Rests();
    }

    /** The speakers that have stopped at the horizon, by the tau at which they go on. */
    public Map<Tau, Firing> beyondHorizon() {
        return beyondHorizon;
    }

    /** The speakers of a recursion that have new supports to give once the losses have stopped coming, or null. */
    public @Nullable Firing afterLull() {
        return afterLull;
    }

    /** The most sayings that one speaker has taken back. Those of a recursion do not count. */
    public int deepestRewrite() {
        return deepestRewrite;
    }

    /** Whether it has ended a support round a recursion. */
    public boolean hasLost() {
        return hasLost;
    }

    void send(int peer, Change change) {
        changes.computeIfAbsent(peer, _ -> new ArrayList<>()).add(change);
    }

    void spare(int peer, Change change) {
        spared.computeIfAbsent(peer, _ -> new ArrayList<>()).add(change);
    }

    void restOn(int peer, Tau txn, int edit) {
        rests.computeIfAbsent(peer, _ -> new Rests()).include(txn, edit);
    }

    void restAllOn(Rests transactions) {
        changes.keySet().forEach(peer -> rests.computeIfAbsent(peer, _ -> new Rests()).include(transactions));
    }

    /** Many speakers' matches of one gathered claim travel as one change. */
    Slice summed() {
        for (List<Change> ofPeer : changes.values()) {
            Map<Change, Change> counts = new HashMap<>();
            for (int i = 0; ofPeer.size() > 2 && i < ofPeer.size(); i++) {
                Change change = ofPeer.get(i);
                if (change.kind == Change.COUNT && counts.putIfAbsent(change, change) instanceof Change same) {
                    same.count += change.count;
                    change.count = 0;
                }
            }
            ofPeer.removeIf(change -> change.count == 0);
        }
        return this;
    }
}
