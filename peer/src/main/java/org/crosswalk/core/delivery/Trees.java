package org.crosswalk.core.delivery;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/**
 * Stores this peer's part of each wave's tree: the entries of its outboxes, and the debts that they name as their causes. What is under way
 * is in the heap. A debt that has been answered with notices is put away on disk with its entries, and is brought back when one of those
 * moves. So the heap does not grow with an outage.
 */
final class Trees {
    /** A stored cause begins with one of these, or with the feed that its message came by. */
    private static final int ROOT = 0, NO_CAUSE = 1;

    private final Batch batch;
    private final List<Link> links;
    private final LongSupplier clockMs;
    private final Map<Tau, Debt> roots = new HashMap<>();

    Trees(Batch batch, List<Link> links, LongSupplier clockMs) {
        this.batch = batch;
        this.links = links;
        this.clockMs = clockMs;
    }

    /** Gives the entries whose causes were still waiting for them. */
    void load(Consumer<Entry> open) {
        batch.forEach(Space.OUTBOX.key(), (key, record) -> {
            Decoder name = Decoder.ofKey(key);
            Link link = links.get(name.integer());
            long seq = name.fixed64();
            link.entryCount++;
            link.lastInOrder = QueueOrder.mayBePassed(seq) ? link.lastInOrder : seq;
            Decoder in = new Decoder(record);
            int feed = in.integer();
            if (feed != NO_CAUSE && batch.get(feed == ROOT ? rootKey(in.tau()) : debtKey(feed, in.number())) == null) {
                Entry entry = read(link, seq, record, null);
                Objects.requireNonNull(entry.cause).resume(Message.waveOf(body(entry)));
                open.accept(entry);
            }
        });
    }

    Debt root(Tau wave) {
        return roots.get(wave) instanceof Debt known ? known : bringBack(newRoot(wave));
    }

    /** For a wave that cannot have been put away. */
    Debt newRoot(Tau wave) {
        return roots.computeIfAbsent(wave, _ -> new Debt(null, 0, wave));
    }

    boolean hasRoot(Tau wave) {
        return roots.containsKey(wave) || batch.get(rootKey(wave)) != null;
    }

    Iterable<Debt> rootsInHeap() {
        return roots.values();
    }

    Debt debt(Link from, long seq) {
        return from.debts.get(seq) instanceof Debt known ? known : bringBack(newDebt(from, seq));
    }

    /** For a message that cannot have been put away. */
    Debt newDebt(Link from, long seq) {
        return from.debts.computeIfAbsent(seq, _ -> new Debt(from, seq, Tau.NONE));
    }

    /** The numbers of a neighbour's debts. */
    List<Long> owed(Link link) {
        List<Long> seqs = new ArrayList<>(link.debts.keySet());
        batch.forEach(Space.DEBT.key().number(link.feed), (key, _) -> seqs.add(seqOf(key)));
        return seqs;
    }

    /** Visits the numbers of a neighbour's debts that are put away, while the visitor returns true. */
    void scanPutAway(Link link, long from, LongPredicate visitor) {
        batch.scan(Space.DEBT.key().number(link.feed), debtKey(link.feed, from), (key, _) -> visitor.test(seqOf(key)));
    }

    private Debt bringBack(Debt debt) {
        if (batch.get(key(debt)) instanceof byte[] record) {
            batch.delete(key(debt));
            Decoder in = new Decoder(record);
            debt.lateWave = in.tau();
            while (in.hasMore()) {
                Link link = links.get(in.integer());
                long seq = in.number();
                read(link, seq, stored(link, seq), debt).notices = in.flag() ? in.bytes() : null;
            }
        }
        return debt;
    }

    /** For a debt that is answered. It stays while one of its entries is in a connection's window. */
    void putAway(Debt debt) {
        if (!debt.entries.isEmpty()) {
            if (debt.entries.stream().anyMatch(entry -> entry.isInWindow && entry.link.isGreeted)) {
                return;
            }
            Encoder out = new Encoder().tau(debt.lateWave);
            for (Entry entry : debt.entries) {
                out.number(entry.link.index).number(entry.seq).flag(entry.notices != null);
                if (entry.notices != null) {
                    out.bytes(entry.notices);
                }
                entry.link.entries.remove(entry.seq);
            }
            batch.put(key(debt), out);
        }
        if (debt.from == null) {
            roots.remove(debt.wave);
        } else {
            debt.from.debts.remove(debt.seq);
        }
    }

