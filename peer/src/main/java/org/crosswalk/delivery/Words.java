package org.crosswalk.delivery;

import java.util.*;
import org.crosswalk.store.*;

/**
 * The exceptions to what peers assume of each other's rows when they decide who waits. The set only grows, and is flooded on every link
 * no later than any seal that its sender has learned since.
 */
public final class Words {
    private static final long OVERRULED = 1L << 32;
    private static final long ANY_SUBJECT = 0;
    private static final int MOST = 10_000;

    /** How many tables are overruled. */
    public int overruled;

    private final Batch batch;
    private final List<Link> links;
    private final Set<Long> all = new TreeSet<>();

    Words(Batch batch, List<Link> links) {
        this.batch = batch;
        this.links = links;
        batch.forEach(Space.WORD.key(), (key, _) -> add(Decoder.ofKey(key).fixed64()));
    }

    /** Some row of this table has had two values in a column to which a mapping gives a constant. */
    public void overrule(int table) {
        learn(OVERRULED | table);
    }

    public boolean isOverruled(int table) {
        return all.contains(OVERRULED | table);
    }

    /** Some peer has had a row of this subject without any guard row for it. With 0 that is said of all subjects. */
    public void stray(int subject) {
        learn(all.size() >= MOST ? ANY_SUBJECT : Integer.toUnsignedLong(subject));
    }

    public boolean hasStray(int subject) {
        return all.contains(ANY_SUBJECT) || all.contains(Integer.toUnsignedLong(subject));
    }

    private boolean add(long word) {
        boolean isNew = all.add(word);
        overruled += isNew && word >= OVERRULED ? 1 : 0;
        return isNew;
    }

    void learn(long word) {
        if (add(word)) {
            batch.put(Space.WORD.key().fixed64(word), Batch.NOTHING);
            links.stream().filter(link -> link.isGreeted).forEach(link -> link.words.add(word));
        }
    }

    void tellAll(Link link) {
        all.forEach(word -> link.words.add(word));
    }
}
