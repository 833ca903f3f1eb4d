package org.crosswalk.upgrade;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import org.crosswalk.exchange.Delivery;
import org.crosswalk.exchange.Inherited;
import org.crosswalk.log.Log;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Plan;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Chunks;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;

/**
 * Converts a store of format 4. It first sets aside the converted log and the old rows, and changes nothing else. From then on
 * each start drops all that is derived and makes it from those, until one has got to the end. So it may be killed at any point.
 */
public final class Upgrade {
    private static final String STAGE = Log.KEPT + "upgrade";
    private static final int UNTOUCHED = 0;
    private static final int SET_ASIDE = 1;
    private static final int SET_ASIDE_WHILE_RECOVERING = 2;
    private static final int DONE = 3;

    // The key spaces of format 4.
    private static final char COUNTER = 'c';
    private static final char LOG = 'l';
    private static final char ROW = 'r';
    private static final char ARCHIVE = 'z';
    private static final char HOLD = 'h';
    private static final char DEFINITION = 'D';
    private static final char SIGHTING = 'G';

    /** Memos, blocks of ids, deposits, the definition and sightings are stored as they were. */
    private static final Set<Character> UNCHANGED = Set.of('q', 'B', 'n', DEFINITION, SIGHTING);

    private Upgrade() {}

    /** Reads all that it would convert, and throws an {@link IllegalArgumentException} if it cannot. */
    public static void requireReadable(Batch batch, String peer) {
        if (isDue(batch)) {
            try {
                batch.forEach(old(LOG), (_, page) -> OldPage.convert(page, List.of(), batch, UnaryOperator.identity()));
                batch.forEach(old(ROW), (key, record) -> {
                    if (OldRow.isKept(key[1])) {
                        row(batch, new Encoder(), key, record);
                    }
                });
            } catch (IllegalArgumentException | IndexOutOfBoundsException | ArithmeticException e) {
                throw new IllegalArgumentException(
                        ("the data of %s has a record that cannot be read as format 4 (%s). Nothing was changed, so the"
                                        + " release that wrote it still opens it; or restore a backup")
                                .formatted(peer, e.getMessage()),
                        e);
            }
        }
    }

    /**
     * Leaves a store of format 4 with its converted log, and with nothing that is derived. Any other stays as it is.
     *
     * @param keptCounter one more that is to stay
     * @return whether it was recovering, and so has to get its log from its neighbours
     */
    public static boolean prepare(Batch batch, Catalogue catalogue, String self, String keptCounter) {
        if (isDue(batch)) {
            setAside(batch, catalogue, Plan.of(catalogue, self));
        }
        if (isUnderWay(batch)) {
            dropDerived(batch, keptCounter);
            Chunks.forEach(
                    batch,
                    aside().octet(LOG),
                    (key, page) -> batch.put(Space.LOG.key().fixed64(new Decoder(key, 2).fixed64()), page));
        } else {
            finish(batch);
        }
        return batch.counter(STAGE) == SET_ASIDE_WHILE_RECOVERING;
    }

    public static boolean isUnderWay(Batch batch) {
        return batch.counter(STAGE) != UNTOUCHED && batch.counter(STAGE) != DONE;
    }

    /** Visits what the old rows had from each neighbour, with that one's id. */
    public static void forEachInherited(
            Batch batch, Catalogue catalogue, int self, BiConsumer<Integer, Delivery> visitor) {
        Chunks.forEach(batch, aside().octet(ROW), (key, record) -> {
            OldRow row = row(batch, aside(), Arrays.copyOfRange(key, 1, key.length), record);
            row.inherited(
                            catalogue,
                            stamp -> batch.get(stamp.write(aside().octet(HOLD))) != null,
                            OldEntry.referenceOfPatches(batch))
                    .forEach(
                            (sender, facts) -> visitor.accept(sender, Inherited.delivery(self, sender, row.id, facts)));
        });
    }

    /** Commits the batch. */
    public static void finish(Batch batch) {
        batch.setCounter(STAGE, DONE);
        batch.commit();
        Chunks.clear(batch, aside());
    }

    /** Converts a page of the log without the others, so that each of its values begins a run. */
    public static byte[] convertAlone(byte[] page, Plan plan, Batch batch) {
        return OldPage.convert(page, plan.identifiers(), batch, UnaryOperator.identity());
    }

    /** A later format notes that it is done before it stores its definition. */
    private static boolean isDue(Batch batch) {
        return batch.counter(STAGE) == UNTOUCHED && batch.get(old(DEFINITION)) != null;
    }

    private static void setAside(Batch batch, Catalogue catalogue, Plan plan) {
        OldRuns runs = new OldRuns(catalogue);
        OldSpellings spellings = new OldSpellings(row -> batch.get(OldRow.stagedKey(row, old(ROW))) != null);
        batch.forEach(
                OldRow.aliases(old(ROW)), (key, record) -> spellings.note(row(batch, new Encoder(), key, record)));
        Chunks.forEach(
                batch,
                old(LOG),
                (key, page) -> batch.put(
                        aside().raw(key),
                        OldPage.convert(
                                page,
                                plan.identifiers(),
                                batch,
                                transaction -> spellings.amend(runs.amend(transaction)))));
        for (char space : new char[] {ROW, ARCHIVE}) {
            Chunks.forEach(batch, old(space), (key, record) -> {
                if (OldRow.isKept(key[1])) {
                    batch.put(aside().raw(key), record);
                }
            });
        }
        Chunks.forEach(batch, old(HOLD), (key, _) -> batch.put(aside().raw(key), Batch.NOTHING));
        boolean isRecovering = batch.counter("recovery stage") != 0 || batch.counter("kept resetting") != 0;
        batch.setCounter(STAGE, isRecovering ? SET_ASIDE_WHILE_RECOVERING : SET_ASIDE);
        batch.commit();
    }

    private static void dropDerived(Batch batch, String keptCounter) {
        for (char space = 'A'; space <= 'z'; space++) {
            Encoder prefix = old(space);
            if (space == COUNTER) {
                Chunks.forEach(batch, prefix, (key, _) -> {
                    String name = Decoder.ofKey(key).text();
                    if (!name.startsWith(Log.KEPT) && !name.equals(keptCounter)) {
                        batch.setCounter(name, 0);
                    }
                });
            } else if (space != LOG && !UNCHANGED.contains(space) && space != aside().toBytes()[0]) {
                Chunks.clear(batch, prefix);
            }
        }
        // What either core has noted of its rules, and the first of shared parents.
        Chunks.clear(batch, Space.DEFINITION.key().text("rulebook"));
        Chunks.clear(batch, old(DEFINITION).text("footing"));
        Chunks.clear(batch, old(SIGHTING).octet(2));
        Chunks.clear(batch, old(SIGHTING).octet(3));
    }

    /** The row with this key of format 4, and its archive, which is behind a prefix. */
    private static OldRow row(Batch batch, Encoder prefix, byte[] key, byte[] record) {
        OldRow row = new OldRow(OldRow.readId(Decoder.ofKey(key)));
        batch.forEach(prefix.octet(ARCHIVE).raw(Arrays.copyOfRange(key, 1, key.length)), (_, part) -> row.read(part));
        row.read(record);
        return row;
    }

    private static Encoder old(char space) {
        return new Encoder().octet(space);
    }

    private static Encoder aside() {
        return Space.UPGRADE.key();
    }
}
