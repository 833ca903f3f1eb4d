package org.crosswalk.core.meaning;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;
import org.jspecify.annotations.Nullable;

/** Says which id a code gets, binds an id to the row that has its name, and reports the fills that have lost their row. */
final class Directory {
    private final Speaker speaker;
    private final Plan plan;
    private final World world;
    private final Rel rel;
    /** The rows before any two are merged by a binding. */
    private final Tables unbound;

    private final List<Value> formerIds = new ArrayList<>(0);

    Directory(Speaker speaker, Tables unbound) {
        this.speaker = speaker;
        plan = speaker.plan;
        world = speaker.tables.world;
        rel = speaker.rel;
        this.unbound = unbound;
    }

    void speak(@Nullable Image row) {
        Value spelled = speaker.key.getFirst();
        if (rel.naming != null && Unknown.canBeBound(spelled)) {
            State state = world.sibling(rel, speaker.key);
            findHolder(Unknown.CODE.is(spelled) ? lookUpOrCreate(spelled, state) : spelled, state);
        }
        if (plan.owners.contains(rel) && Unknown.canBeBound(spelled)) {
            reportLostFills(row);
        } else if (rel.isBindings
                && !world.sibling(rel, speaker.key).marks.isEmpty()
                && unbound.binding.owner(spelled) == null) {
            // Its row never was, as after a mapping has been dropped.
            reportLost(spelled);
        }
    }

    private @Nullable Cell remembered(int column) {
        return remembered(speaker.memory, column);
    }

    private @Nullable Cell remembered(List<Given> said, int column) {
        return rememberedClaim(said, column) instanceof Claim claim ? claim.cell(column) : null;
    }

    private @Nullable Claim rememberedClaim(List<Given> said, int column) {
        for (Given given : said) {
            if (given.head() == Plan.SCOUT && given.source() == speaker.source(column)) {
                return given.claim();
            }
        }
        return null;
    }

    private boolean isClaimed(State state) {
        return state.name() != null || state.lives(rel).stream().anyMatch(life -> life.isLive() || life.isHidden);
    }

    /** The UNIQUE values that its claims give, or null. */
    private @Nullable List<Value> claimedName(State state) {
        Life life = state.lives(rel).stream()
                .filter(one -> one.isLive() || one.isHidden)
                .findFirst()
                .orElse(null);
        Claim claim = life != null ? life.statements.getFirst().claim() : state.name();
        return claim == null || Arrays.stream(rel.byName().columns()).anyMatch(column -> claim.cell(column) == null)
                ? null
                : Arrays.stream(rel.byName().columns())
                        .mapToObj(column -> speaker.tables.binding.resolve(
                                requireNonNull(claim.cell(column)).value()))
                        .toList();
    }

    private List<Value> nameOf(Image row) {
        return row.at(rel.byName().columns()).stream()
                .map(speaker.tables.binding::resolve)
                .toList();
    }

    /** The UNIQUE values that an id's row has, or last had; or null. */
    private @Nullable List<Value> lastName(Tables tables, Value id) {
        if (tables.row(rel, List.of(id)) instanceof Image row) {
            return nameOf(row);
        }
        List<Image.Piece> ghosts = tables.ghosts(rel, List.of(id));
        return ghosts.isEmpty() ? null : nameOf(tables.ghost(rel, ghosts.getFirst()));
    }

    /** A code keeps its id while it is claimed. So a corrected code keeps its row, and the old code then starts another. */
    private Value lookUpOrCreate(Value code, State state) {
        Cell latest = remembered(speaker.lastRound, Binding.ID);
        boolean isDecided = latest != null
                && latest.next() instanceof Cell former
                && former.age().equals(speaker.txn);
        Cell entries = isDecided ? latest : remembered(Binding.ID);
        Value id = entries == null ? Unknown.usual(code) : entries.value();
        State earlier = world.before(speaker.txn).sibling(rel, speaker.key);
        if (!isDecided && isClaimed(state) && (!isClaimed(earlier) || hasMovedAway(earlier.live(rel)))) {
            Value chosen = choose(code, id, state, earlier);
            if (!chosen.equals(id)) {
                entries = Cell.bare(chosen, Tau.NONE, Route.EMPTY)
                        .before(Cell.bare(id, speaker.txn, Route.EMPTY)
                                .before(entries == null ? null : entries.next()));
                id = chosen;
            }
        }
        for (Cell entry = entries == null ? null : entries.next(); entry != null; entry = entry.next()) {
            formerIds.add(entry.value());
        }
        if (entries != null) {
            bind(code, Binding.ID, entries, () -> !(state.live(rel) instanceof Life life && life.isMoved()));
        }
        return id;
    }

