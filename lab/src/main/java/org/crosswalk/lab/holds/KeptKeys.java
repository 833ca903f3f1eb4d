package org.crosswalk.lab.holds;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.Image;
import org.crosswalk.core.meaning.Life;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.State;
import org.crosswalk.lab.sequential.Input;
import org.crosswalk.lab.sequential.Snapshot;
import org.crosswalk.lab.sim.Constraints;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;

/** Finds the children that show under a parent which only a hold keeps, although its key had passed to another row when they were written. */
record KeptKeys(Reading reading) {
    Stream<Fault> faults(Image child) {
        Snapshot now = reading.shown().now();
        return child.rel().table.foreignKeys().stream().flatMap(reference -> {
            Rel table = reading.plan().rel(reference.parent());
            List<Value> values = child.at(Rel.ints(reference.columns()));
            return reading.held().isEmpty() || values.contains(Value.NULL)
                    ? Stream.empty()
                    : now.rows().stream()
                            .filter(parent -> parent.rel().equals(table)
                                    && parent.at(Rel.ints(reference.parentColumns()))
                                            .equals(values))
                            .filter(parent -> writers(child, reference).anyMatch(txn -> hadPassedOn(parent, txn)))
                            .map(_ -> new Fault(
                                    Fault.Kind.FOREIGN_KEY,
                                    Constraints.text(List.of(child.values()))
                                            + " shows under the former owner of its parent's key",
                                    new Authors(reading.shown(), reading.whole())
                                            .of(
                                                    child.rel().table,
                                                    List.of(child.values()),
                                                    reference.columns(),
                                                    Writer.REMOTE_THEN_LATER)));
        });
    }

    /** The other peers' transactions that have brought the reference as it shows. An own one means the row that shows. */
    private Stream<Tau> writers(Image child, Table.ForeignKey reference) {
        return reading.shown()
                .inputs()
                .filter(input -> input.item().rel().equals(child.rel())
                        && child.parts().stream()
                                .anyMatch(part -> part.key().equals(input.item().key())))
                .filter(input -> input.tau().origin() != reading.plan().self
                        && reference.columns().stream().anyMatch(column -> brings(input, child, column)))
                .map(input -> input.tau().txn());
    }

    private static boolean brings(Input input, Image child, int column) {
        if (child.rel().keyPlace[column] >= 0) {
            return input.kind() == State.START
                    && input.body().exists()
                    && child.witnesses().stream()
                            .anyMatch(witness ->
                                    witness.claim().birth().equals(input.body().birth()));
        }
        Cell shown = child.winner(column);
        return Stream.iterate(input.body().cell(column), Objects::nonNull, Cell::next)
                .anyMatch(cell -> cell.value().equals(shown.value())
                        && (input.isCounted() || cell.age().equals(shown.age())));
    }

    /** Whether a later row had the key after this transaction, and a reader could tell it from the one that shows. */
    private boolean hadPassedOn(Image parent, Tau txn) {
        List<Value> key = parent.parts().getFirst().key();
        return reading.whole()
                                .before(txn.inRound(Tau.ROUNDS))
                                .state(parent.rel(), key)
                                .live(parent.rel())
                        instanceof Life meant
                && meant.since().isAfter(parent.life().since())
                && !meant.births().any(parent.life().births()::has)
                && !Arrays.equals(
                        parent.values(),
                        reading.shown()
                                .now()
                                .tables()
                                .ghost(parent.rel(), new Image.Piece(key, meant))
                                .values());
    }
}
