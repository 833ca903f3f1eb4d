package org.crosswalk.core.laptops;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.Claim;
import org.crosswalk.core.meaning.Image;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.meaning.Statement;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/** What one of a laptop's changes is, whatever its rights are. */
final class LaptopChange {
    private LaptopChange() {}

    /** Stands for what it enters. Late input can make a laptop say that again, in another kind of event or beside earlier values. */
    static long hash(Change change) {
        Claim body = change.body;
        List<Integer> given = IntStream.range(0, body.cells().length)
                .filter(c -> body.cell(c) instanceof Cell cell
                        && !(body.exists()
                                && cell.isInsert()
                                && cell.kind() == Cell.Kind.NULL
                                && change.rel.firstDefault(c).equals(cell.value())))
                .boxed()
                .toList();
        List<Integer> typed = given.stream()
                .filter(c -> body.cells()[c].author().isOfSameTxn(change.tau))
                .toList();
        Encoder out = new Encoder()
                .flag(change.kind == State.ERASE || change.kind == State.END)
                .flag(body.exists());
        for (int column : typed.isEmpty() || body.exists() ? given : typed) {
            out.number(column).value(body.cells()[column].value());
        }
        return Rel.hash(out.toBytes());
    }

    /** Whether it is what a row that has left the laptop goes on saying of earlier edits. */
    static boolean onlyRepeats(Change change) {
        return change.kind == State.START
                && !change.body.exists()
                && !change.rel.isBindings()
                && Arrays.stream(change.body.cells())
                        .flatMap(LaptopChange::chain)
                        .noneMatch(cell -> cell.author().isOfSameTxn(change.tau));
    }

    /** Without the values of others that the campus has in its row. A row that the laptop supports carries those along. */
    static Change withoutEchoes(Change change, int laptop, Past past) {
        List<Image> row = change.rel.isBindings() ? List.of() : past.lastUnderEachKey(change);
        Cell[] own = change.body.cells().clone();
        for (int c = 0; c < own.length; c++) {
            int column = c;
            if (own[c] != null
                    && chain(own[c]).allMatch(cell -> cell.author().origin() != laptop && has(row, column, cell))) {
                // In a change, it takes the place of the laptop's own value.
                own[c] = change.kind == State.CHANGE ? Cell.GONE : null;
            }
        }
        return Arrays.equals(own, change.body.cells()) ? change : change.saying(change.body.withCells(own));
    }

    private static boolean has(List<Image> row, int column, Cell cell) {
        return row.stream()
                .flatMap(version -> version.cells().get(column).stream())
                .anyMatch(known ->
                        known.author().equals(cell.author()) && known.value().equals(cell.value()));
    }

    private static Stream<Cell> chain(@Nullable Cell first) {
        return Stream.iterate(first, Objects::nonNull, Cell::next);
    }

    /** Whether the laptop's word on that row stays as it is, as when it undoes what was refused. */
    static boolean saysNothingNew(Change change, State before, @Nullable Image row) {
        List<Claim> said = before.inputs().stream()
                .filter(input -> (int) (input.source() >> Integer.SIZE) == change.feed)
                .map(Statement::claim)
                .toList();
        return switch (change.kind) {
            case State.END -> said.stream().noneMatch(Claim::exists);
            case State.START, State.CHANGE -> said.stream().anyMatch(old -> repeats(change, old, row));
            default -> false;
        };
    }

    private static boolean repeats(Change change, Claim old, @Nullable Image row) {
        Claim body = change.body;
        boolean isWhole = change.kind == State.START && body.exists();
        return old.birth().equals(body.birth())
                && (old.exists() || !body.exists())
                && IntStream.range(0, change.rel.width)
                        .filter(c -> isWhole || body.cell(c) != null)
                        .allMatch(c -> entry(body.cell(c), row, c).equals(entry(old.cell(c), row, c)));
    }

    /** A value that is typed again is news unless it shows, since it would beat what has come meanwhile. */
    private static List<Object> entry(@Nullable Cell cell, @Nullable Image row, int column) {
        if (cell == null || cell.equals(Cell.GONE)) {
            return List.of();
        }
        boolean shows = row != null && row.values()[column].equals(cell.value());
        return List.of(cell.value(), shows ? Tau.NONE : cell.author());
    }
}
