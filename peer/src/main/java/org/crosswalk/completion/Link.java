package org.crosswalk.completion;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.exchange.Translator;
import org.crosswalk.plan.Ids;
import org.crosswalk.store.Batch;
import org.jspecify.annotations.Nullable;

/** One peer's side of its dealings with one neighbour. Its time-outs decide when to claim, and nothing else. */
public final class Link {
    /** How long a lost connection has to come back before it counts as an absence. */
    static final long GRACE_MS = 1_000;

    /** How long a connected neighbour has to take a message, or to say anything while it owes an acknowledgement. */
    private static final long PATIENCE_MS = 4_000;

    /** How long a laptop with no other neighbour has to acknowledge a message. Every other peer waits as long for the seal. */
    private static final long LAPTOP_PATIENCE_MS = 2_000;

    private static final long LEISURE_MS = 1_000;

    /** What lasts as long as one connection. */
    static final class Connection {
        final Gossip gossip;
        final Packer packer = new Packer();
        final Feed feed;
        final List<Frame.Acknowledgement> acknowledgements = new ArrayList<>();
        final Queue<BooleanSupplier> errands = new ArrayDeque<>();
        int owed;
        long taken;
        long untoldBytes;
        long untoldSinceMs;
        long toldAtMs;
        long heardAtMs;
        long willsTold;

        /** The clocks of the own transactions whose wills, as last told, were for {@linkplain Claim#UNMADE unmade} messages. */
        final Set<Long> vagueWills = new LinkedHashSet<>();

        long backlogThere;
        boolean hasUnsentThere;

        Connection(Gossip gossip, Feed feed, long nowMs) {
            this.feed = feed;
            this.gossip = gossip;
            toldAtMs = nowMs;
            heardAtMs = nowMs;
        }
    }

    final String name;
    final int id;

    /** It is a laptop with no other neighbour, so nobody waits for it. */
    public final boolean isLaptop;

    final Outbox outbox;
    final Unpacker unpacker = new Unpacker();

    final Wills wills;

    /** Only a laptop's link has any. */
    final EarlierMarks earlierMarks;

    /** This peer's claims at which the neighbour is working. */
    final Set<Claim> taken = new LinkedHashSet<>();

    @Nullable
    Connection connection;

    /** It is there while messages leave that were made under rules which are gone. */
    @Nullable
    Translator translator;

    private final Batch batch;
    private final int receiptBytes;
    private final Map<Integer, String> takenCounters = new HashMap<>();
    private final String inventoryCounter;
    private final String seenCounter;
    private final String outdatedCounter;
    private final String supersededCounter;
    private boolean isGathering;

    /** It has been stuck, and has taken nothing since. */
    private boolean isGivenUp;

    private long changedAtMs;
    private long changedBeforeMs = Long.MIN_VALUE;
    private long firstNumber;

    Link(String name, boolean isLaptop, Batch batch, Limits limits, Debts debts) {
        this.name = name;
        this.isLaptop = isLaptop;
        this.batch = batch;
        id = Ids.of(name);
        inventoryCounter = inventoryCounter(id);
        outdatedCounter = outdatedCounter(id);
        supersededCounter = "superseded for " + id;
        seenCounter = "inventory of " + id;
        receiptBytes = limits.untakenBytes() / 4;
        outbox = new Outbox(batch, id, limits.untakenBytes(), debts, isLaptop);
        earlierMarks = new EarlierMarks(batch, id, limits.largeRows());
        wills = new Wills(batch, id);
        firstNumber = batch.counter("first number of " + id);
    }

    /** Whether there is room for more of a long job. */
    public boolean isReady() {
        return connection != null && !outbox.hasUnsent();
    }

    /** Whether the neighbour has a reason to hear what the board says of a transaction. */
    public boolean follows(Stamp transaction) {
        return connection != null && connection.gossip.isJustified(transaction);
    }

    /** Whether it has acknowledged all that was sent for an origin. */
    public boolean hasAcknowledged(int origin) {
        return !outbox.hasAny(origin);
    }

    /** A neighbour that gathers its rows again acknowledges nothing meanwhile. */
    public void setGathering(boolean gathering) {
        isGathering = gathering;
    }

    /** Its messages with lower numbers may have been lost with a disk, though later ones have come. */
    public void setFirstNumber(long number) {
        firstNumber = number;
        batch.setCounter("first number of " + id, number);
    }

    /** The latest inventory that this peer has begun for the neighbour. */
    public int inventory() {
        return (int) batch.counter(inventoryCounter);
    }

    public void setInventory(int inventory) {
        batch.setCounter(inventoryCounter, inventory);
    }

    /**
     * The neighbour is about to be given all its rows again, so the messages that have been made for it so far leave empty.
     * They may be no use without others that only its lost disk had: a derivation, say, without the end that came after it.
     */
    public void supersede() {
        batch.setCounter(supersededCounter, batch.count(inventoryCounter, 1));
    }

    /** The latest that the neighbour has begun for this peer. */
    public int inventorySeen() {
        return (int) batch.counter(seenCounter);
    }

    /** Whether this peer has dropped or taken back anything of the neighbour's that its definition did not allow. */
    public boolean hasDeclined() {
        return !batch.hasNone(declinedCounter(id));
    }

