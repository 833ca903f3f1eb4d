package org.crosswalk.exchange;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.crosswalk.plan.Relation;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Brings a link into line after a lost disk or a change of definition. The sender gives again all that it derives. Tokens are
 * hashes, so the receiver knows most of that already, and only ticks it off. It then ends whatever the sender has not given.
 */
public final class Inventory {
    /** The number of the latest inventory that this peer has begun of its own steps. */
    static final String HERE = "inventory here";

    private final Exchange exchange;
    private final Exchange.Parts parts;
    private final Following following;
    private final Scouts scouts;
    private final Verdicts verdicts;

    Inventory(Exchange exchange, Exchange.Parts parts, Following following, Scouts scouts, Verdicts verdicts) {
        this.exchange = exchange;
        this.parts = parts;
        this.following = following;
        this.scouts = scouts;
        this.verdicts = verdicts;
    }

    /** Makes all that these rows give the chosen peers, with their whole history. */
    public Exchange.Result give(List<Row> rows, IntPredicate isChosen, Stamp carrier) {
        return give(rows, isChosen, begin(rows, carrier));
    }

    /** The same for a peer that has gathered its rows. It had yet to hear what rests on its lost choices when it made them anew. */
    public Exchange.Result giveAgain(List<Row> rows, IntPredicate isChosen, Stamp carrier) {
        Work work = begin(rows, carrier);
        Firing.Run run = new Firing.Run(work, -1, false);
        for (Row row : rows) {
            for (Derivation next : row.derivations) {
                if (!next.is(Derivation.PICKED) && work.supports.has(next.token)) {
                    next.isNew = true;
                    work.arrived(row);
                }
            }
            exchange.repeatLocalSteps(row, run);
        }
        return give(rows, isChosen, work);
    }

    /**
     * The same for a neighbour that has lost its disk. Its items say themselves what they need.
     *
     * @param isAfter whether this peer has said that the first transaction shows only with the second
     */
    public Exchange.Result supply(List<Row> rows, int neighbour, BiPredicate<Stamp, Stamp> isAfter) {
        Work work = begin(rows, Stamp.sealedRepair(parts.policy().self()));
        work.isAfter = isAfter;
        return give(rows, peer -> peer == neighbour, work);
    }

    /** Lets the items of these rows show without some repairs. */
    public void excuse(List<Row> rows, Set<Stamp> repairs) {
        UnaryOperator<Stamp[]> without = needs ->
                Arrays.stream(needs).filter(need -> !repairs.contains(need)).toArray(Stamp[]::new);
        for (Row row : rows) {
            row.derivations.forEach(next -> next.needs = without.apply(next.needs));
            row.ends.forEach(end -> end.needs = without.apply(end.needs));
            parts.rows().touch(row);
        }
    }

    private Work begin(List<Row> rows, Stamp carrier) {
        Work work = exchange.begin(carrier, true);
        work.isExhaustive = true;
        rows.forEach(parts.rows()::thaw);
        work.supports = Supports.of(rows);
        return work;
    }

    private Exchange.Result give(List<Row> rows, IntPredicate isChosen, Work work) {
        Firing.Run run = new Firing.Run(work, -1, false);
        Triggers triggers = exchange.triggers(isChosen);
        for (Row row : rows) {
            if (row.id.isOfTable()) {
                triggers.fireDrivers(row, run);
                scouts.resend(row, isChosen, work.mail);
            } else {
                following.send(row, run, isChosen);
            }
        }
        exchange.deliverLocal(work);
        return exchange.finish(work);
    }

    /** Begins an inventory of the steps at this peer, which {@link #revisit} gives. */
    public void beginHere() {
        parts.batch().count(HERE, 1);
    }

    /** Takes again all steps at this peer that read these rows, and revises their verdicts. */
    public Exchange.Result revisit(List<Row> rows, Stamp carrier) {
        Work work = exchange.begin(carrier, true);
        Firing.Run run = new Firing.Run(work, -1, false);
        for (Row row : rows) {
            parts.rows().thaw(row);
            verdicts.reconsider(row);
            exchange.repeatLocalSteps(row, run);
            if (row.id.isOfTable()) {
                scouts.reconsider(row, work.mail);
            } else if (row.id.kind() == RowId.Kind.ALIAS) {
                following.reconsider(row, work);
            }
        }
        exchange.deliverLocal(work);
        return exchange.finish(work);
    }

    /** Lists these rows under all that they have ever had in the columns that are looked up now. */
    public void index(List<Row> rows) {
        Index index = parts.index();
        for (Row row : rows) {
            parts.rows().thaw(row);
            index.addKey(row.id);
            for (Derivation next : row.derivations) {
                if (next.parent != null) {
                    index.addHolder(row.id, next.parent);
                } else if (next.fact.column() != Relation.EXISTS) {
                    index.add(row.id, next.fact.column(), next.value);
                }
            }
            List<Value> shown = row.id.isOfTable() ? row.shown : null;
            for (int column = 0; shown != null && column < shown.size(); column++) {
                index.add(row.id, column, shown.get(column));
            }
        }
    }

