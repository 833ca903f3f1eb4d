package org.crosswalk.core.tracing;

import com.google.common.collect.Iterators;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.Given;
import org.crosswalk.core.meaning.Image;
import org.crosswalk.core.meaning.Observer;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.program.Target;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.replay.Key;
import org.crosswalk.core.replay.Retrospect;
import org.crosswalk.core.replay.Row;
import org.crosswalk.model.api.Explanation;
import org.crosswalk.model.api.Explanation.Fate;
import org.crosswalk.model.api.Explanation.Source;
import org.crosswalk.model.api.Premises;
import org.crosswalk.model.api.Search;
import org.crosswalk.model.api.TransactionId;
import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;

/** Finds the speakers that have sent the claims with some witnesses, steps them again, and explains the rows that their matches read. */
public final class PremiseSearch implements Search<Premises> {
    private record Found(Key speaker, Change change) {}

    /** A value that a match has read, or with the empty name its row, and how that had come by then. */
    private record Use(String column, Source source) {}

    private static final Fate PAST = new Fate(Explanation.State.REMOVED, null, null);

    private record RowKey(Rel rel, List<Value> key) {}

    private final Traced traced;
    private final ValueSources sources;
    private final Tau txn;
    private final Mapping mapping;
    private final boolean isLocal;
    private final Set<Witness> missing = new LinkedHashSet<>();
    private final Iterator<Key> speakers;
    private final List<Found> exact = new ArrayList<>();

    /** The first of each birth, since a later one may have been round a cycle. They count if the witnesses are from further on, where the claims had other names. */
    private final Map<Long, Found> alike = new LinkedHashMap<>();

    public PremiseSearch(Traced traced, TransactionId transaction, Mapping mapping, List<List<Long>> witnesses) {
        this.traced = traced;
        txn = traced.stampOf(transaction);
        this.mapping = mapping;
        sources = new ValueSources(traced);
        isLocal = mapping.source().equals(mapping.target());
        witnesses.forEach(numbers -> Witness.read(numbers).ifPresent(missing::add));
        List<Tau> carriers = missing.stream().map(Witness::carrier).distinct().toList();
        // A carrier may have woken the speaker by way of rows that have nothing of the value.
        speakers = Iterators.concat(
                new Touched(traced, txn, carriers).speakers(),
                Iterators.concat(Iterators.transform(
                        carriers.stream()
                                .filter(carrier -> !carrier.equals(txn))
                                .iterator(),
                        carrier -> new Touched(traced, carrier, List.of()).speakers())));
    }

    @Override
    public boolean advance() {
        if (missing.isEmpty() || !speakers.hasNext()) {
            return false;
        }
        Row speaker = traced.rows().get(speakers.next());
        for (Retrospect.Sent sent : traced.retrospect().sentSince(speaker, isLocal, txn)) {
            Change change = sent.change();
            if (sent.peer() == traced.plan().peer(mapping.target())
                    && change.head != Plan.SCOUT
                    && Authorship.includes(change, txn)) {
                Witness witness = Witness.of(traced.plan(), change);
                if (missing.remove(witness)) {
                    exact.add(new Found(speaker.id, change));
                } else if (mappingOf(change).equals(mapping.name())
                        && missing.stream().anyMatch(other -> other.birth() == witness.birth())) {
                    alike.merge(
                            witness.birth(),
                            new Found(speaker.id, change),
                            BinaryOperator.minBy(Comparator.comparing(found -> found.change.tau)));
                }
            }
        }
        return true;
    }

    private String mappingOf(Change change) {
        return traced.plan().mappings.get(change.head / Plan.HEADS - 1).name();
    }

    @Override
    public Premises result() {
        Map<RowKey, Set<Use>> read = new LinkedHashMap<>();
        (exact.isEmpty() ? alike.values() : exact).forEach(found -> stepAgain(found, read));

        List<Explanation> rows = new ArrayList<>();
        read.forEach((row, uses) -> rows.add(marked(RowHistory.explain(traced, sources, row.rel, row.key), uses)));
        return new Premises(exact.isEmpty() ? mapping.name() : mappingOf(exact.getFirst().change), rows);
    }

