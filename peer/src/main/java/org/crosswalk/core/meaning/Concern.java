package org.crosswalk.core.meaning;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.core.program.Atlas;
import org.crosswalk.core.program.Fate;
import org.crosswalk.core.program.Rule;
import org.crosswalk.core.program.Target;
import org.crosswalk.core.program.Version;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Tau;

/** What some editions change in one peer's program. It is found by comparing two programs, so no kind of change has code of its own. */
public final class Concern {
    private final Plan before;
    private final Plan after;
    private final boolean rereads;
    private final BitSet tables = new BitSet();
    private Tau from = Tau.NEVER;

    public Concern(Plan before, Plan after) {
        this.before = before;
        this.after = after;
        rereads = !trustOfAll(before).equals(trustOfAll(after))
                || anyKind((old, now) -> !old.reading(old.width).equals(now.reading(old.width)));
        if (rereads
                || before.atlas.lastRound != after.atlas.lastRound
                || before.atlas.recurses() != after.atlas.recurses()
                || anyKind((old, now) -> !old.speaking().equals(now.speaking()))) {
            tables.set(0, after.rels.size());
            from = Tau.NONE;
        } else {
            compareRules();
        }
    }

    /** Whether the same events may now make other rows, as after a change of trust. */
    public boolean rereads() {
        return rereads;
    }

    /** Whether other transactions may have to be held. */
    public boolean rechecks() {
        return rereads
                || anyKind((old, now) -> !old.table.checks().equals(now.table.checks())
                        || !old.table.uniques().equals(now.table.uniques()))
                || !strictOrder(before).equals(strictOrder(after));
    }

    /** Whether a table has gained a column. */
    public boolean widens() {
        return anyKind((old, now) -> now.width > old.width);
    }

    /** The kinds of item whose speakers may have something else to say. */
    public List<Rel> speakers() {
        return tables.stream().mapToObj(after.rels::get).toList();
    }

    /** The earliest tau at which they may. */
    public Tau from() {
        return from;
    }

    /** By peer: the numbers of the mappings that have selected something for it which they no longer do, not even in the past. */
    public Map<Integer, BitSet> withdrawn() {
        Map<Integer, BitSet> withdrawn = new HashMap<>();
        dropped()
                .filter(old -> old.peer() != after.self)
                .forEach(old -> withdrawn
                        .computeIfAbsent(old.peer(), _ -> new BitSet())
                        .set(old.version().number()));
        return withdrawn;
    }

    /** Whether speakers may now say otherwise what they said under the earlier editions, for whatever reason. */
    public boolean rewritesThePast() {
        return from.isAtMost(before.network.since());
    }

    /** The first of the editions that has this peer send by a new text, or never. */
    public Tau firstAddition() {
        return after.wiring.all.stream()
                .filter(now -> now.peer() != after.self)
                .map(now -> now.version().from())
                .filter(before.network.since()::isBefore)
                .reduce(Tau.NEVER, Tau::min);
    }

    /** The same, or one that has it stop and keep the rows. Neither may reach back before the moment when this peer takes it. */
    public Tau firstStartOrStop() {
        return after.wiring.all.stream()
                .filter(now -> now.version().fate() == Fate.KEPT)
                .map(now -> now.version().until())
                .filter(before.network.since()::isBefore)
                .reduce(firstAddition(), Tau::min);
    }

    private Stream<Wiring.Wired> dropped() {
        return before.wiring.all.stream()
                .filter(old -> after.wiring.all.stream().noneMatch(now -> isSame(old.version(), now.version())));
    }

    private static boolean isSame(Version one, Version other) {
        return one.number() == other.number()
                && one.from().equals(other.from())
                && one.mapping().text().equals(other.mapping().text());
    }

    private boolean anyKind(BiPredicate<Rel, Rel> differ) {
        return before.rels.stream().anyMatch(old -> differ.test(old, after.rels.get(old.index)));
    }

    private static Object trustOfAll(Plan plan) {
        return plan.atlas.trusts.asSeenFrom(plan.peers.get(plan.self));
    }

    private static Object strictOrder(Plan plan) {
        return plan.atlas.trusts.strict(plan.peers.get(plan.self));
    }

    private void compareRules() {
        Map<Object, Rule> unmatched = new HashMap<>();
        before.wiring.all.forEach(old -> unmatched.put(facts(old.rule(), before.atlas), old.rule()));
        for (Wiring.Wired each : after.wiring.all) {
            Rule now = each.rule();
            Rule old = unmatched.remove(facts(now, after.atlas));
            if (old == null || now.targets.stream().anyMatch(head -> after.atlas.leadsElsewhere(head, before.atlas))) {
                note(now, now.version.from());
            } else if (!old.version.until().equals(now.version.until())) {
                note(now, now.version.until());
            }
        }
        unmatched.values().forEach(old -> note(old, old.version.from()));
    }

    private void note(Rule rule, Tau since) {
        rule.body.forEach(atom -> tables.set(after.rel(atom.table().name()).index));
        from = Tau.min(from, since);
    }

    /** A rule, but for its end, with all that it asks of the network. */
    private static Object facts(Rule rule, Atlas atlas) {
        List<Object> facts = new ArrayList<>(List.of(
                rule.number,
                rule.added,
                rule.changed,
                rule.mapping.text(),
                rule.driver,
                Arrays.stream(rule.tables).mapToObj(atlas::isKeyDropped).toList(),
                atlas.isCyclic(rule),
                atlas.recursion.inventions().mayNotEnd(rule)));
        rule.targets.forEach(target -> facts.add(facts(target, atlas)));
        return facts;
    }

    private static Object facts(Target target, Atlas atlas) {
        Rule rule = target.rule;
        Table table = target.atom.table();
        return Arrays.asList(
                target.wholes,
                target.covers.stream()
                        .map(cover -> List.of(
                                cover.rule().changed, cover.rule().version.until(), cover.unread()))
                        .toList(),
                target.distrusted,
                target.isCounted,
                target.circularGuards,
                table.key().stream().map(table.columns()::get).toList(),
                target.atom.terms().stream()
                        .map(term -> table.columns().get(term.column()).type())
                        .toList(),
                table.uniques(),
                table.foreignKeys(),
                IntStream.range(0, table.columns().size())
                        .filter(c -> atlas.mayBeUnknown(target.table, c))
                        .boxed()
                        .toList(),
                target.atom.terms().stream()
                        .map(term -> rule.isInvented(term.value())
                                && atlas.isCopiedWithinItsPeer(target.table, term.column()))
                        .toList(),
                atlas.recursion.deduces(target.id),
                atlas.recursion.paces(target.id),
                atlas.recursion.isAround(target.table),
                atlas.supports(target.table, rule.tables[target.anchor]),
                atlas.naming(target.table),
                Arrays.stream(target.spots)
                        .map(spot -> spot != null && atlas.carries(rule.place(spot), target.table))
                        .toList());
    }
}
