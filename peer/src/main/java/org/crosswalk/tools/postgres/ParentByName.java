package org.crosswalk.tools.postgres;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import java.io.IOException;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;

/** A row as a foreign key to one of its UNIQUE rules names it. */
record ParentByName(String table, List<Integer> columns, List<Value> values) {
    static ParentByName of(Table.ForeignKey reference, List<Value> child) {
        return new ParentByName(
                reference.parent(), reference.parentColumns(), SharedTable.pick(child, reference.columns()));
    }

    /** Those that the rows of a commit refer to now and did not before, unless it has given a row that name itself. */
    static Set<ParentByName> newIn(Changes commit) {
        Set<ParentByName> parents = new HashSet<>();
        for (RowChange change : commit.list()) {
            change.newReferencesByName()
                    .forEach(reference -> parents.add(of(reference, Objects.requireNonNull(change.after()))));
        }
        parents.removeIf(parent -> !parent.values.stream().allMatch(Value::isReal));
        forEachName(parents, commit, (change, columns) -> {
            if (change.after() != null
                    && (change.before() == null || !SharedTable.agree(change.before(), change.after(), columns))) {
                parents.remove(
                        new ParentByName(change.key().table(), columns, SharedTable.pick(change.after(), columns)));
            }
        });
        return parents;
    }

    /** The names that an arrival gives these rows instead. */
    static Map<ParentByName, List<Value>> renamedBy(Changes arrival, Set<ParentByName> parents) {
        Map<ParentByName, List<Value>> names = new HashMap<>();
        forEachName(parents, arrival, (change, columns) -> {
            if (change.before() != null
                    && change.after() != null
                    && !SharedTable.agree(change.before(), change.after(), columns)) {
                names.put(
                        new ParentByName(change.key().table(), columns, SharedTable.pick(change.before(), columns)),
                        SharedTable.pick(change.after(), columns));
            }
        });
        names.keySet().retainAll(parents);
        return names;
    }

    private static void forEachName(
            Set<ParentByName> parents, Changes changes, BiConsumer<RowChange, List<Integer>> action) {
        SetMultimap<String, List<Integer>> rules = HashMultimap.create();
        parents.forEach(parent -> rules.put(parent.table, parent.columns));
        for (RowChange change : rules.isEmpty() ? List.<RowChange>of() : changes.list()) {
            rules.get(change.key().table()).forEach(columns -> action.accept(change, columns));
        }
    }

    /** One of these rows that the peer has under another name than its base has. A child of it has to wait for that arrival. */
    static Optional<RowKey> renamedAtThePeer(Set<ParentByName> parents, Outbox outbox, PeerRows peer)
            throws SQLException, IOException {
        for (var rule : Multimaps.index(parents, parent -> Map.entry(parent.table, parent.columns))
                .asMap()
                .entrySet()) {
            SharedTable shared = outbox.installation().table(rule.getKey().getKey());
            List<Integer> columns = rule.getKey().getValue();
            List<List<Value>> names =
                    rule.getValue().stream().map(ParentByName::values).toList();
            Map<RowKey, List<Value>> known = outbox.session().findBy(shared.asBase(), columns, names);
            for (var row : peer.find(known.keySet()).entrySet()) {
                if (!SharedTable.agree(row.getValue(), Objects.requireNonNull(known.get(row.getKey())), columns)) {
                    return Optional.of(row.getKey());
                }
            }
        }
        return Optional.empty();
    }
}
