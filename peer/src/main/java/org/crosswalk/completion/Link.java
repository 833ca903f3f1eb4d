package org.crosswalk.completion;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.crosswalk.network.Mapping;
import org.crosswalk.network.Network;
import org.crosswalk.plan.Ids;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Space;

/** One peer's side of its dealings with one neighbour. */
final class Link {
    /** How long a lost connection has to come back before it counts as an absence. */
    static final long GRACE_MS = 1_000;
    /** How long a neighbour that is not busy has to acknowledge a message. */
    private static final long PATIENCE_MS = 4_000;

    private static final int RECEIPT_DELIVERIES = 100;

    final String name;
    final int id;
    /** It leads nowhere else, so nobody waits for it. */
    final boolean isLeaf;

    final Outbox outbox;
    final Inbox inbox = new Inbox();
    /** The messages that have been taken in on this connection, and wait for others to be acknowledged. */
    final Set<Long> owed = new HashSet<>();

    final List<Long> toAcknowledge = new ArrayList<>();
    private final Batch batch;
    private final Strain strain;
    private final String takenCounter;
    private final Set<Integer> followed = new HashSet<>();

    boolean isRecovering;

    boolean isMuted;
    boolean isConnected;
    /** When it was last connected or cut off. */
    long changedAtMs;

    private long awaitedFromMs;
    long heardAtMs;
    long claimedAtMs;
    long unsentThere;

    // What the current connection has been told.
    long boardTold;

    /** The origins whose pages were passed over, each with the position up to which it had been told. */
    final Map<Integer, Long> skipped = new HashMap<>();

    final Set<Integer> newlyFollowed = new HashSet<>();

    /** The closings that are to go with the next seals. */
    final List<Closing> closings = new ArrayList<>();

    long meetingsTold;
    long sealsTold;
    /** As far as this, a leaf that is behind has been told the seals that it may hear. */
    long someSealsTold;

    long willsTold;
    int untoldDeliveries;
    long untoldSinceMs;
    long toldAtMs;
    long receivedOnConnection;
    long takenOnConnection;
    boolean awaitsNews;

    Link(String name, boolean isLeaf, int self, Batch batch, Limits limits, Strain strain) {
        this.strain = strain;
        this.name = name;
        this.isLeaf = isLeaf;
        this.batch = batch;
        id = Ids.of(name);
        outbox = new Outbox(batch, self, id, limits.untakenBytes());
        takenCounter = "taken " + id;
        followed.addAll(List.of(self, id));
        batch.forEach(
                Space.FOLLOWED.key().fixed32(id),
                (key, _) -> followed.add(new Decoder(key, key.length - Integer.BYTES).fixed32()));
    }

    /** Notes for good that something of this origin has used the link, in either direction. */
    void follow(int origin) {
        if (followed.add(origin)) {
            batch.put(Space.FOLLOWED.key().fixed32(id).fixed32(origin), Batch.NOTHING);
            newlyFollowed.add(origin);
        }
    }

    int followed() {
        return followed.size();
    }

    boolean follows(int origin) {
        return followed.contains(origin);
    }

    /**
     * Whether nobody should wait for a peer: it has one neighbour, and is a laptop, or writes there only tables that it is fed
     * from.
     */
    static boolean isLeaf(Network network, String peer) {
        Set<String> read = new HashSet<>();
        Set<String> written = new HashSet<>();
        for (Mapping mapping : network.mappings()) {
            if (mapping.target().equals(peer) && !mapping.source().equals(peer)) {
                mapping.body().forEach(atom -> read.add(atom.table().name()));
            } else if (mapping.source().equals(peer) && !mapping.target().equals(peer)) {
                mapping.head().forEach(atom -> written.add(atom.table().name()));
            }
        }
        return network.neighbours(peer).size() == 1
                && (network.peer(peer).link() == null || read.isEmpty() || read.containsAll(written));
    }

    /** The neighbour is not to blame for the time before this. */
    void awaitFrom(long atMs) {
        awaitedFromMs = Math.max(awaitedFromMs, atMs);
        changedAtMs = Math.max(changedAtMs, atMs);
    }

