package org.crosswalk.admission;

import java.util.*;
import java.util.function.Function;
import org.crosswalk.meaning.*;
import org.crosswalk.replay.*;
import org.crosswalk.value.Value;

/**
 * The tables as readers see them. They place the entries that they see by the bindings that they see, and merge those. So an id
 * changes in all its rows at once, and an edit shows in a row whose end or move is hidden. What is known is kept until a {@link Trial} touches it.
 */
public final class View {
    private final Rows rows;
    private final Curtain curtain;

    public View(Rows rows, Curtain curtain) {
        this.rows = rows;
        this.curtain = curtain;
    }

    public Row entry(Register register, long id) {
        return rows.get(register.entries, Ids.key(id));
    }

    /** An entry with its pointers resolved, live or a ghost; or null. */
    public Claim placed(Row entry) {
        if (!entry.isShownKnown) {
            entry.shownImage = place(entry, curtain::image);
            entry.isShownKnown = true;
        }
        return entry.shownImage;
    }

    Claim place(Row entry, Function<Row, Claim> images) {
        Register register = entry.rel.register;
        Claim image = images.apply(entry);
        return image == null || !image.exists() ? null : Placing.resolve(register, image, column -> {
            long pointee = register.pointee(image, column);
            return pointee == 0 ? null : images.apply(rows.get(register.resolvers[column].directory, Ids.key(pointee)));
        });
    }

    /** What a placeholder that was typed into a column stands for by now. */
    public Value resolve(Register register, int column, Value value) {
        long pointee = register.resolvers[column] == null ? 0 : register.resolvers[column].pointee(value);
        Claim binding = pointee == 0 ? null : curtain.image(rows.get(register.resolvers[column].directory, Ids.key(pointee)));
        return binding == null || binding.cells()[0] == null ? value : binding.cells()[0].value();
    }

    /** The entries that readers may see in a row: those that have been placed there lately, and its guests. */
    public List<Row> candidates(Row row) {
        List<Row> entries = new ArrayList<>(2);
        for (Claim member : ((Pool) row.base).members()) {
            add(entries, row, member.id());
        }
        for (Claim member : ((Pool) row.shownBase).members()) {
            add(entries, row, member.id());
        }
        for (int i = 0; i < row.events.size(); i++) {
            add(entries, row, row.events.get(i).body.id());
        }
        for (long guest : row.guests) {
            add(entries, row, guest);
        }
        return entries;
    }

    private void add(List<Row> entries, Row row, long id) {
        for (int i = 0; i < entries.size(); i++) {
            if (Ids.idOf(entries.get(i).key) == id) {
                return;
            }
        }
        entries.add(entry(row.rel.register, id));
    }

    /** The live row that these entries make under its key, or null. */
    Claim merge(Row row, Function<Row, Claim> placing) {
        List<Claim> members = new ArrayList<>(2);
        for (Row entry : candidates(row)) {
            if (placing.apply(entry) instanceof Claim placed && isAt(row, placed)) {
                members.add(placed);
            }
        }
        Claim merged = members.isEmpty() ? null : Merge.row(row.rel.register, members);
        return Claim.isLive(merged) ? merged : null;
    }

    public static boolean isAt(Row row, Claim placed) {
        for (int i = 0; i < row.key.length; i++) {
            if (!row.key[i].equals(Cell.valueOf(placed.cells()[row.rel.key[i]]))) {
                return false;
            }
        }
        return true;
    }

    public Claim image(Row row) {
        if (!row.isShownKnown) {
            row.shownImage = merge(row, this::placed);
            row.shown = row.shownImage == null ? null : row.rel.register.valuesOf(row.shownImage);
            row.isShownKnown = true;
        }
        return row.shownImage;
    }

    /** The visible row, or null. */
    public Value[] values(Row row) {
        image(row);
        return row.shown;
    }
}
