package org.crosswalk.exchange;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.crosswalk.plan.Relation;
import org.crosswalk.plan.Rule;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;

/**
 * Which entries a neighbour had been sent, for which of its tables, when the mappings to it last changed. Of all that had ended by then
 * it is given only those: it may hold their ends, and so still show them.
 *
 * <p>The neighbour lists them as tokens, since only it knows. The list also has the transactions whose ends it has been sent.
 */
public record SentEntries(Batch batch, int neighbour) {
    /** The tokens for what a peer has in these rows from a neighbour, or once had. */
    public static Set<Long> list(List<Row> rows, int sender, Exchange.Parts parts) {
        Set<Long> tokens = new TreeSet<>();
        for (Row row : rows) {
            parts.rows().thaw(row);
            for (Derivation next : row.derivations) {
                RowId target = next.parent == null ? row.id : next.parent;
                if (!next.isLocal() && next.sender == sender && target.isOfTable()) {
                    tokens(next, target.owner()).forEach(tokens::add);
                    row.endsOf(next).forEach(end -> tokens.add(token(end)));
                    if (!cameWithItsRow(next, row)) {
                        Arrays.stream(next.witness())
                                .filter(Tokens::isOfExistence)
                                .forEach(existence -> tokens.add(Tokens.mix(existence, target.owner())));
                    }
                }
            }
        }
        return tokens;
    }

    /** A row that would only be an echo is not sent, although a value for it may be. Its entry is then among those that the value rests on. */
    private static boolean cameWithItsRow(Derivation value, Row row) {
        return value.fact.column() == Relation.EXISTS
                || row.derivations.stream()
                        .anyMatch(other -> other.fact.column() == Relation.EXISTS
                                && other.mapping() == value.mapping()
                                && Objects.equals(other.parent, value.parent)
                                && value.restsOn(other.root()));
    }

    /** The mappings have changed at this clock. */
    public void expectList(long clock) {
        batch.setCounter(changeCounter(), clock);
    }

    /** The clock of the latest change; 0 if there has been none. */
    public long change() {
        return batch.counter(changeCounter());
    }

    /** Whether an inventory has to wait. */
    public boolean lacksList() {
        return change() > listed();
    }

    public void add(Collection<Long> tokens) {
        tokens.forEach(this::add);
    }

    /** All of a list has come. It counts if it is for the latest change, or if this peer has lost the clock of that with its disk. */
    public void completeList(long clock, boolean isGathering) {
        if (isGathering || clock == change()) {
            expectList(clock);
            batch.setCounter(listCounter(), clock);
        }
    }

    /** For a neighbour that has lost its disk. It may have had whatever has ended since its last list. */
    public void forgoList() {
        expectList(listed());
    }

    /** Whether a conclusion had ended by the change, and says something that is not on the list. An inventory follows the list. */
    boolean lacks(Combination combination, Rule rule, Rule.Cell cell, End killer) {
        if (killer.time.stamp().clock() > change()) {
            return false;
        }
        List<Premise> premises = combination.members();
        List<Long> row = tokens(premises, rule, Stream.of(existence(rule)));
        if (!row.isEmpty() && row.stream().noneMatch(this::has)) {
            return true;
        }
        // While the end is held, a row that lacked this value would be held too.
        boolean isNeeded = !row.isEmpty() && isRequired(rule, cell) && has(token(killer));
        return !isNeeded && tokens(premises, rule, inputs(cell)).stream().noneMatch(this::has);
    }

    /** Takes note that an end goes to the neighbour. If it is from before the change, the list may have missed what it ends. */
    void note(Combination combination, Rule rule, Rule.Cell cell, End end) {
        if (!end.isWithdrawal && end.time.stamp().clock() <= change()) {
            add(tokens(combination.members(), rule, Stream.concat(Stream.of(existence(rule)), inputs(cell))));
            add(token(end));
        }
    }

    /** Those of the premises that may have been taken for these reads. */
    private static List<Long> tokens(List<Premise> premises, Rule rule, Stream<Rule.Read> reads) {
        int table = requireNonNull(rule.target()).id();
        return reads.flatMap(read -> premises.stream()
                        .filter(premise -> premise.fact().column() == read.column()
                                && premise.row.id.owner()
                                        == rule.body()
                                                .atoms()
                                                .get(read.atom())
                                                .relation()
                                                .id()))
                .flatMap(premise -> tokens(premise.derivation, table))
                .toList();
    }

    private static Rule.Read existence(Rule rule) {
        return new Rule.Read(rule.driver(), Relation.EXISTS, -1);
    }

    private static Stream<Rule.Read> inputs(Rule.Cell cell) {
        return Stream.concat(Stream.of(cell.carrier()), cell.operands().stream());
    }

    private static boolean isRequired(Rule rule, Rule.Cell cell) {
        return cell.column() != Relation.EXISTS
                && requireNonNull(rule.target())
                        .table()
                        .columns()
                        .get(cell.column())
                        .notNull();
    }

    /** Any of many entries may stand for a gathered fact, and another after a lost disk. So that goes by its transactions too. */
    private static Stream<Long> tokens(Derivation derivation, int table) {
        Fact fact = derivation.fact;
        Stream<Stamp> stamps = fact.is(Fact.SHARED) ? Stream.of(fact.source(), fact.reference()) : Stream.of();
        return Stream.concat(Stream.of(derivation.root()), stamps.map(stamp -> Tokens.mix(1, stamp)))
                .map(token -> Tokens.mix(token, table));
    }

    private static long token(End end) {
        return Tokens.mix(0, end.time.stamp());
    }

    private long listed() {
        return batch.counter(listCounter());
    }

    private boolean has(long token) {
        return batch.get(key(token)) != null;
    }

    private void add(long token) {
        batch.put(key(token), Batch.NOTHING);
    }

    private Encoder key(long token) {
        return Space.CURSOR.key().text("sent entry").fixed32(neighbour).fixed64(token);
    }

    private String changeCounter() {
        return "mappings changed for " + neighbour;
    }

    private String listCounter() {
        return "entries listed by " + neighbour;
    }
}
