package org.crosswalk.lab.faults;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.crosswalk.lab.sim.Constraints;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** A reader's copy of a peer that is too large to judge from scratch after each step, so it judges what a step touches. */
public final class Mirror {
    /** Values in some columns of a table. */
    private record Claim(String table, List<Integer> columns, List<Value> values) {}

    private final Tables tables;
    private final Map<Claim, Integer> owners = new HashMap<>();
    private final Map<Claim, Integer> children = new HashMap<>();
    private long fingerprint;

    public Mirror(Peer peer) {
        tables = new Tables(peer);
    }

    /** Equal for equal tables, in whatever order their rows came. */
    public long fingerprint() {
        return fingerprint;
    }

    public static long fingerprint(Step.Change change) {
        long hash = change.table().name().hashCode();
        for (Value value : change.row() == null ? List.<Value>of() : change.row()) {
            hash = (hash + value.hashCode()) * 0x9E3779B97F4A7C15L;
            hash ^= hash >>> 29;
        }
        return change.row() == null ? 0 : hash;
    }

    public @Nullable List<Value> row(String table, List<Value> key) {
        return tables.rows(table).get(key);
    }

    public Set<List<Value>> keys(String table) {
        return tables.rows(table).keySet();
    }

    /** Takes one step, and returns a sentence for each rule of the schema that it breaks. */
    public List<String> apply(List<Step.Change> changes) {
        List<Claim> touched = new ArrayList<>();
        for (Step.Change change : changes) {
            Table table = change.table();
            count(new Step.Change(table, change.key(), row(table.name(), change.key())), -1, touched);
            tables.apply(List.of(change));
            count(change, 1, touched);
        }
        List<String> broken = new ArrayList<>();
        for (Claim claim : touched) {
            int rows = owners.getOrDefault(claim, 0);
            if (rows > 1 || (rows == 0 && children.containsKey(claim))) {
                broken.add("%s.%s has %s %s"
                        .formatted(
                                tables.peer().name(),
                                claim.table(),
                                rows > 1 ? "two rows with" : "no parent row for",
                                Constraints.text(claim.values())));
            }
        }
        // Among the changed rows alone parents are missing, and those have been judged above.
        Tables changed = new Tables(tables.peer());
        changed.apply(changes);
        Constraints.broken(changed).stream()
                .filter(rule -> !rule.contains(" has no parent in "))
                .forEach(broken::add);
        return broken;
    }

    private void count(Step.Change change, int sign, List<Claim> touched) {
        List<Value> row = change.row();
        if (row == null) {
            return;
        }
        fingerprint += sign * fingerprint(change);
        Table table = change.table();
        count(owners, new Claim(table.name(), table.key(), change.key()), sign, touched);
        for (List<Integer> unique : table.uniques()) {
            if (!unique.equals(table.key())) {
                count(owners, new Claim(table.name(), unique, Constraints.project(row, unique)), sign, touched);
            }
        }
        for (Table.ForeignKey reference : table.foreignKeys()) {
            List<Value> values = Constraints.project(row, reference.columns());
            count(children, new Claim(reference.parent(), reference.parentColumns(), values), sign, touched);
        }
    }

    private static void count(Map<Claim, Integer> counts, Claim claim, int sign, List<Claim> touched) {
        if (!claim.values().contains(Value.NULL)) {
            counts.merge(claim, sign, (before, more) -> before + more == 0 ? null : before + more);
            touched.add(claim);
        }
    }
}