    /**
     * Returns whether a hidden row has bindings to give a neighbour.
     *
     * @param mayBeWithheld whether today's rules may no longer send its placeholder. Its bindings then follow only if they do
     */
    public boolean reintroduce(Row row, int neighbour, boolean mayBeWithheld) {
        List<Row.Introduction> others = row.introductions.stream()
                .filter(each -> each.neighbour() != neighbour)
                .toList();
        boolean wasIntroduced = others.size() < row.introductions.size();
        if (wasIntroduced && mayBeWithheld) {
            row.introductions = others;
            parts.rows().touch(row);
        }
        return wasIntroduced && !mayBeWithheld;
    }

    public Translator translator(int neighbour, Function<Stamp, Collection<RowId>> rowsOf) {
        return new Translator(exchange, parts, neighbour, rowsOf);
    }

    /** The scouts that have gone to every peer. */
    public Exchange.Result renamed(int neighbour) {
        return new Exchange.Result(Map.of(neighbour, scouts.renamed()), Set.of(), List.of(), Set.of(), List.of());
    }

    /** What this peer has relied on while it gathered its rows. It is given once. */
    public Exchange.Result arrears() {
        return new Exchange.Result(
                Map.of(), new Arrears(parts.batch()).take(parts.marks()), List.of(), Set.of(), List.of());
    }

    /** Ends, as if they had never been, the chosen derivations in these rows. */
    public Exchange.Result withdraw(List<Row> rows, BiPredicate<RowId, Derivation> isChosen, Stamp carrier) {
        Work work = exchange.begin(carrier, true);
        for (Row row : rows) {
            for (Derivation next : toWithdraw(row, isChosen)) {
                // While late parts of its transactions come in, the replacements are hidden, and so must this end be.
                End end = End.issue(next.token, next.born, next.bornIn(), work.with(next.needs), parts.batch());
                end.isWithdrawal = true;
                work.add(row, end);
            }
        }
        return exchange.finish(work);
    }

    /** The first transaction in which anything was born that {@link #withdraw} would end in a row. */
    public @Nullable Stamp firstToWithdraw(Row row, BiPredicate<RowId, Derivation> isChosen) {
        return toWithdraw(row, isChosen).stream()
                .map(Derivation::bornIn)
                .min(Stamp::compareTo)
                .orElse(null);
    }

    /** Whether a neighbour has sent it, and has not given it since this inventory of its began. No inventory gives what is {@link Inherited}. */
    public static boolean isLeftOver(Derivation next, int sender, int inventory) {
        return !next.isLocal() && !next.fact.is(Fact.INHERITED) && next.sender == sender && next.inventory < inventory;
    }

    /** The same for a step at this peer. An introduction is no step, and ends with what it was made for, or with its judge's distrust. */
    public boolean isLeftOverHere(RowId row, Derivation next) {
        return next.isLocal()
                && !next.is(Derivation.BUILT_IN)
                && next.inventory < parts.batch().counter(HERE)
                && !(row.kind() == RowId.Kind.ALIAS
                        && next.fact.column() == Following.INTRODUCED
                        && following.needsNoJudge(next));
    }

    /** A derivation has come again. If it had been withdrawn, that was wrong. */
    static void tick(Row row, Derivation known, int inventory, Exchange.Parts parts, Work work) {
        if (known.inventory < inventory) {
            known.inventory = inventory;
            parts.rows().touch(row);
        }
        if (!known.isLogged() && !row.ends.isEmpty() && isWithdrawn(row, known)) {
            row.endsOf(known.token).forEach(end -> work.rely(end.needs, row.id));
            work.add(row, End.issue(known.token, Time.NEVER, known.bornIn(), work.needs, parts.batch()));
        }
    }

    private List<Derivation> toWithdraw(Row row, BiPredicate<RowId, Derivation> isChosen) {
        parts.rows().thaw(row);
        return row.derivations.stream()
                .filter(next -> !next.is(Derivation.COPY | Derivation.LOGGED)
                        && !isWithdrawn(row, next)
                        && isChosen.test(row.id, next))
                .toList();
    }

    static boolean isWithdrawn(Row row, Derivation derivation) {
        Ends ends = row.endsOf(derivation.token).only(end -> end.version != 0);
        return !ends.death().equals(Time.NEVER);
    }

    /** What takes the place of all that a repair has ended in a row may have come, or come back, with another that does not show yet. */
    static void relyOnOtherRepairs(Row row, Work work) {
        if (!row.endsSince(work.startedAt).isEmpty()) {
            Stream<Stamp> needs = Stream.concat(
                    row.derivations.stream().flatMap(other -> other.needs().stream()),
                    row.ends.stream().flatMap(end -> end.needs().stream()));
            work.rely(needs.filter(Stamp::isRepair).toArray(Stamp[]::new), row.id);
        }
    }
}
