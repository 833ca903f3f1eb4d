package org.crosswalk.exchange;

import static org.crosswalk.plan.Relation.EXISTS;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.crosswalk.plan.Rule;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/** Fires a rule on the matches of its body: for each head cell, on every choice of passes that the round has stirred. */
final class Firing implements Matcher.Sink {
    /** In place of an atom: fire on every choice of passes, as if all were new. */
    static final int AFRESH = -1;

    /** Gives the delivery for an entry, from where that entry belongs and from the slots of the match. */
    interface Post extends BiFunction<RowId, Value[], Delivery> {}

    private final Rule rule;
    private final Matcher matcher;
    private final Conclusions conclusions;
    private final Derivation derivation;
    private final int trigger;
    private final Post post;
    private Conclusions.@Nullable Key key;
    /** The last read at which a choice for the current cell can take a stirred pass. */
    private int lastChance;

    /** {@code trigger} is the atom whose row has changed. Choices that an earlier atom has stirred are left to that one. */
    Firing(Rule rule, Matcher matcher, Conclusions conclusions, Derivation derivation, int trigger, Post post) {
        this.rule = rule;
        this.matcher = matcher;
        this.conclusions = conclusions;
        this.derivation = derivation;
        this.trigger = trigger;
        this.post = post;
    }

    @Override
    public void match(Row[] rows, Value[] slots) {
        key = null;
        if (conclusions.isWanted(rule, slots)) {
            for (Rule.Cell cell : rule.cells()) {
                lastChance = trigger == AFRESH ? 0 : lastStirred(cell, trigger, rows[trigger]);
                if (lastChance >= 0) {
                    choose(cell, 0, rows, slots, trigger == AFRESH);
                }
            }
        }
    }

    /** Whether the round has stirred a pass of this row in a column that the cell reads from this atom. */
    static boolean isStirred(Rule.Cell cell, int atom, Row row) {
        return lastStirred(cell, atom, row) >= 0;
    }

    /** The position of the last such read, or -1. */
    private static int lastStirred(Rule.Cell cell, int atom, Row row) {
        for (int i = cell.reads().size() - 1; i >= 0; i--) {
            Rule.Read read = cell.reads().get(i);
            for (int p = 0; read.atom() == atom && p < row.passes.size(); p++) {
                if (row.passes.get(p).isStirred && row.passes.get(p).entry().column() == read.column()) {
                    return i;
                }
            }
        }
        return -1;
    }

    private void choose(Rule.Cell cell, int next, Row[] rows, Value[] slots, boolean isTriggered) {
        if (next == cell.reads().size()) {
            if (isTriggered) {
                conclude(cell, slots);
            }
            return;
        }
        Rule.Read read = cell.reads().get(next);
        if (next > 0
                && read.column() == EXISTS
                && read.atom() == cell.carrier().atom()
                && carrier().patch()) {
            choose(cell, next + 1, rows, slots, isTriggered);
            return;
        }
        Row row = rows[read.atom()];
        int role = next == 0 ? Pass.CARRIES : isVouchedFor(read, row) ? Pass.ANCHORS : Pass.JOINS;
        for (Pass pass : derivation.passes(row, read.column(), role)) {
            if (pass.entry().column() != read.column()
                    || (pass.isStirred ? read.atom() < trigger : !isTriggered && next >= lastChance)
                    || !(next == 0 ? mayCarry(cell, pass) : mayJoin(pass, role))) {
                continue;
            }
            Value[] bound = read.slot() < 0 || rule.structural().get(read.slot()) ? slots : slots.clone();
            boolean isFailed = pass.entry().kind() == Entry.Kind.FAILED;
            boolean meets = read.slot() < 0
                    ? next == 0 || !isFailed
                    : !(isFailed && rule.structural().get(read.slot()))
                            && matcher.bind(bound, read.slot(), pass.entry().value());
            if (meets && derivation.push(row, pass, role, read.isImplied())) {
                choose(cell, next + 1, rows, bound, isTriggered || (pass.isStirred && read.atom() == trigger));
                derivation.pop();
            }
        }
    }

    /** Whether the carrier came together with the row that is read. */
    private boolean isVouchedFor(Rule.Read read, Row row) {
        return (read.asParent() & derivation.passes().getFirst().advert.parents) != 0
                && conclusions.kinship().identifying(row.id.owner()).contains(read.column());
    }

    private boolean mayCarry(Rule.Cell cell, Pass pass) {
        boolean isDelete = pass.entry().isMarker() && pass.entry().column() == EXISTS;
        return pass.has(Pass.CARRIES) && (!isDelete || (rule.erases() && cell.column() == EXISTS));
    }

    /** A delete finds its way by the rows that it was joined with, even if those were deleted with it. */
    private boolean mayJoin(Pass pass, int role) {
        return pass.has(role)
                || (pass.entry().isMarker()
                        && pass.entry().column() == EXISTS
                        && carrier().isMarker());
    }

    private Entry carrier() {
        return derivation.passes().getFirst().entry();
    }

    private void conclude(Rule.Cell cell, Value[] slots) {
        Derivation.Effect effect = derivation.effect(trigger == AFRESH);
        if (effect == null) {
            return;
        }
        Conclusions.Key head = key == null ? conclusions.key(rule, slots) : key;
        key = head;
        Entry entry = conclusions.entry(rule, cell, head, derivation.passes(), slots);
        if (entry != null) {
            List<Integer> route = new ArrayList<>(derivation.passes().getFirst().advert.route);
            if (rule.target() != null) {
                route.add(rule.mapping());
            }
            derivation.deliver(effect, entry, route, post.apply(Mail.address(head.row(), entry), slots));
        }
    }
}
