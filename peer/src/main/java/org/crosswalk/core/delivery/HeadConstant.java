package org.crosswalk.core.delivery;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.program.Atoms;
import org.crosswalk.core.replay.Change;
import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Expression.Literal;
import org.crosswalk.model.value.Type;
import org.crosswalk.model.value.Value;

/**
 * A column for which each text of a head that writes it names a constant. Any of those may come at any time: a former one is sent late, sent again in a
 * repair, or taken back.
 *
 * @param keyPlace its place in the key, or -1
 * @param widest the type in which values are compared, since the sender may have an edition that widens the column, or lack one
 */
record HeadConstant(int column, int keyPlace, Type widest, Set<Value> values) {
    static Optional<HeadConstant> of(List<Mapping.Atom> texts, int column) {
        Table table = texts.getLast().table();
        Type.Kind kind = table.columns().get(column).type().kind();
        Type widest = Type.of(kind.isNumeric() ? Type.Kind.REAL : kind);
        Set<Value> values = new HashSet<>();
        for (Mapping.Atom atom : texts) {
            if (Atoms.term(atom, column) == null && !table.key().contains(column)) {
                continue;
            }
            if (!(Atoms.term(atom, column) instanceof Literal(Value named))) {
                return Optional.empty();
            }
            Value value = widest.fitOrKeep(named);
            if (value instanceof Value.Real(double number) && number != Math.rint(number)) {
                // Each width that the column has had rounds it in its own way.
                BigDecimal exact =
                        named instanceof Value.Decimal(BigDecimal digits) ? digits : BigDecimal.valueOf(number);
                IntStream.range(0, exact.scale())
                        .forEach(scale -> values.add(new Value.Real(
                                exact.setScale(scale, RoundingMode.HALF_UP).doubleValue())));
            }
            values.add(value);
        }
        return Optional.of(new HeadConstant(column, table.key().indexOf(column), widest, values));
    }

    boolean isKeptBy(Change change, Plan plan) {
        for (Cell cell = change.body.cell(column); cell != null; cell = cell.next()) {
            if (!allows(cell.value())) {
                return false;
            }
        }
        // A correction or a delete that comes home is addressed to the key that its row has there.
        boolean givesRow = change.body.exists() && change.kind != State.ERASE;
        return keyPlace < 0 || !givesRow || allows(plan.open(change.row).get(keyPlace));
    }

    private boolean allows(Value value) {
        return !value.isReal() || values.contains(widest.fitOrKeep(value));
    }
}
