package org.crosswalk.core.replay;

import com.google.common.collect.Iterators;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.crosswalk.core.meaning.Observer;
import org.crosswalk.core.meaning.Speaker;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.meaning.World;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;

/** Reads back what speakers have said, and who has read a row, for tracing. It changes nothing. */
public final class Retrospect {
    /** A change that a speaker's timeline has for a peer, which may be its own. */
    public record Sent(int peer, Change change) {}

    private static final int PAGE = 64;

    private final Replay replay;

    public Retrospect(Replay replay) {
        this.replay = replay;
    }

    /** What an item has sent to its own peer or to others from this transaction on, and not taken back. */
    public List<Sent> sentSince(Row item, boolean isLocal, Tau txn) {
        List<Sent> sent = new ArrayList<>();
        List<Saying> sayings = replay.sayings.since(item, isLocal ? Side.LOCAL : Side.REMOTE, txn);
        for (int i = 1; i < sayings.size(); i++) {
            sayings.get(i).emit(sayings.get(i - 1), 1, (peer, change) -> sent.add(new Sent(peer, change)));
        }
        return sent;
    }

    /** Repeats the step that one of an item's speakers has taken at a tau. */
    public void stepAgain(Row item, boolean isLocal, Tau tau, Observer observer) {
        Side side = isLocal ? Side.LOCAL : Side.REMOTE;
        List<Saying> before = replay.sayings.since(item, side, tau.txn()).stream()
                .filter(saying -> saying.tau().isBefore(tau))
                .toList();
        World world = new Reading(replay.rows, item, side).at(tau);
        new Speaker(replay.plan, world, item.rel, item.key, isLocal, tau.txn())
                .observedBy(observer)
                .step(before.getFirst().said().settled(), before.getLast().at(tau), tau.round());
    }

    /** At least the items whose speakers have read a row in one of these states. They are fetched a page at a time, and may repeat. */
    public Iterator<Key> readersOf(Row row, List<State> states) {
        List<Key> named = new ArrayList<>();
        Set<Long> slots = new LinkedHashSet<>();
        replay.audience.of(row, states, named::add, named::add, slots::add);
        return Iterators.concat(
                named.iterator(), Iterators.concat(Iterators.transform(slots.iterator(), this::remoteReaders)));
    }

    private Iterator<Key> remoteReaders(long slot) {
        return paged(
                replay.readers.page(slot, Firing.ALL_TABLES, null, PAGE),
                last -> replay.readers.page(slot, Firing.ALL_TABLES, last, PAGE));
    }

    /** The items to which later transactions have brought values that were made from this one. */
    public Iterator<Key> needing(Tau txn) {
        return paged(needing(txn, Batch.NOTHING), last -> needing(txn, last.bytes()));
    }

    private List<Key> needing(Tau txn, byte[] after) {
        List<Key> page = new ArrayList<>();
        Encoder prefix = Space.NEED.key().tau(txn);
        replay.rows.batch.scan(
                prefix,
                Space.NEED.key().tau(txn).raw(after).octet(0),
                (key, _) ->
                        page.add(new Key(Arrays.copyOfRange(key, prefix.size(), key.length))) && page.size() < PAGE);
        return page;
    }

    private static Iterator<Key> paged(List<Key> first, Function<Key, List<Key>> after) {
        return Iterators.concat(Stream.iterate(first, page -> !page.isEmpty(), page -> after.apply(page.getLast()))
                .map(List::iterator)
                .iterator());
    }
}