    void connect(long nowMs) {
        isConnected = true;
        changedAtMs = nowMs;
        heardAtMs = nowMs;
        claimedAtMs = nowMs;
        boardTold = 0;
        meetingsTold = 0;
        sealsTold = 0;
        someSealsTold = 0;
        willsTold = 0;
        untoldDeliveries = 0;
        receivedOnConnection = 0;
        takenOnConnection = 0;
        unsentThere = 0;
        awaitsNews = true;
        skipped.clear();
        owed.clear();
        closings.clear();
        inbox.dropExpress();
        outbox.rewind();
    }

    /** The last of the neighbour's messages that has been taken in. */
    long taken() {
        return batch.counter(takenCounter);
    }

    /** How much the neighbour is known to have for this peer. */
    long incoming() {
        return isConnected ? unsentThere + inbox.size() : 0;
    }

    void receive(Inbox.Inbound inbound) {
        inbox.add(inbound);
        receivedOnConnection = inbound.isExpress() ? receivedOnConnection : inbound.sequence();
    }

    /** Notes that a message has been taken in, and all before it. */
    void take(long sequence) {
        takenOnConnection = sequence;
        batch.setCounter(takenCounter, Math.max(sequence, taken()));
    }

    /** A receipt normally goes with the acknowledgement. It gets a frame of its own before the neighbour must stop or worry. */
    boolean owesReceipt(long nowMs) {
        return untoldDeliveries >= RECEIPT_DELIVERIES
                || (untoldDeliveries > 0 && unsentThere > 0 && inbox.isEmpty())
                || (untoldDeliveries > 0 && nowMs - untoldSinceMs >= GRACE_MS / 2)
                || (!(inbox.isEmpty() && owed.isEmpty()) && nowMs - toldAtMs >= GRACE_MS);
    }

    /** Whether it has been heard lately, or has only just lost its connection. */
    boolean isTalking(long nowMs) {
        return isConnected ? nowMs - heardAtMs < 2 * GRACE_MS + allowanceMs(nowMs) : !isAbsent(nowMs);
    }

    /** No claims are published for a leaf. Instead it hears of no closing, and of no seal that they would bear on. */
    boolean isKeptInTheDark() {
        return isLeaf && outbox.isBehind();
    }

    boolean isAbsent(long nowMs) {
        return !isConnected && nowMs - changedAtMs >= GRACE_MS;
    }

    /** Whether to stop waiting for its acknowledgements, which lets a live route stand in for it. */
    boolean isStuck(long nowMs) {
        if (!isConnected) {
            return isAbsent(nowMs) || isOverdue(outbox.oldestMs(), nowMs);
        }
        if (outbox.isBehind()) {
            // New messages queue behind its backlog, however briskly it works through that.
            return nowMs - claimedAtMs >= GRACE_MS + allowanceMs(nowMs);
        }
        return nowMs - changedAtMs >= GRACE_MS && isOverdue(outbox.oldestMs(), nowMs) && !isBusy(nowMs);
    }

    /** A new connection does not start this anew, or a neighbour that keeps coming and going would hold others up. */
    private boolean isOverdue(long sinceMs, long nowMs) {
        return nowMs - Math.max(sinceMs, awaitedFromMs) >= PATIENCE_MS + allowanceMs(nowMs);
    }

    /** It answers promptly and keeps taking messages, so it waits for another or is sent too much. The origins' windows see to that. */
    private boolean isBusy(long nowMs) {
        return isPrompt(nowMs) && !isOverdue(Math.max(outbox.oldestUntakenMs(), outbox.takenAtMs()), nowMs);
    }

    private boolean isPrompt(long nowMs) {
        return isTalking(nowMs) && nowMs - outbox.oldestUnreceivedMs() < 2 * GRACE_MS + allowanceMs(nowMs);
    }

    private long allowanceMs(long nowMs) {
        return isConnected ? strain.allowanceMs(nowMs) : 0;
    }

    /** A neighbour that answers promptly gets its time to acknowledge what overtakes, if that was queued after this. */
    long sparedAfterMs(long nowMs) {
        return isConnected && !isRecovering && isPrompt(nowMs) ? nowMs - 2 * PATIENCE_MS : Long.MAX_VALUE;
    }
}
