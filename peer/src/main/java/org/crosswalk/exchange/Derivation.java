package org.crosswalk.exchange;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The passes that a conclusion rests on, as a stack for a search to push and pop, and what must be sent about them. */
final class Derivation {
    /** {@code born} is null if the advert was sent before, and only news is due. */
    record Effect(@Nullable Time born, Gate gate, List<News> news) {}

    /** A row that is thawed gets more passes. */
    private record Reading(Row row, int passes, int column, int role) {}

    /**
     * What holds for the passes up to one height of the stack.
     *
     * @param end when they end for a peer at which their gate, and nothing more, is open; if none is new, as far as it has been told
     * @param isImplied see {@link org.crosswalk.plan.Rule.Read}
     */
    private record Level(
            Row row, int role, boolean isImplied, Time born, Time end, Gate gate, boolean isNew, boolean isStirred) {}

    static final int ANY_COLUMN = Integer.MIN_VALUE;

    private static final int LONG_HISTORY = 24;

    private final Seals seals;
    private final Gate carrier;
    private final Time since;
    private final boolean isShared;
    private final List<Pass> passes = new ArrayList<>();
    private final List<Level> levels = new ArrayList<>();
    private final Map<Reading, List<Pass>> concerned = new HashMap<>(0);

    /** Nothing has changed before the time {@code since}. */
    Derivation(Seals seals, Gate carrier, Time since) {
        this(seals, carrier, since, false);
    }

    private Derivation(Seals seals, Gate carrier, Time since, boolean isShared) {
        this.isShared = isShared;
        this.seals = seals;
        this.carrier = carrier;
        this.since = since;
    }

    /** The same round, for the rows that exports send. */
    Derivation shared() {
        return new Derivation(seals, carrier, since, true);
    }

    /** Nothing has changed before this transaction. */
    Stamp since() {
        return since.stamp();
    }

    /** False for a pass that had ended before anything changed. */
    boolean concerns(Row row, Pass pass) {
        return !isOver(pass.born, knownEnd(row, pass));
    }

    /** The passes of a row that a search need try. A long history has many more, and would be tried again at every level. */
    List<Pass> passes(Row row, int column, int role) {
        if (row.passes.size() < LONG_HISTORY) {
            return row.passes;
        }
        return concerned.computeIfAbsent(
                new Reading(row, row.passes.size(), column, role),
                _ -> row.passes.stream()
                        .filter(pass -> (column == ANY_COLUMN || pass.entry().column() == column)
                                && (pass.has(role) || pass.entry().isMarker())
                                && concerns(row, pass))
                        .toList());
    }

    /** Adds a pass and returns true, unless it can never have been alive together with the others since the change. */
    boolean push(Row row, Pass pass, int role) {
        return push(row, pass, role, false);
    }

    boolean push(Row row, Pass pass, int role, boolean isImplied) {
        Level top = levels.isEmpty()
                ? new Level(row, role, isImplied, Time.FIRST, Time.NEVER, carrier, false, false)
                : levels.getLast();
        Time born = top.born().max(pass.born);
        if (!born.isBefore(top.end()) || isOver(born, top.end().min(knownEnd(row, pass)))) {
            return false;
        }
        Gate gate = top.gate().and(pass.gate, seals);
        boolean isNew = top.isNew() || pass.isNew;
        // Passes of different worlds often end each other.
        Time end = isNew == top.isNew() && gate.needs().equals(top.gate().needs()) ? top.end() : end(gate, isNew);
        end = end.min(end(row, pass, gate, isNew));
        if (isOver(born, end)) {
            return false;
        }
        passes.add(pass);
        levels.add(new Level(row, role, isImplied, born, end, gate, isNew, top.isStirred() || pass.isStirred));
        if (isNew && isNeedless(gate)) {
            pop();
            return false;
        }
        return true;
    }

    /** Whether the round has changed any pass on the stack. */
    boolean isStirred() {
        return levels.getLast().isStirred();
    }

    void pop() {
        levels.removeLast();
        passes.removeLast();
    }

    private boolean isOver(Time born, Time end) {
        return !born.isBefore(end) || end.isBefore(since);
    }

    /** When the pass ends for every peer that gets what is now derived from it, as far as they have been told. */
    private Time knownEnd(Row row, Pass pass) {
        if (row.ends(pass).length == 0) {
            return Time.NEVER;
        }
        if (pass.endKnownTo != this) {
            pass.knownEnd = end(row, pass, carrier.and(pass.gate, seals), pass.isNew);
            pass.endKnownTo = this;
        }
        return pass.knownEnd;
    }

    List<Pass> passes() {
        return passes;
    }

