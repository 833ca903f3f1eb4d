package org.crosswalk.tools.postgres;

import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.sql.SQLException;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.crosswalk.model.value.Value;

/** The peer makes one row of two that have one name. An edit whose author has seen only one of them must not reach the other. */
record Namesakes(Session session, Installation installation, PeerRows peer) {
    /**
     * Those of these changes that give a row the key or name of another at the peer, which a later commit has taken from it again. Such a
     * commit has to wait for that one. The bases tell, since they have all the commits that wait.
     *
     * @param isKnown whether their author has dealt with the peer's row under a key
     */
    Set<RowChange> slipsIn(Collection<RowChange> changes, Predicate<RowKey> isKnown) throws SQLException, IOException {
        Set<RowChange> slips = Sets.newIdentityHashSet();
        for (List<RowChange> some : RowChange.byTable(changes)) {
            SharedTable shared = some.getFirst().shared();
            List<List<Integer>> names = Stream.concat(Stream.of(shared.key()), shared.table().uniques().stream())
                    .toList();

            var latest = session.findInBases(
                    installation,
                    some.stream()
                            .filter(change -> names.stream().anyMatch(name -> gives(change, name)))
                            .map(change -> Objects.requireNonNull(change.newKey()))
                            .toList());
            for (List<Integer> name : names) {
                var passing = Multimaps.index(
                        some.stream()
                                .filter(change -> gives(change, name)
                                        && !(latest.get(change.newKey()) instanceof List<Value> row
                                                && SharedTable.pick(row, name).equals(nameAfter(change, name))))
                                .toList(),
                        change -> nameAfter(change, name));
                peer.find(shared.table(), name, List.copyOf(passing.keySet())).forEach((key, row) -> {
                    if (!isKnown.test(key)) {
                        slips.addAll(passing.get(SharedTable.pick(row, name)));
                    }
                });
            }
        }
        return slips;
    }

    private static boolean gives(RowChange change, List<Integer> name) {
        return change.after() != null
                && (change.before() == null || !SharedTable.agree(change.before(), change.after(), name))
                && nameAfter(change, name).stream().allMatch(Value::isReal);
    }

    private static List<Value> nameAfter(RowChange change, List<Integer> name) {
        return SharedTable.pick(Objects.requireNonNull(change.after()), name);
    }

    /** The own rows that a commit deletes or renames, and that another campus's has joined in a step which PostgreSQL lacks. */
    Set<RowKey> joinedUnseen(Changes commit, PendingSteps pending) throws IOException {
        Set<RowKey> joined = new HashSet<>();
        for (RowChange change : commit.list()) {
            List<String> unseen =
                    change.freesAName() && !change.shared().table().uniques().isEmpty()
                            ? pending.transactionsAt(change.key())
                                    .filter(name -> !peer.isOwn(name))
                                    .toList()
                            : List.of();
            Set<String> inserts = unseen.isEmpty() ? Set.of() : peer.supportsOf(change.key(), false);
            if (inserts.stream().anyMatch(peer::isOwn) && !Collections.disjoint(inserts, unseen)) {
                joined.add(change.key());
            }
        }
        return joined;
    }
}