    /** Whether this row has gone on under another code in this transaction. */
    private boolean hasMovedAway(@Nullable Life life) {
        return life != null
                && withBirth(life.birth)
                        .anyMatch(next -> next.life().since.equals(speaker.txn)
                                && next.life().isMoved()
                                && new Succession(world, rel).predecessor(next, speaker.txn)
                                        instanceof Image.Piece earlier
                                && earlier.key().equals(speaker.key));
    }

    private Stream<Image.Piece> withBirth(Tau birth) {
        return world.find(rel.byBirth, List.of(Rel.entryOfBirth(birth))).stream()
                .flatMap(key -> world.state(rel, key).live(rel) instanceof Life life && life.birth.equals(birth)
                        ? Stream.of(new Image.Piece(key, life))
                        : Stream.empty())
                .toList()
                .stream();
    }

    /** The id of the row that was there before and has this name now, or that has moved here; else a free one. */
    private Value choose(Value code, Value last, State state, State earlierState) {
        Tables before = new Tables(plan, world.before(speaker.txn), true);
        List<Value> name = claimedName(state);
        Value chosen = null;
        for (List<Value> key : name == null ? List.<List<Value>>of() : speaker.tables.keys(rel.byName(), name)) {
            List<Life> lives = key.equals(speaker.key) || !Unknown.CODE.is(key.getFirst())
                    ? List.of()
                    : world.state(rel, key).lives(rel);
            if (!lives.isEmpty()
                    && nameOf(unbound.ghost(rel, new Image.Piece(key, lives.getFirst())))
                            .equals(name)) {
                Value id = before.binding.localAt(key.getFirst(), lives.getFirst().left);
                boolean isCurrent =
                        lives.getFirst().left.isAtLeast(speaker.txn) || Objects.equals(name, lastName(before, id));
                chosen = isCurrent && (chosen == null || id.hashCode() < chosen.hashCode()) ? id : chosen;
            }
        }
        if (chosen != null) {
            return chosen;
        } else if (state.live(rel) instanceof Life life
                && life.isMoved()
                && new Succession(world, rel).predecessor(new Image.Piece(speaker.key, life), life.since)
                        instanceof Image.Piece earlier
                && Unknown.CODE.is(earlier.key().getFirst())) {
            return before.binding.local(earlier.key().getFirst());
        }
        boolean hasLostIt = hasMovedAway(earlierState.live(rel));
        boolean isBack = state.live(rel) instanceof Life life
                && earlierState.lives(rel).stream().anyMatch(old -> old.birth.equals(life.birth));
        Value free = last;
        for (int generation = 0;
                (hasLostIt && free.equals(last)) || isTaken(before, free, code, name, isBack);
                generation++) {
            free = Unknown.NAMED.like(code, generation);
        }
        return free;
    }

    /** An id that has gone on under another code is that one's. Only the row that had it can take it back, once that code is not claimed. */
    private boolean isTaken(Tables before, Value id, Value code, @Nullable List<Value> name, boolean isBack) {
        return before.binding.spellings(id).stream()
                        .anyMatch(other -> Unknown.CODE.is(other)
                                && !other.equals(code)
                                && (isClaimed(world.state(rel, List.of(other)))
                                        || (!isBack && !isClaimed(before.world.state(rel, List.of(other))))))
                && !Objects.equals(name, lastName(before, id));
    }

    /** Binds an id to the row that has its UNIQUE values. Without a row of its own it follows that row's renames. */
    private void findHolder(Value id, State state) {
        Image own = unbound.row(rel, List.of(id));
        List<Value> name = own == null && state.name() != null ? claimedName(state) : lastName(unbound, id);
        if (name == null && remembered(Binding.FOUND) == null) {
            return;
        }
        Image holder = name == null || name.contains(Value.NULL)
                ? null
                : speaker.tables.keys(rel.byName(), name).stream()
                        .map(key -> unbound.row(rel, key))
                        .filter(row -> row != null && nameOf(row).equals(name))
                        .min(this::compareHolders)
                        .orElse(null);
        if (holder == null && own == null && remembered(Binding.FOUND) instanceof Cell former) {
            holder = withBirth(former.saw())
                    .filter(piece -> piece.life().isMoved()
                            || unbound.binding.local(piece.key().getFirst()).equals(former.value()))
                    .map(piece -> unbound.row(rel, piece.key()))
                    .min(this::compareHolders)
                    .orElse(null);
        }
        if (holder == null || idOf(holder).equals(id)) {
            return;
        }
        Cell fill = unbound.binding.fill(id);
        if (fill == null
                || (idOf(holder).isReal()
                        && !unbound.binding.isInUse(
                                rel,
                                id,
                                fill,
                                holder.winner(rel.byName().columns()[0]).age()))) {
            Cell found = unbound.binding
                    .offer(holder.support().support().with(idOf(holder), Cell.Kind.ENTERED))
                    .seeing(holder.life().birth);
            Image named = holder;
            bind(id, Binding.FOUND, own == null ? found : asKnownBy(found, own, holder), () -> isNewTo(named, id));
        }
    }

