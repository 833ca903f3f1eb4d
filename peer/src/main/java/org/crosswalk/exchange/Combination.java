package org.crosswalk.exchange;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Premises that a step reads together, and what is left to send of their conclusion. Nobody records what was sent. It follows from
 * which premises and ends are fresh: a combination is sent once, when its last premise comes, and each end follows it.
 */
final class Combination {
    enum Due {
        NOTHING,
        /** It stays dead at birth, but an end that was sent may no longer say so. */
        KILLER,
        FRESH_ENDS,
        ALL_ENDS,
        EVERYTHING
    }

    private final Work work;
    private final long since;
    private long[] tokens = new long[32];
    private int size;
    private Premise[] premises = {};
    private int count;
    private Time born = Time.ALWAYS;
    private @Nullable End killer;

    Combination(Work work, long since) {
        this.work = work;
        this.since = since;
    }

    /**
     * Takes the first so many premises.
     *
     * @param isFreed whether another premise has stood in for one of them until now
     * @param about the row for which this relies on what it leaves out
     */
    Due weigh(Premise[] chosen, int length, boolean isFreed, RowId about) {
        premises = chosen;
        count = length;
        born = Time.ALWAYS;
        End now = null;
        End before = null;
        boolean isRevised = false;
        Time reprieve = Time.ALWAYS;
        boolean isFresh = isFreed;
        boolean hasFreshEnd = false;
        for (int i = 0; i < length; i++) {
            Premise premise = chosen[i];
            born = born.max(premise.born);
            isFresh |= premise.isFresh;
            hasFreshEnd |= premise.hasFreshEnd;
            isRevised |= premise.isRevised;
            reprieve = reprieve.max(premise.reprieve);
            now = End.earlier(now, premise.killer);
            before = End.earlier(before, premise.oldKiller);
        }
        if ((!isFresh && !hasFreshEnd) || born.stamp().clock() > work.horizon) {
            return Due.NOTHING;
        }
        if (chosen[0].isMerged) {
            return born.isBefore(reprieve) ? Due.ALL_ENDS : Due.NOTHING;
        }
        if (now == null) {
            return Due.EVERYTHING;
        }
        if (!isFresh && (before == null || born.isBefore(before.time))) {
            boolean isMasked =
                    before != null && !now.time.isBefore(before.time) && work.marks.areAmong(before.needs, work.needs);
            return isRevised ? Due.ALL_ENDS : isMasked ? Due.NOTHING : Due.FRESH_ENDS;
        }
        if (born.isBefore(now.time) || isAliveForSome(chosen, length, work)) {
            return Due.EVERYTHING;
        }
        // It is dead at birth, so not even its key may leave. It may have been sent before an earlier end came, though.
        work.rely(now.needs, about);
        if (before != null && !isFresh) {
            work.rely(before.needs, about);
        }
        boolean mayHaveBeenSent = isFreed && hasFreshEnd && (before == null || born.isBefore(before.time));
        killer = now;
        return hasFreshPremise()
                ? Due.NOTHING
                : mayHaveBeenSent ? Due.ALL_ENDS : born.isBefore(reprieve) ? Due.KILLER : Due.NOTHING;
    }

    Time born() {
        return born;
    }

    Stamp[] needs() {
        Stamp[] needs = work.needs;
        for (int i = 0; i < count; i++) {
            needs = premises[i].addNeeds(needs, work.marks);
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
        Derivation next = new Derivation(fact, Tokens.of(hash, fact.column()), born, Tokens.NONE, take(), needs());
        next.route = premises[0].derivation.route;
        next.lives = lives();
        return next;
    }

    void sendEnds(Due due, Delivery delivery, @Nullable RowId parent) {
        if (due == Due.KILLER) {
            send(requireNonNull(killer), delivery, parent);
        }
        for (int i = 0; i < count; i++) {
            List<End> ends = due == Due.KILLER ? premises[i].reprieves : premises[i].ends;
            for (int k = 0; k < ends.size(); k++) {
                if (due != Due.FRESH_ENDS || ends.get(k).addedAt > since) {
                    send(ends.get(k), delivery, parent);
                }
            }
        }
    }

    private void send(End end, Delivery delivery, @Nullable RowId parent) {
        delivery.add(end, work.with(end.needs), parent);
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

    /** Whether the first so many premises, which are dead at birth, have to be given for the readers who lack their ends. */
    static boolean isAliveForSome(Premise[] chosen, int count, Work work) {
        if (!work.isExhaustive) {
            return false;
        }
        Time born = Time.ALWAYS;
        Stamp[] needs = Marks.NO_NEEDS;
        for (int i = 0; i < count; i++) {
            born = born.max(chosen[i].born);
            needs = chosen[i].addNeeds(needs, work.marks);
        }
        for (int i = 0; i < count; i++) {
            for (End end : chosen[i].ends) {
                if (!born.isBefore(end.time)
                        && chosen[i].ends.stream().noneMatch(other -> other.revises(end))
                        && work.mayLeaveOut(needs, end)) {
                    return false;
                }
            }
        }
        return true;
    }

    boolean hasFreshPremise() {
        for (int i = 0; i < count; i++) {
            if (premises[i].isFresh) {
                return true;
            }
        }
        return false;
    }
}
