package org.crosswalk.lab.simulation.check;

import java.util.Collection;
import java.util.List;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.replay.Bounds;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.replay.Key;
import org.crosswalk.core.replay.Replay;
import org.crosswalk.core.replay.Row;
import org.crosswalk.core.storage.Limits;
import org.crosswalk.core.store.Batch;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/**
 * Promise 4: every speaker has been woken by all that it has read. So in a quiet network, none has anything to send if it is stepped again
 * from the start. That runs on a batch which is never written.
 */
final class NoSpeakerIsBehind {
    private static final Tau START = Tau.stamp(1, 0);

    void judge(Host host) {
        Plan plan = host.core().plan();
        Replay replay = new Replay(plan, new Batch(host.disk()), Limits.USUAL);
        for (Rel rel : plan.rels) {
            for (List<Key> page = page(replay, rel, null); !page.isEmpty(); page = page(replay, rel, page.getLast())) {
                replay.step(page, START, () -> new Objector(host))
                        .run(Integer.MAX_VALUE, Bounds.NONE)
                        .changes()
                        .forEach((peer, changes) -> {
                            if (!changes.isEmpty()) {
                                throw behind(host, changes.getFirst(), plan.peerName(peer));
                            }
                        });
            }
        }
    }

    private static List<Key> page(Replay replay, Rel rel, @Nullable Key after) {
        return replay.rows.page(rel, after, Integer.MAX_VALUE).stream()
                .map(row -> row.id)
                .toList();
    }

    private Violation behind(Host host, Change change, String peer) {
        return new Violation(
                this, "%s has not told %s of %s at %s".formatted(host.name(), peer, change.row, change.tau));
    }

    /** What a speaker says to its own peer would be filed. */
    private final class Objector implements Replay.Filing {
        private final Host host;

        Objector(Host host) {
            this.host = host;
        }

        @Override
        public long serialOf(Row row, Change change, long tally) {
            throw behind(host, change, "itself");
        }

        @Override
        public void restsOn(Collection<Tau> transactions) {}
    }
}
