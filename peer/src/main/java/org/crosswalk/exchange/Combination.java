package org.crosswalk.exchange;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Premises that a step reads together, and what is due of their conclusion: its derivation, or only some ends. */
final class Combination {
    private final Work work;
    private long[] tokens = new long[32];
    private int size;
    private Premise[] premises = {};
    private int count;
    private Lead[] leads = {};
    private @Nullable List<End> ends;

    /** Whether it is tried only in case something rests on its conclusion. */
    boolean isTentative;

    /** For ends: when the youngest member of the leads was born. */
    private Stamp lastBirth = Stamp.FIRST;

    Combination(Work work) {
        this.work = work;
    }

    /** The first so many premises, whose conclusion is due with all their ends. */
    Combination ofDerivation(Premise[] chosen, int length) {
        premises = chosen;
        count = length;
        ends = null;
        return this;
    }

    /** The same, where each premise stands for its lead, and these ends are due to whatever was made of those. */
    Combination ofEnds(Premise[] firsts, Lead[] theirLeads, int length, List<End> due) {
        premises = firsts;
        leads = theirLeads;
        count = length;
        ends = due;
        lastBirth = Stamp.FIRST;
        for (int i = 0; i < count; i++) {
            for (int k = 0; k < leads[i].members.size(); k++) {
                lastBirth = lastBirth.max(leads[i].members.get(k).born.stamp());
            }
        }
        return this;
    }

    boolean isDue(Derivation conclusion) {
        return !isTentative || work.supports.has(conclusion.token);
    }

    boolean derives() {
        return ends == null;
    }

    /** Those that are due, unless it {@link #derives}. */
    List<End> ends() {
        return ends == null ? List.of() : ends;
    }

    /** Whether all is stable that has brought the premises, and so is the transaction in which this ends one. */
    boolean hasSettled(End end) {
        for (int i = 0; i < count; i++) {
            if (!work.marks.areStable(premises[i].derivation.needs)) {
                return false;
            }
        }
        return work.marks.isStable(end.time.stamp());
    }

    /** The array may be longer than {@link #count}. */
    Premise[] premises() {
        return premises;
    }

    int count() {
        return count;
    }

    /** Whether each premise is spelt as all that it stands for. */
    boolean isSpeltOneWay() {
        for (int i = 0; ends != null && i < count; i++) {
            for (Premise member : leads[i].members) {
                if (!member.spelt().equals(premises[i].spelt())
                        || !member.fact().value().equals(premises[i].fact().value())) {
                    return false;
                }
            }
        }
        return true;
    }

    Time born() {
        Time born = Time.ALWAYS;
        for (int i = 0; i < count; i++) {
            born = born.max(premises[i].born);
        }
        return born;
    }

    Stamp[] needs() {
        Stamp[] needs = work.needs;
        for (int i = 0; i < count; i++) {
            needs = Marks.joined(needs, premises[i].needs(work.marks));
        }
        return needs;
    }

    List<Stamp> lives() {
        List<Stamp> lives = List.of();
        for (int i = 0; i < count; i++) {
            lives = Lives.latest(lives, premises[i].derivation.lives);
        }
        return lives;
    }

    /** Whether some reader may have it, though another may have an end that kills it at birth. */
    boolean isAliveForSome() {
        Time born = born();
        for (int i = 0; i < count; i++) {
            if (premises[i].ends.hasInForce(end -> !born.isBefore(end.time) && work.mayLeaveOut(needs(), end))) {
                return false;
            }
        }
        return true;
    }

    /** The conclusion of a step that has no rule, whose first premise gives the route. */
    Derivation conclude(Fact fact, long step) {
        long hash = step;
        size = 0;
        add(premises[0].derivation.root());
        for (int i = 0; i < count; i++) {
            hash = Tokens.mix(
                    Tokens.mix(hash, premises[i].hash()), premises[i].fact().column());
            add(premises[i], Tokens.NONE);
        }
        Derivation next = new Derivation(fact, Tokens.of(hash, fact.column()), born(), Tokens.NONE, take(), needs());
        next.route = premises[0].derivation.route;
        next.lives = lives();
        return next;
    }

    void sendEnds(Delivery delivery, @Nullable RowId parent) {
        for (int i = 0; ends != null && i < ends.size(); i++) {
            End end = ends.get(i);
            delivery.add(end, work.with(end.needs), end.time.stamp().max(lastBirth), parent);
        }
        for (int i = 0; ends == null && i < count; i++) {
            for (End end : premises[i].ends) {
                if (!premises[i].ends.supersede(end, work)) {
                    delivery.add(end, work.with(end.needs), end.time.stamp(), parent);
                }
            }
        }
    }

    /** Adds a token to the witness that is being put together. */
    void add(long token) {
        tokens = size < tokens.length ? tokens : Arrays.copyOf(tokens, 2 * size);
        tokens[size++] = token;
    }

    /** Adds all that a premise rests on, but for the tokens that are known. */
    void add(Premise premise, long[] known) {
        Derivation derivation = premise.derivation;
        add(derivation.own, known);
        add(derivation.token);
        add(derivation.shared, known);
        Pass pass = premise.pass;
        if (pass != null) {
            add(pass.token);
        }
    }

    /** The witness, after which another can be put together. */
    long[] take() {
        long[] witness = Tokens.distinct(tokens, size);
        size = 0;
        return witness;
    }

    private void add(long[] more, long[] known) {
        for (long token : more) {
            if (Tokens.indexOf(known, token) < 0) {
                add(token);
            }
        }
    }
}