    /** Whether an id has had no row before this transaction, while the holder had its name already. */
    private boolean isNewTo(Image holder, Value id) {
        Tables before = new Tables(plan, world.before(speaker.txn), true);
        return lastName(before, id) == null
                && before.row(rel, List.of(idOf(holder))) instanceof Image earlier
                && nameOf(earlier).equals(nameOf(holder));
    }

    /** What is bound only because this key is claimed for the first time is {@link Claim#LOOKED_UP}, until it changes. */
    private void bind(Value placeholder, int column, Cell to, BooleanSupplier isOnlyClaimed) {
        Claim last = rememberedClaim(speaker.memory, column);
        State earlier = world.before(speaker.txn).sibling(rel, speaker.key);
        boolean isLookedUp = last != null
                ? !last.canBeHeld() && to.equals(last.cell(column))
                : earlier.name() == null && earlier.lives(rel).isEmpty() && isOnlyClaimed.getAsBoolean();
        speaker.bind(plan.self, placeholder, column, to, speaker.source(column), isLookedUp ? Claim.LOOKED_UP : 0);
    }

    /** A peer that both rows have come from finds by itself that they are one. If it were told, that echo would outlive its reason. */
    private Cell asKnownBy(Cell found, Image one, Image other) {
        Route route = found.route();
        for (int table : rel.targets) {
            if (plan.atlas.naming(table) != null
                    && one.support().route().has(table)
                    && other.support().route().has(table)) {
                route = route.plus(Route.place(plan.atlas.idOfBindings(plan.wiring.peerOf(table)), Binding.OFFER));
            }
        }
        return found.by(route, found.taint()).seeing(found.saw());
    }

    private Value idOf(Image row) {
        return row.values()[rel.key[0]];
    }

    /** Real ids first: by rank, own ones, and age. Then filled ones, and then named ones. */
    private int compareHolders(Image one, Image other) {
        Comparator<Image> order = !idOf(one).isReal() || !idOf(other).isReal()
                ? Comparator.comparing((Image row) -> !idOf(row).isReal())
                        .thenComparing(row -> !(unbound.binding.fill(idOf(row)) instanceof Cell fill
                                && fill.value().isReal()))
                        .thenComparing(row -> !Unknown.NAMED.is(idOf(row)))
                : Comparator.comparingLong(
                                (Image row) -> -(long) rel.rank(row.support().root()))
                        .thenComparing(row -> row.own() == null)
                        .thenComparing(row -> row.support().support().age());
        return order.thenComparing(row -> Values.text(idOf(row))).compare(one, other);
    }

    /** A fill is lost if it was made after its row had left, or if that row goes on under another id. */
    private void reportLostFills(@Nullable Image row) {
        List<Value> ids =
                new ArrayList<>(row == null ? List.of(unbound.binding.local(speaker.key.getFirst())) : List.of());
        ids.addAll(formerIds);
        for (Value id : ids) {
            List<Mark> fills = world.state(plan.bindings, Binding.keyOf(id)).marks;
            List<Image.Piece> ghosts = fills.isEmpty() || speaker.tables.row(rel, List.of(id)) != null
                    ? List.of()
                    : unbound.ghosts(rel, List.of(id));
            Life ghost = ghosts.isEmpty() ? null : ghosts.getFirst().life();
            if (ghost != null
                    && !ghost.isDeleted
                    && (fills.getLast().stamp().isAfter(ghost.left)
                            || new Orphans(unbound).goesOnElsewhere(rel, ghost)
                            || (row != null && row.life().births.any(ghost.births::has)))) {
                reportLost(id);
            }
        }
    }

    private void reportLost(Value id) {
        speaker.bind(
                plan.self,
                id,
                Binding.LOST,
                Cell.bare(Value.NULL, Tau.NONE, Route.EMPTY),
                speaker.source(Binding.LOST));
    }
}
