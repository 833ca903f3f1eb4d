package org.crosswalk.core.meaning;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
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
    private final Names names;
    /** The rows before any two are merged by a binding. */
    private final Tables unbound;

    private final List<Value> formerIds = new ArrayList<>(0);

    Directory(Speaker speaker, Tables unbound) {
        this.speaker = speaker;
        plan = speaker.plan;
        world = speaker.tables.world;
        rel = speaker.rel;
        names = new Names(speaker.tables, rel);
        this.unbound = unbound;
    }

    void speak(@Nullable Image row) {
        Value spelled = speaker.key.getFirst();
        if (rel.naming != null && Unknown.canBeBound(spelled)) {
            State state = world.sibling(rel, speaker.key);
            Value id = Unknown.CODE.is(spelled) ? lookUpOrCreate(spelled, state) : spelled;
            // For a round after a choice, the row still shows under the code's former id.
            if (id.equals(unbound.binding.local(spelled))) {
                findHolder(id, state);
            }
        }
        if (rel.isBindings) {
            StrayFills.speak(speaker);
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

    /** A code keeps its id while it is claimed. So a corrected code keeps its row, and the old code then starts another. */
    private Value lookUpOrCreate(Value code, State state) {
        Cell latest = remembered(speaker.lastRound, Binding.ID);
        boolean isDecided = Binding.isChosenIn(latest, speaker.txn);
        Cell entries = isDecided ? latest : remembered(Binding.ID);
        Value id = entries == null ? Unknown.usual(code) : entries.value();
        State earlier = world.before(speaker.txn).sibling(rel, speaker.key);
        IdChoice choice = new IdChoice(speaker.tables, unbound, rel, code, speaker.txn);
        if (!isDecided && choice.isDue(state, earlier)) {
            Value chosen = choice.choose(id, state, earlier);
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

    /** Binds an id to the row that has its UNIQUE values. Without a row of its own it follows that row's renames. */
    private void findHolder(Value id, State state) {
        Image own = unbound.row(rel, List.of(id));
        List<Value> name = own != null
                ? names.nameOf(own)
                : state.name() != null ? names.claimedName(state) : names.lastName(unbound, id);
        if (name == null && remembered(Binding.FOUND) == null) {
            return;
        }
        List<List<Value>> keys =
                name == null || name.contains(Value.NULL) ? List.of() : speaker.tables.keys(rel.byName(), name);
        // Nearly every row is alone with its name, and has no fill.
        if (own != null
                && keys.size() == 1
                && keys.getFirst().equals(speaker.key)
                && idOf(own).equals(id)
                && unbound.binding.fills(id).isEmpty()) {
            return;
        }
        Image holder = keys.stream()
                .map(key -> unbound.row(rel, key))
                .filter(row -> row != null && names.nameOf(row).equals(name))
                .filter(row -> own == null || !onlyPass(own, row))
                .min(this::compareHolders)
                .orElse(null);
        if (holder == null && own == null && remembered(Binding.FOUND) instanceof Cell former) {
            holder = names.withBirth(former.saw())
                    .filter(piece -> piece.life().isMoved()
                            || unbound.binding.local(piece.key().getFirst()).equals(former.value()))
                    .map(piece -> unbound.row(rel, piece.key()))
                    .min(this::compareHolders)
                    .orElse(null);
        }
        if (own != null
                && holder != null
                && idOf(holder).equals(id)
                && (hasLeft(unbound.binding.fill(id), own) || isWithdrawn(unbound.binding.fill(id)))) {
            bind(id, Binding.FOUND, Cell.bare(id, Tau.NONE, Route.EMPTY), () -> false);
        }
        if (holder == null
                || idOf(holder).equals(id)
                || (own == null && state.name() == null && isSuccessor(holder, id))) {
            return;
        }
        Cell fill = unbound.binding.fill(id);
        // A neighbour may have found the same, and only because this peer has told it.
        if (fill == null
                || (fill.isInsert() && !fill.value().isReal() && fill.value().equals(idOf(holder)))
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

    /** Whether a neighbour has found a row to be one with an own row, which has got another name here since. It stands for itself until the neighbour hears. */
    private boolean hasLeft(@Nullable Cell offer, Image row) {
        return offer != null
                && offer.isInsert()
                && offer.value().isReal()
                && unbound.row(rel, List.of(offer.value())) instanceof Image other
                && other.own() != null
                && !Sameness.shareABirth(row, other)
                && !names.nameOf(other).equals(names.nameOf(row))
                && Arrays.stream(rel.byName().columns())
                        .filter(column -> !rel.isReference[column])
                        .mapToObj(other::winner)
                        .anyMatch(name ->
                                name.verb() == Cell.Verb.UPDATE && name.route().size() == 1);
    }

    /** Whether a neighbour offers the id of an own row that has been deleted here since. That too stands only until the neighbour hears. */
    private boolean isWithdrawn(@Nullable Cell offer) {
        return offer != null
                && offer.isInsert()
                && offer.value().isReal()
                && offer.author().origin() == plan.self
                && world.state(rel, List.of(offer.value())).lives(rel).stream()
                        .limit(1)
                        .anyMatch(latest -> latest.isDeleted && latest.isOnlyOwn());
    }

    /** Whether one row takes a name that the other has given up, and has only by copies on longer routes. */
    private boolean onlyPass(Image one, Image other) {
        return !one.life().birth.equals(other.life().birth) && (isLeaving(one) || isLeaving(other));
    }

    private boolean isLeaving(Image row) {
        return row.parts().stream()
                .filter(part -> part.life().isLive())
                .anyMatch(part -> (world.state(rel, part.key()).hasDeparted(part.life().birth)
                                || hasComeElsewhere(part))
                        && part.life().statements.stream()
                                .allMatch(support -> support.claim().birth().equals(part.life().birth)));
    }

    private boolean hasComeElsewhere(Image.Piece part) {
        return rel.hasOneRowForABirth
                && names.listedAs(part.life().identity())
                        .anyMatch(heir ->
                                heir.life().isMoved() && heir.life().since.isAfter(part.life().since));
    }

    /** Whether a row was another than this id's for as long as that lived, and has only taken over its name. */
    private boolean isSuccessor(Image holder, Value id) {
        List<Image.Piece> ghosts = unbound.ghosts(rel, List.of(id));
        if (!ghosts.isEmpty()
                && isForOtherParents(
                        Merge.of(rel, ghosts.getFirst().key(), ghosts.getFirst().life()), holder)) {
            return true;
        }
        return !ghosts.isEmpty()
                && !hasComeToTheName(ghosts.getFirst().life(), holder)
                && Sameness.hasTakenOver(
                        holder.life(),
                        !holder.winner(rel.byName().columns()[0]).isInsert(),
                        ghosts.getFirst().life())
                && !(remembered(Binding.FOUND) instanceof Cell former
                        && former.saw().equals(holder.life().birth));
    }

    /** A row that has left follows its parents no more, so its references may spell their numbers' next owners. */
    private boolean isForOtherParents(Image ghost, Image holder) {
        return Arrays.stream(rel.byName().columns())
                .anyMatch(column -> ghost.winner(column).namesItsParent()
                        && holder.winner(column).namesItsParent()
                        && !ghost.winner(column)
                                .parent()
                                .any(holder.winner(column).parent()::has));
    }

    /** A hidden row goes on getting new names. One that it gets after the holder makes the two one. */
    private boolean hasComeToTheName(Life ghost, Image holder) {
        return ghost.isHidden
                && ghost.since.isAfter(holder.winner(rel.byName().columns()[0]).age());
    }

    /** Whether an id has had no row before this transaction, while the holder had its name already. */
    private boolean isNewTo(Image holder, Value id) {
        Tables before = new Tables(plan, world.before(speaker.txn), true);
        return names.lastName(before, id) == null
                && before.row(rel, List.of(idOf(holder))) instanceof Image earlier
                && names.nameOf(earlier).equals(names.nameOf(holder));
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
