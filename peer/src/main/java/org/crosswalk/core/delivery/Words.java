package org.crosswalk.core.delivery;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;

/**
 * The tables in which some row has had two values in a column to which a mapping gives a constant. In all others, peers
 * take such a constant for its row's value when they decide who waits. The set only grows, by one word for a table at
 * most, and goes on every link no later than any seal that its sender has learned since.
 */
public final class Words {
    private final Batch batch;
    private final List<Link> links;
    private final Set<Long> overruled = new TreeSet<>();

    Words(Batch batch, List<Link> links) {
        this.batch = batch;
        this.links = links;
        batch.forEach(
                Space.WORD.key(), (key, _) -> overruled.add(Decoder.ofKey(key).fixed64()));
    }

    public void overrule(int table) {
        learn(table);
    }

    public boolean isOverruled(int table) {
        return overruled.contains((long) table);
    }

    public int count() {
        return overruled.size();
    }

    void learn(long word) {
        if (overruled.add(word)) {
            batch.put(Space.WORD.key().fixed64(word), Batch.NOTHING);
            links.stream().filter(link -> link.isGreeted).forEach(link -> link.words.add(word));
        }
    }

    void tellAll(Link link) {
        link.words.addAll(overruled);
    }
}
