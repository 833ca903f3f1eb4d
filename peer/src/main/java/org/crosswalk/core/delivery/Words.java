package org.crosswalk.core.delivery;

import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;

/**
 * The tables in which some row has had two values in a column to which a mapping gives a constant. In all others, peers
 * take such a constant for its row's value when they decide who waits. A table of guard rows also has a word if it has each subject from
 * one source, and is overruled when that ends. The set only grows, by two words for a table at
 * most, and goes on every link no later than any seal that its sender has learned since.
 */
public final class Words {
    /** Added to the number of a table. */
    private static final long VOUCHED = 1L << Integer.SIZE;

    private final Batch batch;
    private final List<Link> links;
    private final NavigableSet<Long> known = new TreeSet<>();

    Words(Batch batch, List<Link> links) {
        this.batch = batch;
        this.links = links;
        batch.forEach(Space.WORD.key(), (key, _) -> known.add(Decoder.ofKey(key).fixed64()));
    }

    public void overrule(int table) {
        learn(table);
    }

    public boolean isOverruled(int table) {
        return known.contains((long) table);
    }

    public void vouchForSources(int table) {
        learn(VOUCHED + table);
    }

    public boolean hasSingleSources(int table) {
        return known.contains(VOUCHED + table) && !isOverruled(table);
    }

    /** How many tables are overruled. */
    public int count() {
        return known.headSet(VOUCHED).size();
    }

    void learn(long word) {
        if (known.add(word)) {
            batch.put(Space.WORD.key().fixed64(word), Batch.NOTHING);
            links.stream().filter(link -> link.isGreeted).forEach(link -> tell(link, word));
        }
    }

    /** Others rely on a table until it is overruled, so that does not wait for a frame. */
    private static void tell(Link link, long word) {
        if (word < VOUCHED) {
            link.say(Section.WORD).number(word);
        } else {
            link.words.add(word);
        }
    }

    void tellAll(Link link) {
        link.words.addAll(known);
    }
}
