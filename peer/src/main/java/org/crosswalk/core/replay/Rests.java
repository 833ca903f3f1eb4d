package org.crosswalk.core.replay;

import java.math.BigInteger;
import java.util.AbstractSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;

/**
 * The transactions that brought the rows which a wave has looked up, each with the edits that it was looked up for. The whole wave waits for
 * all of them. But an entry of the log need only go where its edits go, and a sheet's edits rest on a hundred imports and go different ways.
 *
 * <p>Edits are bits, and may share one. Any other collection of stamps is taken to be for all edits.
 */
public final class Rests extends AbstractSet<Tau> {
    private static final int BITS = 256;
    private static final BigInteger ALL_EDITS = BigInteger.valueOf(-1);

    /** It heads a list in which each stamp has its edits. */
    private static final Tau WITH_EDITS = Tau.NEVER;

    private final Map<Tau, BigInteger> edits = new TreeMap<>();

    public static Rests copyOf(Collection<Tau> transactions) {
        Rests copy = new Rests();
        copy.include(transactions);
        return copy;
    }

    static BigInteger with(BigInteger edits, int edit) {
        return edits.setBit(edit & (BITS - 1));
    }

    void include(Tau transaction, int edit) {
        edits.put(transaction, with(edits.getOrDefault(transaction, BigInteger.ZERO), edit));
    }

    void include(Collection<Tau> transactions) {
        if (transactions instanceof Rests other) {
            other.edits.forEach((transaction, its) -> edits.merge(transaction, its, BigInteger::or));
        } else {
            transactions.forEach(transaction -> edits.put(transaction, ALL_EDITS));
        }
    }

    /** What these edits cause goes on under the numbers of others. So what they rest on is for all. */
    void widen(BigInteger merged) {
        if (merged.signum() != 0) {
            edits.replaceAll((_, its) -> its.and(merged).signum() == 0 ? its : ALL_EDITS);
        }
    }

    public Rests without(Tau transaction) {
        edits.remove(transaction);
        return this;
    }

    /** A copy for a message with these changes. No later hop adds an edit to theirs. */
    public static Rests forMessage(Collection<Tau> transactions, List<Change> changes) {
        Rests narrowed = copyOf(transactions);
        BigInteger sent = editsOf(transactions.isEmpty() ? List.of() : changes);
        narrowed.edits.replaceAll((_, its) -> sent.andNot(its).signum() == 0 ? ALL_EDITS : its.and(sent));
        return narrowed;
    }

    private static BigInteger editsOf(List<Change> changes) {
        BigInteger all = BigInteger.ZERO;
        for (Change change : changes) {
            all = with(all, change.edit);
        }
        return all;
    }

    public boolean isForAnyEdit(Tau transaction) {
        return edits.getOrDefault(transaction, BigInteger.ZERO).signum() != 0;
    }

    /** Up to format 15 it was a plain list, as it still is if all are for all edits. */
    public void write(Encoder out) {
        if (edits.values().stream().allMatch(ALL_EDITS::equals)) {
            out.list(edits.keySet(), out::tau);
            return;
        }
        out.number(1 + size()).tau(WITH_EDITS);
        edits.forEach((transaction, its) -> {
            out.tau(transaction).number(its.signum() < 0 ? 0 : 1 + its.bitCount());
            for (BigInteger left = its; left.signum() > 0; left = left.clearBit(left.getLowestSetBit())) {
                out.octet(left.getLowestSetBit());
            }
        });
    }

    public static Rests read(Decoder in) {
        Rests rests = new Rests();
        boolean hasEdits = false;
        for (int left = in.count(); left > 0; left--) {
            Tau transaction = in.tau();
            if (transaction.equals(WITH_EDITS)) {
                hasEdits = true;
            } else {
                rests.edits.put(transaction, hasEdits ? readEdits(in) : ALL_EDITS);
            }
        }
        return rests;
    }

    private static BigInteger readEdits(Decoder in) {
        int count = in.integer() - 1;
        BigInteger read = count < 0 ? ALL_EDITS : BigInteger.ZERO;
        for (int i = 0; i < count; i++) {
            read = with(read, in.octet());
        }
        return read;
    }

    @Override
    public boolean contains(Object transaction) {
        return transaction instanceof Tau stamp && edits.containsKey(stamp);
    }

    @Override
    public Iterator<Tau> iterator() {
        return Collections.unmodifiableSet(edits.keySet()).iterator();
    }

    @Override
    public int size() {
        return edits.size();
    }
}
