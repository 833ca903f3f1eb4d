package org.crosswalk.upgrade.picture;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.crosswalk.core.aliases.Aliases;
import org.crosswalk.core.engine.PeerEngine;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Chunks;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.core.store.Store;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** Compares the picture with what the core shows, a page a turn, and stores each row that differs. */
public final class ChangedRows {
    /** A row is null where there is none. */
    public record Difference(
            Table table,
            List<Value> key,
            @Nullable List<Value> before,
            @Nullable List<Value> after) {}

    private static final int ROWS_OF_A_PAGE = 1_000;

    private final Batch batch;
    private final PictureRows picture;
    private final PeerEngine core;
    private final Aliases aliases;
    private final AliasFinder finder;
    private final Deque<Table> tables;
    /** The core's rows of the first table come first, and then those that only the picture has. */
    private boolean isAtPicture;

    private @Nullable List<Value> lastKey;

    ChangedRows(Peer peer, Batch batch, PictureRows picture, PeerEngine core) {
        this.batch = batch;
        this.picture = picture;
        this.core = core;
        aliases = new Aliases(batch);
        finder = new AliasFinder(peer, batch, picture, core);
        tables = new ArrayDeque<>(peer.tables().values());
        batch.delete(PictureSpace.ANY_CHANGED.key());
        Chunks.clear(batch, PictureSpace.CHANGED.key());
    }

    /** False too once they are being dropped. */
    public static boolean areAny(Store store) {
        return new Batch(store).get(PictureSpace.ANY_CHANGED.key()) != null;
    }

    public static void forEach(Store store, Peer peer, Consumer<Difference> visitor) {
        new Batch(store).forEach(PictureSpace.CHANGED.key(), (key, record) -> {
            Decoder place = new Decoder(key, PictureSpace.CHANGED.key().size());
            Decoder in = new Decoder(record);
            Table table = requireNonNull(peer.tables().get(place.text()));
            visitor.accept(new Difference(
                    table,
                    place.values(),
                    in.flag() ? table.widen(in.values()) : null,
                    in.flag() ? table.widen(in.values()) : null));
        });
    }

    /** Returns whether all are compared. */
    boolean compareSome() {
        if (finder.findSome() && tables.peek() instanceof Table table) {
            List<Step.Change> page = isAtPicture
                    ? picture.page(table, lastKey, ROWS_OF_A_PAGE)
                    : core.rows(table, lastKey, ROWS_OF_A_PAGE);
            page.forEach(isAtPicture ? this::noteIfGone : this::noteIfOther);
            lastKey = page.isEmpty() ? null : page.getLast().key();
            if (page.isEmpty() && isAtPicture) {
                tables.remove();
            }
            isAtPicture ^= page.isEmpty();
        }
        return tables.isEmpty();
    }

    private void noteIfOther(Step.Change ofCore) {
        Step.Change now = aliases.shown(ofCore);
        List<Value> before = picture.get(now.table(), now.key()) instanceof PictureRow row ? row.values() : null;
        List<Value> after = requireNonNull(now.row());
        if (before == null
                || now.table().keptColumns().stream()
                        .anyMatch(column -> !before.get(column).equals(after.get(column)))) {
            note(new Difference(now.table(), now.key(), before, after));
        }
    }

    /** An old placeholder may still find its row, under another key. */
    private void noteIfGone(Step.Change was) {
        List<Value> found = core.find(was.table(), aliases.meant(was.key()));
        if (found == null
                || !was.table().key().stream()
                        .map(found::get)
                        .map(aliases::shown)
                        .toList()
                        .equals(was.key())) {
            note(new Difference(was.table(), was.key(), was.row(), null));
        }
    }

    private void note(Difference difference) {
        batch.put(PictureSpace.ANY_CHANGED.key(), Batch.NOTHING);
        Encoder out = new Encoder();
        write(difference.before, out);
        write(difference.after, out);
        batch.put(PictureSpace.CHANGED.key().text(difference.table.name()).values(difference.key), out);
    }

    private static void write(@Nullable List<Value> row, Encoder out) {
        out.flag(row != null);
        if (row != null) {
            out.values(row);
        }
    }
}
