package org.crosswalk.tools.postgres;

import com.google.common.collect.BiMap;
import com.google.common.collect.HashBiMap;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * The steps that a restored database has sent after its backup was taken. Some of them have made what it now takes for differences, and so
 * they tell which row is which where a comparison could only guess.
 */
final class ForgottenSteps {
    /** Stands for a row that the peer has never had. */
    private record Unknown(RowKey key) {}

    private final PendingSteps pending;
    private final PeerLives lives;
    private final SetMultimap<List<Object>, PeerLives.Life> byName = LinkedHashMultimap.create();

    /** All those steps have been read. */
    ForgottenSteps(PendingSteps pending, PeerLives lives) {
        this.pending = pending;
        this.lives = lives;
        for (PeerLives.Life life : lives.all()) {
            life.states.forEach((step, row) -> {
                if (row != null && pending.isOwnButNotSent(step)) {
                    names(life.shared, atThePeer(life.shared, row, step)).forEach(name -> byName.put(name, life));
                }
            });
        }
    }

    private static List<List<Object>> names(SharedTable shared, List<Object> row) {
        return (shared.naming().names().isEmpty() || shared.naming().isNamedByKey()
                        ? List.of(shared.key())
                        : shared.naming().names())
                .stream()
                        .map(name -> name.stream().map(row::get).toList())
                        .filter(name -> !name.contains(Value.NULL))
                        .map(name -> List.<Object>of(shared.oid(), name))
                        .toList();
    }

    private List<Object> atThePeer(SharedTable shared, List<Value> row, int step) {
        return withParents(shared, row, key -> Objects.requireNonNullElse(lives.at(key, step), key));
    }

    /** With who its parents are in the place of their keys. */
    private static List<Object> withParents(SharedTable shared, List<Value> row, Function<RowKey, Object> who) {
        List<Object> cells = new ArrayList<>(row);
        for (Table.ForeignKey reference : shared.naming().references()) {
            RowKey key = new RowKey(reference.parent(), SharedTable.pick(row, reference.columns()));
            if (key.isReal()) {
                reference.columns().forEach(i -> cells.set(i, who.apply(key)));
            }
        }
        return cells;
    }

    /** @param onward gives the key that a row has once the arrivals that wait are written */
    Match match(Changes differences, Installation installation, UnaryOperator<RowKey> onward) {
        Match match = new Match(differences, onward);
        var byTable = Multimaps.index(differences.list(), change -> change.key().table());
        installation.tables().keySet().forEach(table -> match.add(byTable.get(table)));
        return match;
    }

    /** Who the rows of some differences are: each is a life, or the key of a row that no step mentions, or unknown. */
    final class Match {
        private final Changes differences;
        private final UnaryOperator<RowKey> onward;
        private final Map<Object, RowChange> before = new HashMap<>();
        private final BiMap<RowKey, Object> after = HashBiMap.create();

        private Match(Changes differences, UnaryOperator<RowKey> onward) {
            this.differences = differences;
            this.onward = onward;
            for (RowChange change : differences.list()) {
                if (change.oldKey() instanceof RowKey key) {
                    before.put(whoHad(key), change);
                }
            }
        }

        private Object whoHad(RowKey key) {
            return Objects.requireNonNullElse(pending.lifeOf(onward.apply(key)), onward.apply(key));
        }

        private Object whoHas(RowKey key) {
            return after.getOrDefault(key, whoHad(key));
        }

        /** A row that has had all the values is surer than the comparison's pair, and that is surer than a name. */
        private void add(List<RowChange> ofATable) {
            assign(ofATable, change -> own(change).filter(who -> unexplained(change, who) == 0));
            assign(
                    ofATable,
                    change -> Stream.concat(
                                    namesakes(change),
                                    Stream.ofNullable(change.newKey())
                                            .map(this::whoHad)
                                            .filter(before::containsKey))
                            .filter(who -> unexplained(change, who) == 0));
            assign(ofATable, this::own);
            assign(
                    ofATable,
                    change -> namesakes(change).sorted(Comparator.comparingLong(who -> unexplained(change, who))));
            assign(ofATable, change -> Stream.ofNullable(change.newKey()).map(Unknown::new));
        }

        private void assign(List<RowChange> changes, Function<RowChange, Stream<Object>> candidates) {
            for (RowChange change : changes) {
                if (change.newKey() instanceof RowKey key && !after.containsKey(key)) {
                    candidates
                            .apply(change)
                            .filter(who -> !after.containsValue(who))
                            .findFirst()
                            .ifPresent(who -> after.put(key, who));
                }
            }
        }

        private Stream<Object> own(RowChange change) {
            return Stream.ofNullable(change.oldKey()).map(this::whoHad);
        }

        /** Unless PostgreSQL has them in other rows than these. */
        private Stream<Object> namesakes(RowChange change) {
            return names(change.shared(), cells(change)).stream()
                    .flatMap(name -> byName.get(name).stream())
                    .filter(life -> before.containsKey(life) || pending.isForgottenInsert(life))
                    .map(Object.class::cast);
        }

        private List<Object> cells(RowChange change) {
            return withParents(change.shared(), Objects.requireNonNull(change.after()), this::whoHas);
        }

        /** How many of the values after a change this row has never had. */
        private long unexplained(RowChange change, Object who) {
            SharedTable shared = change.shared();
            List<List<Object>> states = new ArrayList<>();
            if (before.get(who) instanceof RowChange first) {
                states.add(withParents(shared, Objects.requireNonNull(first.before()), this::whoHad));
            }
            if (who instanceof PeerLives.Life life) {
                life.states.forEach((step, row) -> {
                    if (row != null) {
                        states.add(atThePeer(shared, row, step));
                    }
                });
            }
            List<Object> cells = cells(change);
            return shared.all().stream()
                    .filter(i -> states.stream().noneMatch(state -> state.get(i).equals(cells.get(i))))
                    .count();
        }

        /** The same differences, each from the row that it really was. */
        Changes changes() {
            List<RowChange> changes = new ArrayList<>();
            for (RowChange change : differences.list()) {
                if (change.oldKey() instanceof RowKey key && !after.containsValue(whoHad(key))) {
                    changes.add(change.with(change.before(), null));
                }
                if (change.newKey() instanceof RowKey key) {
                    changes.add(change.with(
                            before.get(whoHas(key)) instanceof RowChange first ? first.before() : null,
                            change.after()));
                }
            }
            return Changes.of(changes);
        }

        /** For one of the {@link #changes}. Null if no step mentions its row. */
        PeerLives.@Nullable Life lifeOf(RowChange change) {
            return (change.before() == null ? after.get(change.key()) : whoHad(change.key()))
                            instanceof PeerLives.Life life
                    ? life
                    : null;
        }
    }
}
