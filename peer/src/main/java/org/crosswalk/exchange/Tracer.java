package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import org.crosswalk.plan.Relation;
import org.crosswalk.plan.Rule;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Finds out afterwards what the rules made of a transaction, by running them again on the history of its rows. So nothing
 * is stored for the sake of these questions.
 */
public final class Tracer {
    /** Ends a join at its first useful match. */
    private static final class Found extends RuntimeException {
        private static final long serialVersionUID = 1;

        Found() {
            super(null, null, false, false);
        }
    }

    private final Exchange.Parts parts;
    private final Chase chase;
    private final Conclusions conclusions;

    Tracer(Exchange.Parts parts, Chase chase, Conclusions conclusions) {
        this.parts = parts;
        this.chase = chase;
        this.conclusions = conclusions;
    }

    /** Adds the peers for which a transaction's change of this row has changed what a rule gives. */
    public void addRecipients(Stamp transaction, RowId id, Set<String> peers) {
        for (Chase.Trigger trigger : triggers(id)) {
            Rule rule = trigger.rule();
            Relation target = rule.target();
            if (target != null
                    && !peers.contains(target.peer())
                    && reads(trigger, since(transaction, id), transaction)
                    && first(trigger, id, transaction, (rows, slots) -> sends(trigger, rows, slots, transaction))
                            != null) {
                peers.add(target.peer());
            }
        }
    }

    /**
     * The rows from which a mapping made something with this witness, the given one first. There are none unless that row
     * carried it from this transaction.
     */
    public List<RowId> premises(String mapping, Stamp transaction, Set<Long> witness, RowId id) {
        for (Chase.Trigger trigger : triggers(id)) {
            if (parts.catalogue().mapping(trigger.rule().mapping()).name().equals(mapping)
                    && since(transaction, id)
                            .passedInto(witness)
                            .anyMatch(entry -> entry.source().equals(transaction))) {
                Row[] match = first(
                        trigger,
                        id,
                        transaction,
                        (rows, _) -> Arrays.stream(rows)
                                .allMatch(
                                        row -> row.passedInto(witness).findAny().isPresent()));
                if (match != null) {
                    List<RowId> premises = new ArrayList<>(List.of(id));
                    Arrays.stream(match)
                            .map(Row::id)
                            .filter(other -> !premises.contains(other))
                            .forEach(premises::add);
                    return premises;
                }
            }
        }
        return List.of();
    }

    private boolean reads(Chase.Trigger trigger, Row row, Stamp transaction) {
        return row.passes.stream()
                .filter(pass -> isChanged(row, pass, transaction))
                .anyMatch(pass -> trigger.rule().cells().stream()
                        .flatMap(cell -> cell.reads().stream())
                        .anyMatch(read -> read.atom() == trigger.atom()
                                && read.column() == pass.entry().column()));
    }

    private boolean sends(Chase.Trigger trigger, Row[] rows, Value[] slots, Stamp transaction) {
        Rule rule = trigger.rule();
        if (rule.group() != null) {
            Row export = parts.rows().get(Exports.row(rule, slots));
            return export.passes.stream().anyMatch(pass -> isChanged(export, pass, transaction));
        }
        Delivery sent = new Delivery(rows[trigger.atom()].id);
        new Firing(rule, trigger.matcher(), conclusions, round(transaction), Firing.AFRESH, (_, _) -> sent)
                .match(rows, slots);
        return sent.adverts().stream().anyMatch(advert -> advert.bornIn().equals(transaction))
                || sent.news().stream().anyMatch(news -> news.at().stamp().equals(transaction));
    }

    private static boolean isChanged(Row row, Pass pass, Stamp transaction) {
        return pass.born.stamp().equals(transaction)
                || row.end(pass, row.news.size(), _ -> true).stamp().equals(transaction);
    }

    /** The rows of the first match with this row that meets the test. */
    private Row @Nullable [] first(
            Chase.Trigger trigger, RowId id, Stamp transaction, BiPredicate<Row[], Value[]> test) {
        List<Row[]> found = new ArrayList<>(1);
        try {
            trigger.matcher()
                    .from(parts.rows().get(id), trigger.atom(), trigger.join(), round(transaction), (rows, slots) -> {
                        if (test.test(rows, slots)) {
                            found.add(rows);
                            throw new Found();
                        }
                    });
            return null;
        } catch (Found _) {
            return found.getFirst();
        }
    }

    /** The row, with its history from this transaction on. */
    private Row since(Stamp transaction, RowId id) {
        Row row = parts.rows().get(id);
        parts.rows().thaw(row, transaction, Stamp.LAST);
        return row;
    }

    private Derivation round(Stamp transaction) {
        return new Derivation(parts.seals(), Gate.of(transaction, List.of()), new Time(transaction, 0));
    }

    private List<Chase.Trigger> triggers(RowId id) {
        return chase.triggers(parts.catalogue().relation(id.owner()));
    }
}