    Entry add(Link link, long seq, @Nullable Debt cause, int weight, boolean isRepair, byte[] body) {
        link.lastSeq = Math.max(link.lastSeq, seq);
        link.unsent++;
        link.entryCount++;
        link.isChanged = true;
        Encoder record = writeCause(cause, new Encoder(body.length + 40));
        batch.put(entryKey(link, seq), record.number(weight).flag(isRepair).bytes(body));
        return enter(link, seq, cause, weight, isRepair);
    }

    /** Only for one that the neighbour has not taken. */
    void replaceBody(Entry entry, byte[] body) {
        entry.body = null;
        Encoder record = writeCause(entry.cause, new Encoder(body.length + 40));
        batch.put(
                entryKey(entry.link, entry.seq),
                record.number(entry.weight).flag(entry.isRepair).bytes(body));
    }

    void remove(Entry entry) {
        entry.link.entries.remove(entry.seq);
        entry.link.entryCount--;
        entry.link.unsent -= entry.link.hasSent(entry.seq) ? 0 : 1;
        batch.delete(entryKey(entry.link, entry.seq));
        if (entry.cause != null) {
            entry.cause.entries.remove(entry);
        }
    }

    /** Null if it is done. */
    @Nullable
    Entry entry(Link link, long seq) {
        Entry entry = link.entries.get(seq);
        return entry == null && batch.get(entryKey(link, seq)) instanceof byte[] record
                ? read(link, seq, record, null)
                : entry;
    }

    @Nullable
    Entry entryAfter(Link link, long seq) {
        if (entry(link, seq + 1) instanceof Entry next) {
            return next;
        }
        long[] found = {0};
        scan(link, seq + 1, next -> {
            found[0] = next;
            return false;
        });
        return found[0] == 0 ? null : entry(link, found[0]);
    }

    /** Brings nothing into the heap. */
    void scan(Link link, long from, LongPredicate visitor) {
        batch.scan(Space.OUTBOX.key().number(link.index), entryKey(link, from), (key, _) -> visitor.test(seqOf(key)));
    }

    byte[] body(Entry entry) {
        if (entry.body != null) {
            return entry.body;
        }
        Decoder in = afterWeight(stored(entry.link, entry.seq));
        in.flag();
        return in.bytes();
    }

    static Encoder writeCause(@Nullable Debt cause, Encoder out) {
        if (cause == null) {
            return out.number(NO_CAUSE);
        }
        return cause.from == null
                ? out.number(ROOT).tau(cause.wave)
                : out.number(cause.feed).number(cause.seq);
    }

    @Nullable
    Debt readCause(Decoder in) {
        int feed = in.integer();
        if (feed == ROOT || feed == NO_CAUSE) {
            return feed == ROOT ? root(in.tau()) : null;
        }
        long seq = in.number();
        Link from = links.get((feed - 2) % Link.MOST);
        return debt(from, from.feed == feed ? seq : 0);
    }

    private Entry read(Link link, long seq, byte[] record, @Nullable Debt known) {
        Decoder in = new Decoder(record);
        // Bringing the cause back may bring this entry too.
        Debt cause = readCause(in);
        return link.entries.get(seq) instanceof Entry entry
                ? entry
                : enter(link, seq, known != null ? known : cause, in.integer(), in.flag());
    }

    private Entry enter(Link link, long seq, @Nullable Debt cause, int weight, boolean isRepair) {
        Entry entry = new Entry(link, seq, cause, weight, isRepair, clockMs.getAsLong());
        link.entries.put(seq, entry);
        if (cause != null) {
            cause.entries.add(entry);
        }
        return entry;
    }

    private byte[] stored(Link link, long seq) {
        return Objects.requireNonNull(batch.get(entryKey(link, seq)));
    }

    /** Skips a stored entry's cause and weight. */
    private static Decoder afterWeight(byte[] record) {
        Decoder in = new Decoder(record);
        int feed = in.integer();
        if (feed == ROOT) {
            in.tau();
        } else if (feed != NO_CAUSE) {
            in.number();
        }
        in.number();
        return in;
    }

    private static long seqOf(byte[] key) {
        return new Decoder(key, key.length - Long.BYTES).fixed64();
    }

    static Encoder entryKey(Link link, long seq) {
        return Space.OUTBOX.key().number(link.index).fixed64(seq);
    }

    private static Encoder key(Debt debt) {
        return debt.from == null ? rootKey(debt.wave) : debtKey(debt.feed, debt.seq);
    }

    private static Encoder debtKey(int feed, long seq) {
        return Space.DEBT.key().number(feed).fixed64(seq);
    }

    private static Encoder rootKey(Tau wave) {
        return Space.DEBT.key().number(ROOT).tau(wave);
    }
}
