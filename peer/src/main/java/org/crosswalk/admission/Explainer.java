package org.crosswalk.admission;

import static org.crosswalk.plan.Relation.EXISTS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.crosswalk.exchange.Derivation;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.Fact;
import org.crosswalk.exchange.Row;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.network.Table;
import org.crosswalk.protocol.Explanation;
import org.crosswalk.protocol.Hold;
import org.crosswalk.protocol.Loss;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Says what has become of each value that reached a row, and why.
 *
 * @param witness of something that was made from this row; the values that it rests on are marked
 * @param orphaning see {@link Orphans#cause}
 */
record Explainer(View view, Exchange.Parts parts, Holds holds, Set<Long> witness, Orphans.@Nullable Cause orphaning) {
    Explanation explain() {
        Table table = view.relation.table();
        List<Explanation.Cell> cells = new ArrayList<>();
        for (int column = 0; column < table.columns().size(); column++) {
            if (view.relation.keyPosition(column) < 0) {
                cells.add(new Explanation.Cell(table.columns().get(column).name(), sources(column)));
            }
        }
        return new Explanation(
                table, view.id.key(), table.widen(parts.rows().get(view.id).shown()), sources(EXISTS), cells);
    }

    /** The corrections of a transaction that have left a row which still shows, with nothing later in their place. */
    Stream<Loss> takenBack(Stamp transaction) {
        Table table = view.relation.table();
        List<Spell> patches = view.spells.stream()
                .filter(spell -> spell.fact().source().equals(transaction)
                        && spell.fact().is(Fact.PATCH)
                        && spell.fact().statesValue())
                .toList();
        return patches.stream()
                .filter(patch -> view.values() != null
                        && isSucceededByNothing(patch)
                        && patches.stream().allMatch(copy -> copy.column() != patch.column() || hasLeft(copy)))
                .map(patch -> {
                    String by = name(Objects.requireNonNull(patch.end()).stamp());
                    Explanation.Fate fate = new Explanation.Fate(
                            Explanation.State.REMOVED, by, by + " has taken it back, or ended what let it through");
                    return new Loss(
                            table,
                            view.id.key(),
                            table.columns().get(patch.column()).name(),
                            source(patch.history().row, patch.derivation(), patch.value(), fate),
                            null,
                            false);
                });
    }

    private boolean isSucceededByNothing(Spell patch) {
        Spell shown = view.shown(patch.column());
        return !view.isStale(patch)
                && (shown == null
                        || shown.isStopgap()
                        || (shown.fact().source().isBefore(patch.fact().source())
                                && !shown.value().equals(patch.value())));
    }

    /** Whether it has ended, and not by an edit here. */
    private boolean hasLeft(Spell spell) {
        return spell.end() != null && !spell.end().isDirect() && !view.isOn(spell);
    }

    private List<Explanation.Source> sources(int column) {
        Map<List<Object>, Explanation.Source> sources = new LinkedHashMap<>();
        List<Spell> spells = view.spells.stream()
                .filter(spell -> spell.column() == column)
                .sorted((a, b) -> parts.policy().compare(view.id, a, b))
                .toList();
        for (Spell spell : spells) {
            Explanation.Fate fate = fate(spell);
            if (fate != null) {
                sources.merge(
                        identity(spell.fact()),
                        source(spell.history().row, spell.derivation(), spell.value(), fate),
                        (first, later) -> first.fate().state() == Explanation.State.SHOWN ? first : later);
            }
        }
        for (History history : view.sources) {
            for (Derivation next : history.row.derivations()) {
                if (next.fact().column() != column
                        || !next.isAtHome()
                        || next.fact().is(Fact.ERASURE)) {
                    continue;
                }
                List<Stamp> cutters = history.row.cutters(next.fact(), false);
                Explanation.Fate fate = !next.isVisible()
                        ? held(next.needs().stream())
                        : cutters.isEmpty() || next.isLogged() || !stillArrives(history.row, next)
                                ? null
                                : overridden(next.fact(), cutters.getFirst());
                if (fate != null) {
                    sources.putIfAbsent(
                            identity(next.fact()),
                            source(history.row, next, next.fact().value(), fate));
                }
            }
        }
        return sources.values().stream()
                .filter(source ->
                        !(source.value() instanceof Value.Null) || source.fate().state() == Explanation.State.LOST)
                .toList();
    }

    /** The copies of one value are told once. */
    private static List<Object> identity(Fact fact) {
        return List.of(fact.source(), fact.value(), fact.flags() & (Fact.DEFAULT | Fact.FAILED));
    }

    /** Null for a spell that is simply over. */
    private Explanation.@Nullable Fate fate(Spell spell) {
        Spell shown = shown(spell.column());
        if (orphaning != null && Orphans.isLeftBehind(spell, view)) {
            return orphaned(orphaning.renamer());
        }
        if (view.isOn(spell) && view.isStale(spell)) {
            return null;
        }
        if (shown != null && view.isOn(spell)) {
            if (shown.equals(spell)) {
                return new Explanation.Fate(
                        view.values() == null ? Explanation.State.HIDDEN : Explanation.State.SHOWN, null, null);
            }
            if (shown.fact().outranks(spell.fact(), true) || isEcho(spell, shown)) {
                return null;
            }
            if (hasReplaced(shown, spell)) {
                return overridden(spell.fact(), shown.fact().source());
            }
            return shown.value().equals(spell.value())
                    ? new Explanation.Fate(Explanation.State.AGREES, null, null)
                    : new Explanation.Fate(
                            spell.isStopgap() && !isEmptiedPatch(spell)
                                    ? Explanation.State.FILLED
                                    : Explanation.State.LOST,
                            name(shown.fact().source()),
                            whyBetter(shown, spell));
        }
        Unit end = spell.end();
        if (end == null) {
            return held(Stream.of(spell.start().stamp(), spell.fact().source()));
        }
        boolean isRow = spell.column() == EXISTS;
        Row row = spell.history().row;
        List<Stamp> cutters = row.cutters(spell.fact(), false);
        if (!cutters.isEmpty() && !spell.isEnteredHere() && (!isRow || stillArrives(row, spell.derivation()))) {
            return overridden(spell.fact(), cutters.getFirst());
        }
        String by = name(end.stamp());
        String how = end.isDirect() ? " deleted it" : " deleted or changed what it was made from";
        return isRow && view.values() == null ? new Explanation.Fate(Explanation.State.REMOVED, by, by + how) : null;
    }

    /** An echo may have a later source than the value that it came from, but it is that value which shows. */
    private @Nullable Spell shown(int column) {
        Spell winner = view.shown(column);
        return view.spells.stream()
                .filter(own -> winner != null && own.column() == column && view.isOn(own) && isEcho(winner, own))
                .findFirst()
                .orElse(winner);
    }

    /** What comes back of this peer's own rows says nothing new, and its way leads through rows that have no part in this one. */
    private boolean isEcho(Spell spell, Spell shown) {
        List<Integer> route = spell.derivation().route();
        return shown.isEnteredHere()
                && parts.policy().isOwn(spell.fact().source())
                && !route.isEmpty()
                && !parts.catalogue().mapping(route.getLast()).source().equals(view.relation.peer())
                && (spell.value().equals(shown.value()) || (spell.isStopgap() && !shown.isStopgap()))
                && !isEmptiedPatch(spell);
    }

    /** Somebody has entered a correction, and a mapping has made a NULL of it. */
    private static boolean isEmptiedPatch(Spell spell) {
        return spell.value() instanceof Value.Null
                && spell.fact().is(Fact.PATCH)
                && !spell.fact().is(Fact.STOPGAP);
    }

    private Explanation.Fate orphaned(@Nullable Stamp renamer) {
        return renamer == null
                ? new Explanation.Fate(
                        Explanation.State.ORPHANED,
                        null,
                        "the mappings no longer give the row that it was made in; make the edit again where it belongs, and undo this one")
                : new Explanation.Fate(
                        Explanation.State.ORPHANED,
                        name(renamer),
                        name(renamer)
                                + " has renamed, replaced or deleted the row that it was made in; make the edit again where it belongs, and undo this one");
    }

    /** Whether it is an own patch whose author saw a value, and has left that in the cell. */
    private boolean hasReplaced(Spell shown, Spell seen) {
        Fact patch = shown.fact();
        return shown.isEnteredHere()
                && patch.is(Fact.PATCH)
                && !patch.reference().isBefore(seen.fact().source())
                && parts.policy().leavesAsLoser(seen.fact(), patch.row());
    }

    private Explanation.Fate overridden(Fact fact, Stamp cutter) {
        String editor = name(cutter);
        boolean isStopgap = !fact.value().isReal() || fact.is(Fact.DEFAULT);
        return new Explanation.Fate(
                isStopgap ? Explanation.State.FILLED : Explanation.State.OVERRIDDEN,
                editor,
                editor + (fact.column() == EXISTS ? " deleted it" : " replaced it"));
    }

    /** Whether nothing but this peer's own cut ends it. */
    private static boolean stillArrives(Row row, Derivation derivation) {
        return row.ends().stream()
                .noneMatch(end -> row.isEndedBy(derivation, end) && end.token() != derivation.token());
    }

    /** The fate of what does not show until all these transactions do. */
    private Explanation.Fate held(Stream<Stamp> needed) {
        Hold hold = needed.map(holds::find).filter(Objects::nonNull).findFirst().orElse(null);
        return hold == null
                ? new Explanation.Fate(Explanation.State.ARRIVING, null, null)
                : new Explanation.Fate(Explanation.State.HELD, hold.transaction(), hold.message());
    }

    /** The first step of {@link Policy}'s order that tells the two apart. */
    private String whyBetter(Spell winner, Spell loser) {
        if (loser.value() instanceof Value.Null) {
            return "the mappings have made a NULL of it, and any value beats a NULL";
        }
        if (loser.fact().value() instanceof Value.Placeholder) {
            return winner.value().isReal() ? "a real value beats a placeholder" : "one placeholder stands for both";
        }
        if (loser.fact().is(Fact.DEFAULT) && !winner.fact().is(Fact.DEFAULT)) {
            return "an entered value beats a default";
        }
        Stamp won = winner.fact().source();
        Stamp lost = loser.fact().source();
        int higher = parts.policy().rank(view.id.owner(), won);
        int lower = parts.policy().rank(view.id.owner(), lost);
        return higher == lower
                ? name(won) + " is later, and the ranks are equal"
                : "%s ranks %s (%d) above %s (%d)"
                        .formatted(view.relation.peer(), origin(won), higher, origin(lost), lower);
    }

    private Explanation.Source source(Row row, Derivation derivation, Value value, Explanation.Fate fate) {
        Stamp source = derivation.fact().source();
        boolean isUsed = !witness.isEmpty()
                && (witness.contains(derivation.root())
                        || row.derivations().stream()
                                .anyMatch(any ->
                                        any.fact().saysSame(derivation.fact()) && witness.contains(any.token())));
        return new Explanation.Source(
                value,
                origin(source),
                name(source),
                source.toString(),
                java.time.Instant.EPOCH
                        .plus(source.clock(), java.time.temporal.ChronoUnit.MICROS)
                        .truncatedTo(java.time.temporal.ChronoUnit.SECONDS),
                derivation.route().stream()
                        .map(id -> parts.catalogue().mapping(id).name())
                        .toList(),
                derivation.route().isEmpty()
                        ? List.of()
                        : Arrays.stream(derivation.witness()).boxed().toList(),
                fate,
                isUsed,
                derivation.fact().is(Fact.TIED | Fact.REPLACING));
    }

    private String origin(Stamp stamp) {
        return parts.catalogue().peer(stamp.origin());
    }

    private String name(Stamp stamp) {
        return stamp.name(parts.catalogue());
    }
}
