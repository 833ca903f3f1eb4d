package org.crosswalk.core.meaning;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.crosswalk.network.Table;
import org.crosswalk.value.Tau;
import org.crosswalk.value.Value;
import org.crosswalk.value.Values;
import org.jspecify.annotations.Nullable;

/** The rules that every peer has without a mapping: which id a code gets, what a placeholder is found to be, and placeholder parents. */
final class Directory {
    private final Speaker speaker;
    private final Plan plan;
    private final World world;
    private final Rel rel;
    /** The rows before any two are merged by a binding. */
    private final Tables unbound;

    private final List<Value> formerIds = new ArrayList<>(0);

    Directory(Speaker speaker) {
        this.speaker = speaker;
        plan = speaker.plan;
        world = speaker.tables.world;
        rel = speaker.rel;
        unbound = new Tables(plan, world, true);
    }

    void speak(@Nullable Image row) {
        if (rel.naming != null && Unknown.canBeBound(speaker.key.getFirst())) {
            State state = world.sibling(rel, speaker.key);
            Value spelled = speaker.key.getFirst();
            findHolder(Unknown.CODE.is(spelled) ? lookUpOrCreate(spelled, state) : spelled, state);
        }
        if (plan.owners.contains(rel) && Unknown.canBeBound(speaker.key.getFirst())) {
            reportLostFills(row);
        }
        if (speaker.isDoubted) {
            speaker.bind(
                    plan.self,
                    speaker.key.getFirst(),
                    Binding.DOUBTED,
                    Cell.bare(Value.NULL, Tau.NONE, Route.EMPTY),
                    speaker.source(Binding.DOUBTED));
        } else if (rel.isBindings) {
            List<Cell> found = Binding.found(world.sibling(rel, speaker.key).live(rel));
            unify(found, 0, Doubt.strength(found.size(), 0));
        }
        for (int i = 0;
                row != null && i < rel.sameRows.size() && speaker.key.stream().anyMatch(Unknown::isNameless);
                i++) {
            unifyKeys(row, i);
        }
        for (int c = 0; row != null && c < rel.width; c++) {
            if (rel.mayBeUnknown[c] && row.cells().get(c).size() > 1) {
                unifyValues(row, c);
            }
            for (Cell cell : row.cells().get(c)) {
                if (Unknown.SHARED.is(cell.value())) {
                    addParents(row, c, cell.value());
                }
            }
        }
    }

    private @Nullable Cell remembered(int column) {
        return remembered(speaker.memory, column);
    }

