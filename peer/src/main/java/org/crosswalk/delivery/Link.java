package org.crosswalk.delivery;

import java.util.*;
import org.crosswalk.store.*;

/** One neighbour: a durable FIFO each way, and the state of the connection. */
public final class Link {
    static final int HELLO = 0, PAGE = 1, WANT = 2, DEPOSIT = 3, KEPT = 4, RETURN = 5, RETURNED = 6, MESSAGE = 7, ANSWER = 8, REFINE = 9,
            SHOWN = 10, PASS = 11, PASSED = 12, REPORT = 13, OVERRULED = 14;

    /** A message that is kept until all that it has caused has arrived. Its body is on disk. */
    static final class Entry {
        Link link;
        long seq;
        Debt cause;
        int weight;
        int bytes;
        long wave;
        /** It is kept beyond its answer, by {@link Receipts}. */
        boolean isKept;
        boolean isDone;
        /** Its cause is still waiting to hear of it. */
        boolean isOpen;
        boolean isInWindow;
        byte[] body;
        /** What the neighbour says is stuck further on. If it has said nothing, the entry itself is what is stuck. */
        byte[] notices;
    }

    public final String name;
    public final int peer;
    public final int index;
    /** Names the neighbour in the events that it brings. */
    public final int feed;
    /** It has no other neighbour, so this peer seals for it. */
    boolean isWard;
    /** A ward without an address is no part of any wave. */
    boolean isLaptop;

    // Durable.
    long life;
    /** Names this life of the neighbour in debts. */
    public int era;
    long lastSeq;
    public long taken;
    /** Entries up to this one were for an earlier life, and are sent again. */
    long lastAgain;
    /** The message that ends a repair. Those up to it are answered only afterwards, so they have no window. */
    long lastOfRepair;
    /** It has been sent all timelines as of this serial. */
    public long resentAt;
    /** Its messages after {@code worked} are on the shelf, since it is sending all again. */
    public boolean isMending;
    public long worked;
    /** The latest of its transactions that has come here, by any route. */
    long heardOf;
    /** The latest state of its disk that its frames have named. */
    long heardRun;
    long heardSerial;
    public boolean isChanged;

    /** Those that are under way. What is stuck is only on disk. */
    final Map<Long, Entry> entries = new LinkedHashMap<>();
    final LinkedHashMap<Long, Receipts.Receipt> receipts = new LinkedHashMap<>();
    long entryCount;
    final Map<Long, Debt> debts = new LinkedHashMap<>();
    int openEntries;
    public int openDebts;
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
    /** Its messages that show now. The next frame says so. */
    final List<Long> owedShown = new ArrayList<>();
    /** By origin: the last deposit that it has yet to be told is kept. */
    final Map<Integer, Long> owedKept = new TreeMap<>();
    long askedToPass;
    long toPass;
    long toldPassed;
    int givenBack = Deposits.ALL;
    int givingBack;
    byte[] lastGivenBack;

    // Of this peer's recovery.
    int returned;
    boolean wasMet;
    boolean hasListedOrphans;
    public boolean isFellow;
    public boolean hasSupplied;
    /** The waves for which it owes an answer to an earlier life of this peer. */
    public final Set<Long> orphans = new TreeSet<>();

    Link(String name, int peer, int index, Batch batch) {
        this.name = name;
        this.peer = peer;
        this.index = index;
        era = feed = 2 + index;
        if (batch.get(Space.LINK.key().number(index)) instanceof byte[] record) {
            Decoder in = new Decoder(record);
            life = in.number();
            era = in.integer();
            lastSeq = in.number();
            taken = in.number();
            lastAgain = in.number();
            lastOfRepair = in.number();
            resentAt = in.number();
            worked = in.number();
            heardOf = in.number();
            heardRun = in.number();
            heardSerial = in.number();
            isMending = in.flag();
        }
    }

    Encoder key(long seq) {
        return Space.OUTBOX.key().number(index).fixed64(seq);
    }

    void save(Batch batch) {
        isChanged = false;
        batch.put(Space.LINK.key().number(index),
                new Encoder().number(life).number(era).number(lastSeq).number(taken).number(lastAgain).number(lastOfRepair).number(resentAt).number(worked)
                        .number(heardOf).number(heardRun).number(heardSerial).flag(isMending));
    }

    public boolean hasReturnedLog() {
        return returned == Deposits.ALL;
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
        owedShown.clear();
        owedKept.clear();
        askedToPass = toPass = toldPassed = 0;
        givenBack = Deposits.ALL;
    }
}