    public void forgetDeclined() {
        batch.setCounter(declinedCounter(id), 0);
    }

    /** Whether a message has not been acknowledged. */
    public boolean isQueued(int origin, long number) {
        return outbox.has(origin, number);
    }

    static String declinedCounter(int neighbour) {
        return "declined of " + neighbour;
    }

    /** All messages that have been made for a peer so far are to be translated before they leave. */
    static void outdate(int neighbour, Batch batch) {
        batch.setCounter(outdatedCounter(neighbour), batch.count(inventoryCounter(neighbour), 1));
    }

    boolean isSuperseded(Message message) {
        return message.inventory() < batch.counter(supersededCounter) && !message.isErrand();
    }

    boolean isOutdated(Message message) {
        return message.inventory() < batch.counter(outdatedCounter) && !message.isErrand();
    }

    void connect(@Nullable Connection next, long nowMs) {
        if (connection != null) {
            connection.packer.close();
        }
        connection = next;
        changedBeforeMs = changedAtMs;
        changedAtMs = nowMs;
        outbox.rewind();
    }

    void hear(Frame frame, Connection current, long nowMs) {
        current.heardAtMs = nowMs;
        current.backlogThere = frame.backlog;
        current.hasUnsentThere = frame.hasUnsent;
        isGivenUp &= !outbox.taken(frame.taken) && outbox.oldestUntakenMs() != Long.MAX_VALUE;
    }

    /** Counts a message for the next receipt. */
    void receive(Message message, Connection current, long nowMs) {
        current.taken++;
        current.owed++;
        current.untoldSinceMs = current.untoldBytes == 0 ? nowMs : current.untoldSinceMs;
        current.untoldBytes += 1 + message.size();
        if (message.inventory() > 0) {
            batch.setCounter(seenCounter, Math.max(inventorySeen(), message.inventory()));
        }
    }

    void take(Message message) {
        String counter = takenCounter(message.carrier().origin());
        batch.setCounter(counter, Math.max(batch.counter(counter), message.number()));
    }

    boolean hasBrought(int origin) {
        return batch.counter(takenCounter(origin)) > 0;
    }

    boolean hasTaken(int origin, long number) {
        return number >= firstNumber && number <= batch.counter(takenCounter(origin));
    }

    /** When its connection counts as lost for good; never if it has one. */
    long absentAtMs() {
        return connection == null ? changedAtMs + GRACE_MS : Long.MAX_VALUE;
    }

    /** When to stop waiting for its acknowledgements. One that takes messages and answers is waited for however long they queue, unless it is a laptop. */
    long stuckAtMs(long strainMs) {
        if (!outbox.hasUnclaimed() && taken.isEmpty()) {
            return Long.MAX_VALUE;
        }
        Connection current = connection;
        long oldestMs = outbox.oldestUnclaimedMs();
        // A neighbour that keeps coming and going must not hold others up.
        long flappingMs = oldestMs < changedBeforeMs ? oldestMs + PATIENCE_MS : Long.MAX_VALUE;
        if (current == null) {
            return Math.min(absentAtMs(), flappingMs);
        }
        long silentSinceMs = Math.max(current.heardAtMs, oldestMs == Long.MAX_VALUE ? 0 : oldestMs);
        long lateMs =
                isLaptop && oldestMs != Long.MAX_VALUE ? oldestMs + LAPTOP_PATIENCE_MS + strainMs : Long.MAX_VALUE;
        return isGathering || isGivenUp
                ? 0
                : Math.min(
                        Math.min(flappingMs, lateMs),
                        Math.min(outbox.oldestUntakenMs(), silentSinceMs) + PATIENCE_MS + strainMs);
    }

    void giveUp() {
        isGivenUp = connection != null && outbox.oldestUntakenMs() != Long.MAX_VALUE;
    }

    /** A laptop's claims are not published, so it may hear of a seal only after all that was queued for it. Until then it hears {@link EarlierMarks}. */
    boolean mayHearBoard() {
        return !isLaptop || !outbox.hasUnsent();
    }

    /** When it is to get a frame, even without a message. */
    long dueAtMs(Connection current) {
        boolean mayHear = mayHearBoard();
        if (!current.acknowledgements.isEmpty()
                || current.gossip.hasInterests()
                || (mayHear && current.gossip.isUrgent())
                || (current.untoldBytes > 0 && (current.hasUnsentThere || current.untoldBytes > receiptBytes))) {
            return 0;
        }
        long dueMs = Math.min(
                current.feed.dueAtMs(current.toldAtMs),
                current.untoldBytes > 0 ? current.untoldSinceMs + GRACE_MS : Long.MAX_VALUE);
        return current.owed > 0 || (mayHear && current.gossip.hasNews())
                ? Math.min(dueMs, current.toldAtMs + LEISURE_MS)
                : dueMs;
    }

    private static String inventoryCounter(int neighbour) {
        return "inventory for " + neighbour;
    }

    private static String outdatedCounter(int neighbour) {
        return "outdated for " + neighbour;
    }

    private String takenCounter(int origin) {
        return takenCounters.computeIfAbsent(origin, _ -> "taken " + id + " " + origin);
    }
}
