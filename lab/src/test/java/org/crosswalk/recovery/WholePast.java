package org.crosswalk.recovery;

import org.crosswalk.exchange.MappingStarts;
import org.crosswalk.network.Network;
import org.crosswalk.plan.Ids;
import org.crosswalk.store.Batch;

/** Has a stopped peer's mappings send their whole past at its next change, as they do when that comes with an upgrade. */
public final class WholePast {
    private WholePast() {}

    public static void send(Network network, String peer, Batch batch) {
        MappingStarts starts = new MappingStarts(batch);
        network.mappings().stream()
                .filter(mapping -> mapping.source().equals(peer))
                .forEach(mapping -> starts.set(Ids.of(mapping), MappingStarts.ALWAYS));
        Rulebook book = Rulebook.stored(batch);
        if (book != null) {
            book.hashes().keySet().removeIf(topic -> topic.kind() == Rulebook.Kind.MEANING);
            book.store(batch);
        }
        batch.commit();
    }
}