    /** A change happens one round after it is said. */
    private void stepAgain(Found found, Map<RowKey, Set<Use>> read) {
        Change change = found.change;
        traced.retrospect().stepAgain(traced.rows().get(found.speaker), isLocal, change.tau.previous(), new Observer() {
            @Override
            public void gives(Given given, Target target, Image[] rows) {
                if (given.head() == change.head
                        && given.source() == change.source
                        && given.row().equals(change.row)
                        && (!given.isCounted() || given.claim().depth() == change.body.depth())) {
                    IntStream.concat(IntStream.of(target.anchor), IntStream.range(0, rows.length))
                            .forEach(atom -> note(change.tau, rows[atom], target.rule.terms[atom], read));
                }
            }
        });
    }

    private void note(Tau tau, Image row, Mapping.Term[] terms, Map<RowKey, Set<Use>> read) {
        Plan plan = traced.plan();
        Rel rel = plan.rels.get(row.rel().index);
        Set<Use> uses = read.computeIfAbsent(
                new RowKey(rel, traced.resolved(row.parts().getFirst().key())), _ -> new LinkedHashSet<>());
        List<Row> items = row.parts().stream()
                .map(part -> traced.rows().get(rel, part.key()))
                .toList();
        IntStream.concat(IntStream.of(Authorship.ROW), Arrays.stream(terms).mapToInt(Mapping.Term::column))
                .forEach(column -> {
                    List<Cell> cells = column == Authorship.ROW
                            ? row.witnesses().stream()
                                    .map(witness -> witness.claim().support())
                                    .toList()
                            : row.cells().get(column);
                    Cell used = cells.stream()
                            .filter(cell -> cell.author().equals(txn))
                            .min(Comparator.comparingInt(cell -> cell.route().size()))
                            .orElseGet(() -> asItsOriginSaidIt(cells));
                    // A key is told as the row, unless a correction has given it.
                    if (used.author().isDated()
                            && !used.author()
                                    .equals(
                                            column != Authorship.ROW && rel.keyPlace[column] >= 0
                                                    ? row.support().root()
                                                    : Tau.NONE)) {
                        String name = column == Authorship.ROW || rel.keyPlace[column] >= 0
                                ? ""
                                : rel.table.columns().get(column).name();
                        uses.add(new Use(name, sources.asOf(tau.previous(), items, column, used, used.author(), PAST)));
                    }
                });
    }

    /** The winner of a cell. Each exam repeats its course's code, and a campus that has only done so later has no part in this transaction. */
    private Cell asItsOriginSaidIt(List<Cell> cells) {
        Cell winner = cells.getFirst();
        return cells.stream()
                .filter(cell -> cell.author().origin() == txn.origin()
                        && cell.kind() == winner.kind()
                        && cell.value().equals(winner.value()))
                .findFirst()
                .orElse(winner);
    }

    private static Explanation marked(Explanation row, Set<Use> uses) {
        return new Explanation(
                row.table(),
                row.key(),
                row.row(),
                marked("", row.existence(), uses),
                row.cells().stream()
                        .map(cell -> new Explanation.Cell(cell.column(), marked(cell.column(), cell.sources(), uses)))
                        .toList());
    }

    /** A value that is no longer there is added. Each step back is to an earlier event, so a trail ends. */
    private static List<Source> marked(String column, List<Source> sources, Set<Use> uses) {
        List<Source> all = new ArrayList<>(sources);
        uses.stream()
                .filter(use -> use.column.equals(column) && !(use.source.value() instanceof Value.Null))
                .map(Use::source)
                .forEach(used -> IntStream.range(0, all.size())
                        .filter(at -> all.get(at).isCopyOf(used))
                        .findFirst()
                        .ifPresentOrElse(
                                at -> all.set(at, used.used(all.get(at).fate())), () -> all.add(used.used(PAST))));
        return all;
    }
}
