package org.crosswalk.core.tracing;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
import org.crosswalk.network.Mapping;
import org.crosswalk.protocol.Explanation;
import org.crosswalk.protocol.Premises;
import org.crosswalk.protocol.Search;
import org.crosswalk.protocol.TransactionId;
import org.crosswalk.value.Tau;
import org.crosswalk.value.Value;

/** Finds the speakers that have sent the claims with some witnesses, steps them again, and explains the rows that their matches read. */
public final class PremiseSearch implements Search<Premises> {
    private record Found(Key speaker, Change change) {}

    /** A transaction's value in a column, or with the empty name its row. */
    private record Use(String column, String transaction) {}

    private record RowKey(Rel rel, List<Value> key) {}

    private final Traced traced;
    private final Tau txn;
    private final Mapping mapping;
    private final boolean isLocal;
    private final Set<Witness> missing = new LinkedHashSet<>();
    private final Iterator<Key> speakers;
    private final List<Found> exact = new ArrayList<>();

    /** By birth. They count if the witnesses are from further on, where the claims had other names. */
    private final Map<Long, Found> alike = new LinkedHashMap<>();

    public PremiseSearch(Traced traced, TransactionId transaction, Mapping mapping, List<List<Long>> witnesses) {
        this.traced = traced;
        txn = traced.stampOf(transaction);
        this.mapping = mapping;
        isLocal = mapping.source().equals(mapping.target());
        witnesses.forEach(numbers -> Witness.read(numbers).ifPresent(missing::add));
        speakers = new Touched(
                        traced,
                        txn,
                        missing.stream().map(Witness::carrier).distinct().toList())
                .speakers();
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
                    alike.putIfAbsent(witness.birth(), new Found(speaker.id, change));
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
        Sources sources = new Sources(traced);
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
                        && given.row().equals(change.row)) {
                    IntStream.concat(IntStream.of(target.anchor), IntStream.range(0, rows.length))
                            .forEach(atom -> note(rows[atom], target.rule.terms[atom], read));
                }
            }
        });
    }

    private void note(Image row, Mapping.Term[] terms, Map<RowKey, Set<Use>> read) {
        Plan plan = traced.plan();
        Rel rel = plan.rels.get(row.rel().index);
        Set<Use> uses = read.computeIfAbsent(
                new RowKey(rel, traced.resolved(row.parts().getFirst().key())), _ -> new HashSet<>());
        uses.add(new Use("", plan.name(row.support().root())));
        for (Mapping.Term term : terms) {
            List<Cell> cells = row.cells().get(term.column());
            Cell used = cells.stream()
                    .filter(cell -> cell.author().equals(txn) && cell.kind() == Cell.Kind.ENTERED)
                    .findFirst()
                    .orElse(cells.getFirst());
            uses.add(new Use(rel.table.columns().get(term.column()).name(), plan.name(used.author())));
        }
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

    private static List<Explanation.Source> marked(String column, List<Explanation.Source> sources, Set<Use> uses) {
        // A transaction's strongest source comes first, and any other is its echo.
        Set<Use> left = new HashSet<>(uses);
        return sources.stream()
                .map(source -> left.remove(new Use(column, source.transaction())) ? source.used() : source)
                .toList();
    }
}
