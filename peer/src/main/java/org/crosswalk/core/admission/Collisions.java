package org.crosswalk.core.admission;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.Image;
import org.crosswalk.core.meaning.Life;
import org.crosswalk.core.meaning.TakenKeys;
import org.crosswalk.core.replay.Key;
import org.crosswalk.core.replay.Row;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Encoder;

/**
 * The visible rows in which one inserted value has lost to another's insert under the same key. Nobody has chosen between
 * them, and they may well be about different things. An update of the cell, or the end of one insert, ends the collision. A row that
 * cannot take a corrected key, since another has that, is one too.
 */
public final class Collisions {
    private static final String COUNT = "collisions";

    private final Batch batch;
    private final Visibility visibility;

    public Collisions(Batch batch, Visibility visibility) {
        this.batch = batch;
        this.visibility = visibility;
    }

    /** After what shows of a row may have changed. */
    public void review(Row row) {
        boolean collides = collides(row);
        if (collides || count() > 0) {
            Encoder key = Space.COLLISION.key().raw(row.id.bytes());
            if (collides && batch.get(key) == null) {
                batch.put(key, Batch.NOTHING);
                batch.count(COUNT, 1);
            } else if (!collides && batch.get(key) != null) {
                batch.delete(key);
                batch.count(COUNT, -1);
            }
        }
    }

    /** False if a review would change nothing. */
    public boolean concern(Row row) {
        return collides(row) || (count() > 0 && batch.get(Space.COLLISION.key().raw(row.id.bytes())) != null);
    }

    private boolean collides(Row row) {
        return visibility.view(row) != null
                && visibility.state(row).live(row.rel) instanceof Life life
                && ((row.shown instanceof Image shown && TakenKeys.collides(shown))
                        || (life.statements().size() > 1
                                && visibility.tables().row(row.rel, row.key) instanceof Image image
                                && image.cells().stream().anyMatch(Collisions::hasRivals)));
    }

    private static boolean hasRivals(List<Cell> cells) {
        Cell winner = cells.getFirst();
        return winner.isInsert()
                && cells.stream()
                        .anyMatch(loser -> loser.kind() == Cell.Kind.ENTERED
                                && !loser.isCorrection()
                                && !loser.value().equals(winner.value())
                                && areRivals(winner, loser));
    }

    /** Several rows of one origin may give one row through a mapping. Two own inserts are those of a peer and its restored copy. */
    private static boolean areRivals(Cell one, Cell other) {
        return one.author().origin() != other.author().origin()
                || (one.route().size() <= 1
                        && other.route().size() <= 1
                        && !one.author().equals(other.author()));
    }

    public long count() {
        return batch.counter(COUNT);
    }

    public List<Key> first(int limit) {
        List<Key> found = new ArrayList<>();
        if (count() > 0) {
            batch.scan(
                    Space.COLLISION.key(),
                    Space.COLLISION.key(),
                    (key, _) -> found.add(new Key(Arrays.copyOfRange(key, 1, key.length))) && found.size() < limit);
        }
        return found;
    }
}
