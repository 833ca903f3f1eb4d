package org.crosswalk.host.definition;

import com.google.common.collect.Streams;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Right;
import org.crosswalk.model.network.Table;
import org.jspecify.annotations.Nullable;

/** What must hold of the {@code may} in a laptop's peer.toml, so that its campus can enforce it. */
final class LaptopLimits {
    private LaptopLimits() {}

    /** The campus applies the rights to its own tables, by the places of their columns. */
    static void check(Peer laptop, Network network) {
        Map<String, List<Right>> may = laptop.trust().may();
        if (may == null) {
            return;
        }
        Set<String> neighbours = network.neighbours(laptop.name());
        if (laptop.link() != null || neighbours.size() > 1) {
            throw new Mistake(1, "may is only for a laptop, which has no link address and one campus");
        }
        for (String campus : neighbours) {
            may.forEach((name, rights) -> {
                Table table = Objects.requireNonNull(laptop.tables().get(name));
                if (network.peer(campus).tables().values().stream()
                        .noneMatch(other -> fits(table, rights, other.stored()))) {
                    throw new Mistake(
                            1,
                            "may names %s, so %s must have that table, with the same key and its columns in the same order"
                                    .formatted(name, campus));
                }
            });
        }
    }

    private static boolean fits(Table table, List<Right> rights, Table ofCampus) {
        Table stored = table.stored();
        return stored.name().equals(ofCampus.name())
                && stored.key().equals(ofCampus.key())
                && Streams.zip(
                                stored.columns().stream(),
                                ofCampus.columns().stream(),
                                (one, other) -> one.firstName().equals(other.firstName()))
                        .allMatch(isSame -> isSame)
                && rights.stream()
                        .flatMap(right -> right.stored(table).condition().slots().stream())
                        .allMatch(column -> column < ofCampus.columns().size());
    }

    /** Rights count for all of a laptop's transactions, however old, so fewer would take back what was accepted. Both have stored tables. */
    static Optional<String> danger(Peer before, Peer after) {
        Map<String, List<Right>> old = before.trust().may();
        Map<String, List<Right>> now = after.trust().may();
        boolean isSafe = (old == null || now == null)
                ? old == null && now == null
                : old.entrySet().stream()
                        .allMatch(of -> of.getValue().stream()
                                .filter(right -> !isOfDroppedColumns(
                                        right, after.tables().get(of.getKey())))
                                .allMatch(right -> now.getOrDefault(of.getKey(), List.of()).stream()
                                        .anyMatch(other -> includes(
                                                other,
                                                right,
                                                Objects.requireNonNull(
                                                        after.tables().get(of.getKey()))))));
        return isSafe
                ? Optional.empty()
                : Optional.of(
                        "the rights of " + after.name()
                                + " can only be added to; to set, narrow or end its limits, retire it with --keep-rows and add a new laptop");
    }

    /** One with a condition also limits the rows that refer to its table. */
    private static boolean isOfDroppedColumns(Right right, @Nullable Table table) {
        return table != null && right.isUnconditional() && Collections.disjoint(right.columns(), table.keptColumns());
    }

    private static boolean includes(Right wide, Right narrow, Table table) {
        return (wide.writes() || !narrow.writes())
                && (wide.isUnconditional() || wide.condition().equals(narrow.condition()))
                && narrow.columns().stream()
                        .allMatch(c -> wide.columns().contains(c)
                                || (c < table.columns().size()
                                        && table.columns().get(c).isDropped()));
    }
}
