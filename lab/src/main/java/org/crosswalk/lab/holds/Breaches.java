package org.crosswalk.lab.holds;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.crosswalk.core.meaning.Binding;
import org.crosswalk.core.meaning.Image;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.Unknown;
import org.crosswalk.lab.sequential.Snapshot;
import org.crosswalk.lab.sim.Constraints;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** Finds the constraints that a reading breaks, and who is to be held for each. */
final class Breaches {
    private final Reading reading;
    private final Authors authors;

    Breaches(Reading reading) {
        this.reading = reading;
        authors = new Authors(reading.shown(), reading.whole());
    }

    /** Those of the first kind that there are. */
    List<Fault> faults() {
        List<Fault> all = new ArrayList<>();
        Constraints.breaches(reading.tables()).forEach(breach -> all.add(fault(breach)));
        Snapshot now = reading.shown().now();
        now.rows().forEach(row -> addFaultsOfUnknowns(row, now, all));
        now.rows().forEach(row -> addPassedKeys(row, all));
        now.rows().stream().flatMap(new KeptKeys(reading)::faults).forEach(all::add);
        Optional<Fault.Kind> first = all.stream().map(Fault::kind).min(Comparator.naturalOrder());
        return all.stream()
                .filter(fault -> first.equals(Optional.of(fault.kind())))
                .toList();
    }

    private void addPassedKeys(Image row, List<Fault> all) {

        if (row.rel().table.foreignKeys().stream().anyMatch(reference -> new Foundlings(reading).has(row, reference))) {
            all.add(new Fault(
                    Fault.Kind.FOREIGN_KEY,
                    Constraints.text(List.of(row.values())) + " would pass to another parent",
                    null));
        }
    }

    /** These look like placeholders, which fit everywhere. */
    private void addFaultsOfUnknowns(Image row, Snapshot now, List<Fault> all) {
        Table table = row.rel().table;
        List<Value> values = List.of(row.values());
        String name = table.name() + " " + Constraints.text(values);
        for (int column = 0; column < values.size(); column++) {
            if (Unknown.ERROR.is(values.get(column))) {
                all.add(new Fault(
                        Fault.Kind.OF_A_ROW,
                        name + " has a value that cannot be computed",
                        authors.of(table, values, List.of(column), Writer.REMOTE_THEN_LATER)));
            }
        }
        Value id = values.get(table.key().getFirst());
        if (reading.plan().owners.contains(row.rel())
                && Unknown.canBeBound(id)
                && now.tables().binding.clash(id) instanceof Binding.Clash clash
                && clash.isFault()) {
            all.add(new Fault(Fault.Kind.UNIQUE, name + " was given the id of another row", null));
        }
    }

    private Fault fault(Constraints.Breach breach) {
        return switch (breach.kind()) {
            case OF_A_ROW -> new Fault(Fault.Kind.OF_A_ROW, breach.toString(), writer(breach));
            case UNIQUE -> new Fault(Fault.Kind.UNIQUE, breach.toString(), weakestRival(breach));
            case FOREIGN_KEY -> new Fault(Fault.Kind.FOREIGN_KEY, breach.toString(), writerOrRemover(breach));
        };
    }

    private @Nullable Writer writer(Constraints.Breach breach) {
        return authors.of(breach.table(), breach.row(), breach.columns(), Writer.REMOTE_THEN_LATER);
    }

    /** The lower rank, then the remote one, then the one that has had the value for less long. */
    private @Nullable Writer weakestRival(Constraints.Breach breach) {
        Table table = breach.table();
        List<Value> claimed = Constraints.project(breach.row(), breach.columns());
        List<Writer> rivals = new ArrayList<>();
        for (List<Value> row : reading.tables().rows(table.name()).values()) {
            if (Constraints.project(row, breach.columns()).equals(claimed)) {
                Writer rival = authors.of(table, row, breach.columns(), Comparator.naturalOrder());
                if (rival == null) {
                    return null;
                }
                rivals.add(rival);
            }
        }
        Rel rel = reading.plan().rel(table.name());
        return Collections.max(
                rivals,
                Comparator.comparingInt((Writer rival) -> rel.rank(rival.txn()))
                        .reversed()
                        .thenComparing(Writer.REMOTE_THEN_LATER));
    }

    /** The later of the child's writer and the parent's remover, remote ones first. */
    private @Nullable Writer writerOrRemover(Constraints.Breach breach) {
        List<Table.ForeignKey> keys = breach.table().foreignKeys().stream()
                .filter(key -> key.columns().equals(breach.columns()))
                .toList();
        Writer child = writer(breach);
        if (child == null || keys.size() > 1) {
            return null;
        }
        return authors.removers(keys.getFirst(), Constraints.project(breach.row(), breach.columns()))
                .map(removers -> Collections.max(Sets.union(removers, Set.of(child)), Writer.REMOTE_THEN_LATER))
                .orElse(null);
    }
}
