package org.crosswalk.core.meaning;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** Reads who the rows of a table with invented ids are: their UNIQUE values, as they stand in these tables. */
record Names(Tables now, Rel rel) {
    boolean isClaimed(State state) {
        return state.name() != null || hasRow(state);
    }

    boolean hasRow(State state) {
        return state.lives(rel).stream().anyMatch(life -> life.isLive() || life.isHidden);
    }

    /** The UNIQUE values that its claims give, or null. */
    @Nullable
    List<Value> claimedName(State state) {
        return claimedName(state, (_, value) -> value);
    }

    /** {@code meant} may put another value in the place of a column's. */
    @Nullable
    List<Value> claimedName(State state, BiFunction<Integer, Value, Value> meant) {
        Life life = state.lives(rel).stream()
                .filter(one -> one.isLive() || one.isHidden)
                .findFirst()
                .orElse(null);
        Claim claim = life != null ? life.statements.getFirst().claim() : state.name();
        return claim == null || Arrays.stream(rel.byName().columns()).anyMatch(column -> claim.cell(column) == null)
                ? null
                : Arrays.stream(rel.byName().columns())
                        .mapToObj(column -> now.binding.resolve(meant.apply(
                                column, requireNonNull(claim.cell(column)).value())))
                        .toList();
    }

    @Nullable
    Image holderOfClaimedName(State state) {
        return claimedName(state) instanceof List<Value> name && !name.contains(Value.NULL)
                ? now.find(rel.byName(), name).stream()
                        .filter(row -> nameOf(row).equals(name))
                        .findFirst()
                        .orElse(null)
                : null;
    }

    List<Value> nameOf(Image row) {
        return row.at(rel.byName().columns()).stream().map(now.binding::resolve).toList();
    }

    /** The UNIQUE values that an id's row has, or last had; or null. */
    @Nullable
    List<Value> lastName(Tables tables, Value id) {
        if (tables.row(rel, List.of(id)) instanceof Image row) {
            return nameOf(row);
        }
        List<Image.Piece> ghosts = tables.ghosts(rel, List.of(id));
        return ghosts.isEmpty() ? null : nameOf(tables.ghost(rel, ghosts.getFirst()));
    }

    Stream<Image.Piece> withBirth(Tau birth) {
        return listedAs(Rel.entryOfBirth(birth));
    }

    /** The live rows with this birth or identity. */
    Stream<Image.Piece> listedAs(Value entry) {
        return now.world.find(rel.byBirth, List.of(entry)).stream()
                .flatMap(key -> now.world.state(rel, key).live(rel) instanceof Life life
                                && (life.identity().equals(entry)
                                        || Rel.entryOfBirth(life.birth).equals(entry))
                        ? Stream.of(new Image.Piece(key, life))
                        : Stream.empty())
                .toList()
                .stream();
    }
}
