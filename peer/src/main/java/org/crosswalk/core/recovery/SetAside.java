package org.crosswalk.core.recovery;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.crosswalk.core.delivery.Link;
import org.crosswalk.core.lineage.DiskState;
import org.crosswalk.core.lineage.StampClock;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.program.Fate;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.replay.Replay;
import org.crosswalk.core.replay.Row;
import org.crosswalk.core.storage.Meta;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.core.store.Store;
import org.crosswalk.model.value.Tau;

/**
 * What an old copy of a disk has from its neighbours, kept until its recovery has ended. If one of them is retired with its rows
 * meanwhile, nobody else could send those again.
 */
public final class SetAside {
    private static final int ROWS_OF_A_PAGE = 1_000;

    private static final byte[] MAY_BE_OF_LOST_DISK = {1};

    private SetAside() {}

    /** Before a recovery's first wipe. */
    public static void allEvents(Plan plan, Replay replay, Store store) {
        Wipe.clear(store, Space.SET_ASIDE);
        Batch batch = new Batch(store);
        noteUnsafeEntries(batch);
        batch.commit();
        long pages = 0;
        for (Rel rel : plan.rels) {
            for (List<Row> rows = replay.rows.page(rel, null, ROWS_OF_A_PAGE);
                    !rows.isEmpty();
                    rows = replay.rows.page(rel, rows.getLast().id, ROWS_OF_A_PAGE)) {
                List<Change> retractions = new ArrayList<>();
                rows.forEach(row -> replay.retract(row, feed -> feed >= Link.eventFeed(0), retractions));
                putPage(pages++, retractions, batch);
                batch.commit();
                replay.rows.trim();
            }
        }
    }

    /**
     * Notes those that no neighbour is known to have. One that says when an edition began is forgotten instead, unless it came with the
     * backup, since only the lost disk's word counts on that. If it is that disk's, its keeper gives it back.
     */
    private static void noteUnsafeEntries(Batch batch) {
        List<Tau> starts = new ArrayList<>();
        batch.scan(Space.LOG.key(), Space.LOG.key().tau(new Meta(batch).lastSafe.next()), (key, entry) -> {
            Tau stamp = Decoder.ofKey(key).tau();
            boolean isOfBackup = DiskState.isRestored(batch) && stamp.isAtMost(DiskState.lastOfBackup(batch));
            if (LogReader.hasOnlyStarts(stamp, entry) && !isOfBackup) {
                starts.add(stamp);
            } else {
                boolean isSinceRestore = DiskState.isRestored(batch) && !isOfBackup && stamp.isOfRestoredPeer();
                batch.put(ownKey().tau(stamp), isSinceRestore ? Batch.NOTHING : MAY_BE_OF_LOST_DISK);
            }
            return true;
        });
        for (Tau stamp : starts) {
            batch.delete(Space.LOG.key().tau(stamp));
            batch.put(startKey(), new Encoder().tau(stamp));
        }
    }

    /** When the old copy last took an edition for which it logged a start, or never. */
    static Tau lastForgottenStart(Batch batch) {
        return batch.get(startKey()) instanceof byte[] record ? new Decoder(record).tau() : Tau.NEVER;
    }

    private static Encoder startKey() {
        return Space.SET_ASIDE.key().number(1);
    }

    private static Encoder ownKey() {
        return Space.SET_ASIDE.key().number(0);
    }

    /** Those of the transactions that were committed on the old copy since it was restored. */
    static NavigableSet<Tau> ownStamps(Batch batch) {
        return stamps(batch, note -> note.length == 0);
    }

    /** Those of the old copy's transactions that no neighbour was known to have. */
    static NavigableSet<Tau> unsafeStamps(Batch batch) {
        return stamps(batch, _ -> true);
    }

    private static NavigableSet<Tau> stamps(Batch batch, Predicate<byte[]> isWanted) {
        NavigableSet<Tau> stamps = new TreeSet<>();
        batch.forEach(ownKey(), (key, note) -> {
            if (isWanted.test(note)) {
                stamps.add(new Decoder(key, ownKey().size()).tau());
            }
        });
        return stamps;
    }

    /** Adds an entry to a log that has yet to be read. */
    static void log(List<Change> changes, Tau stamp, Batch batch) {
        batch.put(Space.LOG.key().tau(stamp), entry(changes, stamp));
    }

    private static void putPage(long number, List<Change> retractions, Batch batch) {
        retractions.stream()
                .map(Change::adopted)
                .collect(Collectors.groupingBy(change -> change.feed))
                .forEach((feed, changes) ->
                        batch.put(Space.SET_ASIDE.key().number(feed).fixed64(number), entry(changes, Tau.NONE)));
    }

    static Encoder entry(List<Change> changes, Tau stamp) {
        Encoder out = new Encoder().tau(Tau.NONE);
        return out.list(changes, change -> change.write(out, stamp));
    }

    /** Once the log is back: adds the events of the neighbours whose rows are to be kept, unless the lost disk had logged its own. Returns those neighbours. */
    static List<Integer> logThoseOfRetired(Layers layers, StampClock clock) {
        Plan plan = layers.plan();
        Batch batch = layers.batch();
        List<Link> retired = layers.delivery().links.stream()
                .filter(link -> hasKeptRows(plan, link))
                .toList();
        if (retired.isEmpty()) {
            return List.of();
        }
        Set<Integer> logged = new HashSet<>();
        batch.forEach(
                Space.LOG.key(),
                (key, entry) -> Change.readEntry(plan, Decoder.ofKey(key).tau(), entry)
                        .forEach(change -> logged.add(change.feed)));
        List<byte[]> pages = new ArrayList<>();
        List<Link> unlogged = retired.stream()
                .filter(link -> !logged.contains(link.eventFeed()))
                .toList();
        unlogged.stream()
                .map(link -> link.eventFeed())
                .forEach(feed -> batch.forEach(Space.SET_ASIDE.key().number(feed), (_, page) -> pages.add(page)));
        for (byte[] page : pages) {
            Tau stamp = clock.forEdition();
            log(Change.readEntry(plan, Tau.NONE, page), stamp, batch);
        }
        return unlogged.stream().map(Link::peer).toList();
    }

    private static boolean hasKeptRows(Plan plan, Link link) {
        return link.isClosed
                && plan.atlas.numbers.versionsOf(plan.self).stream()
                        .anyMatch(text -> text.fate() == Fate.KEPT
                                && text.mapping().source().equals(link.name))
                && plan.atlas.numbers.fate(link.peer) == Fate.KEPT;
    }

    /** As the recovery ends. */
    static void discard(Batch batch) {
        List<byte[]> keys = new ArrayList<>();
        batch.forEach(Space.SET_ASIDE.key(), (key, _) -> keys.add(key));
        keys.forEach(batch::delete);
    }
}