    private @Nullable Cell remembered(List<Given> said, int column) {
        for (Given given : said) {
            if (given.head() == Plan.SCOUT && given.source() == speaker.source(column)) {
                return given.claim().cell(column);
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
            speaker.bind(plan.self, code, Binding.ID, entries, speaker.source(Binding.ID));
        }
        return id;
    }

    /** Whether this row has gone on under another code in this transaction. */
    private boolean hasMovedAway(@Nullable Life life) {
        return life != null
                && withBirth(life.birth)
                        .anyMatch(next -> next.life().since.equals(speaker.txn)
                                && next.life().isMoved()
                                && unbound.predecessor(rel, next) instanceof Image.Piece earlier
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
                && unbound.predecessor(rel, new Image.Piece(speaker.key, life)) instanceof Image.Piece earlier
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
        Cell fill = fill(id);
        if (fill == null
                || (idOf(holder).isReal()
                        && !unbound.binding.isInUse(
                                rel,
                                id,
                                fill,
                                holder.winner(rel.byName().columns()[0]).age()))) {
            Cell found = offer(holder.support().support().with(idOf(holder), Cell.Kind.ENTERED))
                    .seeing(holder.life().birth);
            speaker.bind(plan.self, id, Binding.FOUND, found, speaker.source(Binding.FOUND));
        }
    }

    private Value idOf(Image row) {
        return row.values()[rel.key[0]];
    }

    /** The fill or the neighbour's offer that counts, or null. */
    private @Nullable Cell fill(Value id) {
        List<Cell> fills = id.isReal() ? List.of() : unbound.binding.fills(id);
        return fills.isEmpty() || unbound.binding.clash(id) != null ? null : fills.getFirst();
    }

    /** Real ids first: by rank, own ones, and age. Then filled ones, and then named ones. */
    private int compareHolders(Image one, Image other) {
        Comparator<Image> order = !idOf(one).isReal() || !idOf(other).isReal()
                ? Comparator.comparing((Image row) -> !idOf(row).isReal())
                        .thenComparing(row -> !(fill(idOf(row)) instanceof Cell fill
                                && fill.value().isReal()))
                        .thenComparing(row -> !Unknown.NAMED.is(idOf(row)))
                : Comparator.comparingLong(
                                (Image row) -> -(long) rel.rank(row.support().root()))
                        .thenComparing(row -> row.own() == null)
                        .thenComparing(row -> row.support().support().age());
        return order.thenComparing(row -> Values.text(idOf(row))).compare(one, other);
    }

    private Cell offer(Cell by) {
        return new Cell(
                by.value(),
                Cell.Kind.ENTERED,
                Cell.Verb.INSERT,
                by.author(),
                by.age(),
                by.causes(),
                Stamps.NONE,
                by.taint(),
                Route.of(plan.bindings.place(Binding.OFFER)),
                Tau.NONE,
                null);
    }

    /** The nameless placeholders of a cell are one, and stand for the value that beats them. An update moves its row away from an id. */
    private void unifyValues(Image row, int column) {
        Cell winner = row.winner(column);
        boolean isStated = winner.isInsert() && winner.kind() != Cell.Kind.DEFAULT;
        unify(
                row.cells().get(column).stream()
                        .filter(cell -> cell.kind() == Cell.Kind.PLACEHOLDER
                                ? Unknown.SHARED.is(cell.value()) || (isStated && Unknown.isNameless(cell.value()))
                                : cell == winner
                                        && (cell.value().isReal() || (isStated && Unknown.CODE.is(cell.value()))))
                        .toList(),
                column,
                strength(row.witnesses().stream()
                        .filter(one -> one.claim().cell(column) instanceof Cell said
                                && said.value().equals(winner.value()))
                        .toList()));
    }

    private static Tau strength(List<Image.Witness> supports) {
        return Doubt.strength(
                supports.size(),
                supports.stream().mapToInt(one -> one.claim().depth()).min().orElse(0));
    }

    /** Rows with the same UNIQUE values have the same key. That says nothing of the rows that their keys refer to. */
    private void unifyKeys(Image row, int rule) {
        Rel.Access unique = rel.sameRows.get(rule);
        List<Value> values = row.at(unique.columns());
        List<Image.Witness> same = values.contains(Value.NULL)
                ? List.of()
                : speaker.tables.find(unique, values).stream()
                        .filter(other -> other.at(unique.columns()).equals(values))
                        .flatMap(other -> other.witnesses().stream())
                        .toList();
        for (int column : rel.key) {
            int place = rel.keyPlace[column];
            if (same.size() > 1
                    && !rel.isReference[column]
                    && Arrays.stream(unique.columns()).noneMatch(other -> other == column)) {
                bindTo(
                        same.stream()
                                .map(one -> one.claim()
                                        .support()
                                        .with(one.part().key().get(place), Cell.Kind.ENTERED))
                                .min(Comparator.comparing(Cell::value, Binding.FIRMEST_FIRST))
                                .orElseThrow(),
                        speaker.key.get(place),
                        (rule + 1) * rel.width + column,
                        strength(same));
            }
        }
    }

    private void unify(List<Cell> same, int reason, Tau strength) {
        same.stream()
                .min(Comparator.comparing(Cell::value, Binding.FIRMEST_FIRST))
                .ifPresent(firmest -> same.forEach(cell -> bindTo(firmest, cell.value(), reason, strength)));
    }

    /** One that is filled, or whose row is edited, stays what it is. */
    private void bindTo(Cell firmer, Value placeholder, int reason, Tau strength) {
        if (Unknown.isNameless(placeholder)
                && !placeholder.equals(firmer.value())
                && fill(placeholder) == null
                && !isEdited(placeholder)) {
            Cell found = offer(firmer.with(speaker.tables.binding.local(firmer.value()), Cell.Kind.ENTERED))
                    .seeing(strength);
            speaker.bind(plan.self, placeholder, Binding.FOUND, found, speaker.source(-1 - ((long) reason << 32)));
        }
    }

    private boolean isEdited(Value parent) {
        return plan.owners.stream()
                .flatMap(owner -> world.state(owner, List.of(parent)).lives(owner).stream())
                .anyMatch(life -> !life.marks.isEmpty()
                        || Stream.concat(
                                        life.patches.stream(),
                                        life.statements.stream().map(Statement::claim))
                                .flatMap(claim -> Arrays.stream(claim.cells()))
                                .anyMatch(cell -> cell != null && cell.isCorrection()));
    }

    private void addParents(Image child, int column, Value placeholder) {
        for (Table.ForeignKey reference : rel.table.foreignKeys()) {
            Rel parent = plan.rel(reference.parent());
            if (!reference.columns().contains(column)
                    || !reference.parentColumns().equals(parent.table.key())) {
                continue;
            }
            List<Value> key = reference.columns().stream()
                    .map(c -> c == column ? placeholder : child.winner(c).value())
                    .toList();
            List<Cell> offers = speaker.tables.binding.offers(placeholder);
            boolean isElsewhere =
                    (!offers.isEmpty() && offers.getFirst().isInsert()) || (parent == rel && key.equals(speaker.key));
            if (!isElsewhere && !key.contains(Value.NULL) && !isStated(speaker.tables.row(parent, key))) {
                Cell exists = child.support().support();
                Claim claim = new Claim(
                        Binding.BIRTH,
                        exists.by(exists.route().plus(Route.place(parent.id, -1)), exists.taint()),
                        List.of(),
                        Tau.NONE,
                        child.support().depth() + 1,
                        0,
                        Tau.NONE,
                        new Cell[0]);
                speaker.give(new Given(
                        plan.self,
                        Plan.SCOUT,
                        key,
                        List.of(new Value.Int(parent.index), Value.NULL),
                        0,
                        speaker.source(-2 - parent.index),
                        claim));
            }
        }
    }

    private static boolean isStated(@Nullable Image parent) {
        return parent != null
                && parent.witnesses().stream()
                        .anyMatch(witness -> !witness.claim().birth().equals(Binding.BIRTH));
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
                            || unbound.goesOnElsewhere(rel, ghost)
                            || (row != null && row.life().births.any(ghost.births::has)))) {
                speaker.bind(
                        plan.self,
                        id,
                        Binding.LOST,
                        Cell.bare(Value.NULL, Tau.NONE, Route.EMPTY),
                        speaker.source(Binding.LOST));
            }
        }
    }
}