    /** What the current round has changed about this derivation, or all about it if {@code afresh}; null if nothing. */
    @Nullable
    Effect effect(boolean afresh) {
        Level top = levels.getLast();
        if (!afresh && !top.isStirred()) {
            return null;
        }
        boolean isNew = afresh || top.isNew();
        Time born = top.born();
        Gate gate = top.gate();
        if (afresh && (!born.isBefore(end(gate, true)) || isNeedless(gate))) {
            return null;
        }
        List<News> news = news(born, gate, isNew);
        gate = credited(gate, born, Lists.transform(passes, pass -> pass.gate));
        if (isShared) {
            gate = gate.shared();
            news = news.stream().map(item -> item.behind(item.gate().shared())).toList();
        }
        return isNew ? new Effect(born, gate, news) : news.isEmpty() ? null : new Effect(null, gate, news);
    }

    void deliver(Effect effect, Entry entry, List<Integer> route, Delivery delivery) {
        if (effect.born() != null) {
            long[] witness = new long[passes.size()];
            for (int i = 0; i < witness.length; i++) {
                witness[i] = passes.get(i).token;
            }
            witness = Tokens.of(witness);
            for (Pass pass : passes) {
                witness = Tokens.union(pass.witness(), witness);
            }
            Advert advert = new Advert(entry, effect.born(), witness, route, effect.gate());
            Advert carried = passes.getFirst().advert;
            // It has only moved from its staged row.
            advert.parents = route.equals(carried.route) ? carried.parents : 0;
            delivery.adverts().add(advert);
        }
        delivery.news().addAll(effect.news());
    }

    /** Sends one pass on as it is. */
    void forward(Row row, Pass pass, boolean afresh, Supplier<Delivery> delivery) {
        if (!push(row, pass, Pass.CARRIES)) {
            return;
        }
        Effect effect = effect(afresh);
        if (effect != null) {
            deliver(effect, pass.entry(), pass.advert.route, delivery.get());
        }
        pop();
    }

    /** The news that ends a new derivation. Of an old one, this round's news that cuts it shorter than it was known to be. */
    private List<News> news(Time born, Gate gate, boolean isNew) {
        List<News> due = List.of();
        for (int i = 0; i < passes.size(); i++) {
            Row row = levels.get(i).row();
            for (int n : row.ends(passes.get(i))) {
                News item = news(i, n);
                if (isNew ? !addsNothing(item, due, gate) : n >= row.oldNews && !wasKnown(item, born, gate)) {
                    // A token is closed whatever the derivation needs, so one item serves all that rest on it.
                    Gate behind = carrier.causedBy(gate).and(item.gate(), seals);
                    due = due.isEmpty() ? new ArrayList<>() : due;
                    due.add(item.behind(credited(behind, item.at(), List.of(item.gate()))));
                }
            }
        }
        return Renewals.ofOneDerivation(due);
    }

    /** What the carrier implies is derived again when its support ends, or else the carrier has news of its own. */
    private News news(int height, int position) {
        Level level = levels.get(height);
        News item = level.row().news.get(position);
        return level.isImplied() && item.token() != passes.get(height).token ? item.renewing(true) : item;
    }

    private boolean addsNothing(News item, List<News> due, Gate gate) {
        return due.stream().anyMatch(known -> covers(known, item, item.at(), gate));
    }

    private boolean wasKnown(News item, Time born, Gate gate) {
        Gate world = gate.and(item.gate(), seals);
        for (int i = 0; i < passes.size(); i++) {
            Row row = levels.get(i).row();
            for (int n : row.ends(passes.get(i))) {
                if (n < row.oldNews && covers(news(i, n), item, born.max(item.at()), world)) {
                    return true;
                }
            }
        }
        return false;
    }

    /** An end that may be renewed does not cover one that is final. */
    private boolean covers(News known, News item, Time by, Gate world) {
        return !by.isBefore(known.at())
                && (item.renews() || !known.renews())
                && known.gate().isWithin(world, seals);
    }

    /** What a repair derives may go on under the transaction that did it, so it names that one's edits if they are known. */
    private Gate credited(Gate gate, Time done, List<Gate> causes) {
        if (!carrier.carrier().isRepair()) {
            return gate;
        }
        List<Long> edits = causes.stream()
                .reduce(Gate.of(done.stamp(), List.of()), Gate::causedBy)
                .edits();
        return new Gate(gate.carrier(), gate.needs(), edits, gate.returned(), gate.visible(), gate.crowded());
    }

    /** Whether it reads a pass that another has relieved. The same follows from that one. */
    private boolean isNeedless(Gate gate) {
        for (int i = 0; i < passes.size(); i++) {
            if (levels.get(i).role() == Pass.JOINS && passes.get(i).isRelievedIn(gate, seals)) {
                return true;
            }
        }
        return false;
    }

    /** When it ends for a peer at which this gate, and nothing more, is open. */
    private Time end(Gate world, boolean withThisRound) {
        Time end = Time.NEVER;
        for (int i = 0; i < passes.size(); i++) {
            end = end.min(end(levels.get(i).row(), passes.get(i), world, withThisRound));
        }
        return end;
    }

    private Time end(Row row, Pass pass, Gate world, boolean withThisRound) {
        return row.end(pass, withThisRound ? row.news.size() : row.oldNews, gate -> gate.isWithin(world, seals));
    }
}
