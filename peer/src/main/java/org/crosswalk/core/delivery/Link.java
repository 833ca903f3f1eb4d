package org.crosswalk.core.delivery;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.crosswalk.core.deposits.Neighbour;
import org.crosswalk.core.storage.Space;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.value.Tau;

/** One neighbour: a durable FIFO each way, and the state of the connection. */
public final class Link implements Neighbour {
    static final int HELLO = 0,
            PAGE = 1,
            WANT = 2,
            DEPOSITS = 3,
            MESSAGE = 7,
            ANSWER = 8,
            REFINE = 9,
            FLOOR = 10,
            WORD = 11;
    static final int HIDES = 14;

    /** A message that is kept until all that it has caused has arrived. Its body is on disk. */
    static final class Entry {
        Link link;
        long seq;
        Debt cause;
        int weight;
        int bytes;
        boolean isRepair;
        /** Its cause is still waiting to hear of it. */
        boolean isOpen;

        boolean isInWindow;
        byte[] body;
        /** What the neighbour says is stuck further on. If it has said nothing, the entry itself is what is stuck. */
        byte[] notices;
    }

    record Incoming(long seq, int flags, byte[] body) {}

    /** A paced message, and the earliest tau at which its taker can say something new. */
    record Paced(long seq, Tau tau) {}

    /** How many neighbours a peer can ever have had. A feed is a link and one of its lives. */
    public static final int MOST = 4096;

    /** The neighbour is retired. */
    public boolean isClosed;
    /** The last edition that changed a mapping between the two. They talk only if both have it. */
    Tau edition = Tau.NONE;

    public final String name;
    public final int peer;
    final int index;
    /** It has no other neighbour, so this peer seals for it. */
    boolean isWard;
    /** A ward without an address is no part of any wave. */
    boolean isLaptop;

    // Durable.
    long life;
    /** Names this life of the neighbour in the events that it brings. */
    public int feed;

    long lastSeq;
    long taken;
    /** Entries up to this one were for an earlier life, and are sent without their bodies. */
    long lastVoid;
    /** It has been sent all timelines as of this serial. */
    public long resentAt;
    /** Messages up to this one went into this peer's repair, and are answered when that is done. */
    long deferred;
    /** The message that is answered by debt 0, which has inherited what its earlier lives had caused here. */
    long sweepSeq;
    /** The latest state of its disk that its frames have named. */
    long heardRun;

    long heardSerial;
    boolean isChanged;

    /** Those that are under way. What is stuck is only on disk. */
    final Map<Long, Entry> entries = new LinkedHashMap<>();

    long entryCount;
    final Map<Long, Debt> debts = new LinkedHashMap<>();
    int openEntries;
    int openDebts;
    /** It had open entries at the end of the last turn. */
    boolean isWaited;
    /** All that is queued on it counts as stuck. */
    boolean isBehind;
    /** Those that are neither taken nor stuck. */
    final Deque<Paced> paced = new ArrayDeque<>(0);

    /** When it is next told which waves this peer hides, if there is a frame anyway. */
    long hidesDueMs;

    // Of the connection.
    long connection = -1;
    boolean isGreeted;
    public boolean isRecovering;
    long sent;
    long toldTaken;
    long progressMs;
    long heardReceived;
    long forgivenUntilMs;
    boolean isHeardBusy;
    long sentMs;
    int windowWeight;
    /** By how much the window is wider while work is being paced. */
    long leeway;

    int untakenBytes;
    int untoldBytes;
    final Deque<Entry> untaken = new ArrayDeque<>();
    final Deque<Incoming> inbox = new ArrayDeque<>();
    final Map<Integer, Pages.Follower> follows = new HashMap<>();
    /** They make no frame of their own, and go first in the next. */
    final List<Long> words = new ArrayList<>(0);

    Encoder out;
    Encoder messages;
    boolean owesHello;

    Link(String name, int peer, int index, Batch batch) {
        this.name = name;
        this.peer = peer;
        this.index = index;
        feed = 2 + index;
        if (batch.get(Space.LINK.key().number(index)) instanceof byte[] record) {
            Decoder in = new Decoder(record);
            life = in.number();
            feed = in.integer();
            lastSeq = in.number();
            taken = in.number();
            lastVoid = in.number();
            resentAt = in.number();
            deferred = in.number();
            sweepSeq = in.number();
            heardRun = in.number();
            heardSerial = in.number();
        }
    }

    Encoder key(long seq) {
        return Space.OUTBOX.key().number(index).fixed64(seq);
    }

    void save(Batch batch) {
        isChanged = false;
        batch.put(
                Space.LINK.key().number(index),
                new Encoder()
                        .number(life)
                        .number(feed)
                        .number(lastSeq)
                        .number(taken)
                        .number(lastVoid)
                        .number(resentAt)
                        .number(deferred)
                        .number(sweepSeq)
                        .number(heardRun)
                        .number(heardSerial));
    }

    /** Begins a section of this turn's frame. */
    Encoder say(int section) {
        out = out == null ? new Encoder() : out;
        return out.octet(section);
    }

    @Override
    public String name() {
        return name;
    }

    @Override
    public int peer() {
        return peer;
    }

    @Override
    public int index() {
        return index;
    }

    @Override
    public boolean isLaptop() {
        return isLaptop;
    }

    @Override
    public boolean isRetired() {
        return isClosed;
    }

    @Override
    public boolean isGreeted() {
        return isGreeted;
    }

    @Override
    public boolean isRecovering() {
        return isRecovering;
    }

    @Override
    public boolean hasBacklog() {
        return sent < lastSeq;
    }

    @Override
    public int frameBytes() {
        return (out == null ? 0 : out.size()) + (messages == null ? 0 : messages.size());
    }

    @Override
    public Encoder sayOfDeposits() {
        return say(DEPOSITS);
    }

    void notePacedTaken(long upTo) {
        while (!paced.isEmpty() && paced.peek().seq <= upTo) {
            paced.remove();
        }
    }

    void forgetConnection() {
        isGreeted = false;
        forgivenUntilMs = 0;
        inbox.clear();
        follows.values().forEach(Pages.Follower::leave);
        follows.clear();
        out = messages = null;
        words.clear();
    }
}
