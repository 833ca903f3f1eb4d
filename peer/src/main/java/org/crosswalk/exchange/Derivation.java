package org.crosswalk.exchange;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The passes that a conclusion rests on, as a stack for a search to push and pop, and what must be sent about them. */
final class Derivation {
    /** {@code born} is null if the advert was sent before, and only news is due. */
    record Effect(@Nullable Time born, Gate gate, List<News> news) {}

    private final Seals seals;
    private final Gate carrier;
    private final Time since;
    private final boolean isShared;
    private final List<Row> rows = new ArrayList<>();
    private final List<Pass> passes = new ArrayList<>();
    /** For each height of the stack, the span in which all the passes up to it can be alive. */
    private final List<Time> births = new ArrayList<>();

    private final List<Time> ends = new ArrayList<>();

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
        Time end = knownEnd(row, pass);
        return pass.born.isBefore(end) && !end.isBefore(since);
    }

    /** Adds a pass and returns true, unless it can never have been alive together with the others since the change. */
    boolean push(Row row, Pass pass) {
        Time born = births.isEmpty() ? pass.born : births.getLast().max(pass.born);
        Time end = ends.isEmpty() ? knownEnd(row, pass) : ends.getLast().min(knownEnd(row, pass));
        if (!born.isBefore(end) || end.isBefore(since)) {
            return false;
        }
        births.add(born);
        ends.add(end);
        rows.add(row);
        return passes.add(pass);
    }

    void pop() {
        births.removeLast();
        ends.removeLast();
        rows.removeLast();
        passes.removeLast();
    }

    /** When the pass ends for every peer that gets what is now derived from it, as far as they have been told. */
    private Time knownEnd(Row row, Pass pass) {
        if (row.ends(pass).isEmpty()) {
            return Time.NEVER;
        }
        if (pass.endKnownTo != this) {
            Gate least = carrier.and(pass.gate, seals);
            pass.knownEnd =
                    row.end(pass, pass.isNew ? row.news.size() : row.oldNews, gate -> gate.isWithin(least, seals));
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
        boolean isNew = afresh;
        boolean isStirred = afresh;
        Time born = births.getLast();
        for (Pass pass : passes) {
            isNew |= pass.isNew;
            isStirred |= pass.isStirred;
        }
        if (!isStirred) {
            return null;
        }
        Gate gate = carrier;
        for (Pass pass : passes) {
            gate = gate.and(pass.gate, seals);
        }
        if (isNew && !born.isBefore(end(gate, true))) {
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
            Arrays.sort(witness);
            for (Pass pass : passes) {
                witness = Tokens.union(pass.advert.witness, witness);
            }
            delivery.adverts().add(new Advert(entry, effect.born(), witness, route, effect.gate()));
        }
        delivery.news().addAll(effect.news());
    }

    /** Sends one pass on as it is. */
    void forward(Row row, Pass pass, boolean afresh, Supplier<Delivery> delivery) {
        if (!push(row, pass)) {
            return;
        }
        Effect effect = effect(afresh);
        if (effect != null) {
            deliver(effect, pass.entry(), pass.advert.route, delivery.get());
        }
        pop();
    }

    /** All the news of a new derivation. Of an old one, this round's news that cuts it shorter than it was known to be. */
    private List<News> news(Time born, Gate gate, boolean isNew) {
        List<News> due = List.of();
        for (int i = 0; i < passes.size(); i++) {
            Row row = rows.get(i);
            for (int n : row.ends(passes.get(i))) {
                News item = row.news.get(n);
                if (isNew || n >= row.oldNews) {
                    Gate both = gate.and(item.gate(), seals);
                    if (isNew || born.max(item.at()).isBefore(end(both, false))) {
                        due = due.isEmpty() ? new ArrayList<>() : due;
                        due.add(item.behind(credited(both, item.at(), List.of(item.gate()))));
                    }
                }
            }
        }
        return Renewals.ofOneDerivation(due);
    }

    /** What a repair derives may go on under the transaction that did it, so it names that one's edits if they are known. */
    private Gate credited(Gate gate, Time done, List<Gate> causes) {
        if (!carrier.carrier().isRepair()) {
            return gate;
        }
        List<Long> edits = causes.stream()
                .reduce(Gate.of(done.stamp(), List.of()), Gate::causedBy)
                .edits();
        return new Gate(gate.carrier(), gate.needs(), edits, gate.returned(), gate.visible());
    }

    /** When it ends for a peer at which this gate, and nothing more, is open. */
    private Time end(Gate world, boolean withThisRound) {
        Time end = Time.NEVER;
        for (int i = 0; i < passes.size(); i++) {
            Row row = rows.get(i);
            end = end.min(row.end(
                    passes.get(i), withThisRound ? row.news.size() : row.oldNews, gate -> gate.isWithin(world, seals)));
        }
        return end;
    }
}
