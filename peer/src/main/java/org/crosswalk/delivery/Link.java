package org.crosswalk.delivery;

import java.util.*;
import org.crosswalk.store.*;

/** One neighbour: a durable FIFO each way, and the state of the connection. */
public final class Link {
    static final int HELLO = 0, PAGE = 1, WANT = 2, DEPOSIT = 3, KEPT = 4, RETURN = 5, RETURNED = 6, MESSAGE = 7, ANSWER = 8, REFINE = 9;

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
    boolean isOwedLog;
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

    // Of the connection.
    long connection = -1;
    boolean isGreeted;
    public boolean isRecovering;
    long sent;
    long toldTaken;
    long progressMs;
    long sentMs;
    int windowWeight;
    int untakenBytes;
    int untoldBytes;
    final Deque<Entry> untaken = new ArrayDeque<>();
    final Deque<Incoming> inbox = new ArrayDeque<>();
    final Map<Integer, Pages.Follower> follows = new HashMap<>();
    Encoder out;
    Encoder messages;
    boolean owesHello;
    /** The last own transaction that was sent for keeping, and its number in the log. */
    long deposited;
    long depositedCount;
    long keptCount;
    long owedKept;
    long owedKeptCount;
    long returning = -1;
    public boolean hasReturnedLog;
    public boolean hasSupplied;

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
            isOwedLog = in.flag();
        }
    }

    Encoder key(long seq) {
        return Space.OUTBOX.key().number(index).fixed64(seq);
    }

    void save(Batch batch) {
        isChanged = false;
        batch.put(Space.LINK.key().number(index),
                new Encoder().number(life).number(feed).number(lastSeq).number(taken).number(lastVoid).number(resentAt).number(deferred).number(sweepSeq)
                        .number(heardRun).number(heardSerial).flag(isOwedLog));
    }

    /** Begins a section of this turn's frame. */
    Encoder say(int section) {
        out = out == null ? new Encoder() : out;
        return out.octet(section);
    }

    void forgetConnection() {
        isGreeted = false;
        inbox.clear();
        follows.values().forEach(Pages.Follower::leave);
        follows.clear();
        out = messages = null;
        deposited = depositedCount = keptCount = owedKept = 0;
        returning = -1;
    }
}
