package org.crosswalk.admission;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.crosswalk.exchange.Advert;
import org.crosswalk.exchange.Candidate;
import org.crosswalk.exchange.Candidates;
import org.crosswalk.exchange.Gate;
import org.crosswalk.exchange.Lifetime;
import org.crosswalk.exchange.Policy;
import org.crosswalk.exchange.Row;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.plan.Relation;
import org.crosswalk.value.Value;

/**
 * What complete transactions have done to one row. It is the same in whatever order they came.
 *
 * @param spells by column, and within it the better entry first
 * @param arrivingInsert the earliest transaction whose insert of the row has come but is not complete, or the last stamp
 * @param sequel the spells of the rows that bindings have moved it to
 */
record History(
        Relation relation,
        RowId id,
        List<Spell> spells,
        Stamp arrivingInsert,
        List<Row.Overtaking> overtakings,
        Supplier<List<Spell>> sequel) {
    /** What a waiting transaction ends for good counts already, as a held end, so that a later one can deal with the cell. */
    static History of(
            Relation relation, Row row, Policy policy, Predicate<Stamp> isWaiting, Supplier<List<Spell>> sequel) {
        List<Spell> spells = new ArrayList<>();
        for (Candidate candidate : Candidates.of(
                row,
                policy,
                Gate::visible,
                news -> isWaiting.test(news.at().stamp())
                        ? !news.renews() && (news.gate().visible() || !row.isOvertaken(news))
                        : news.gate().visible())) {
            Stamp source = candidate.entry().source();
            Lifetime life = candidate.standing().byTransaction();
            for (int i = 0; i < life.spells() && !candidate.entry().isMarker(); i++) {
                Stamp start = life.start(i).stamp();
                Stamp end = life.end(i).stamp();
                spells.add(new Spell(
                        candidate,
                        new Unit(source, policy.isOwn(source)),
                        new Unit(start, start.equals(source) && candidate.wasEnteredAsSuch()),
                        end.equals(Stamp.LAST) ? null : new Unit(end, candidate.wasOverriddenBy(end))));
            }
        }
        Stamp arriving = Stamp.LAST;
        for (Advert advert : row.adverts()) {
            boolean inserts = advert.entry().column() == Relation.EXISTS
                    && !advert.entry().isMarker();
            arriving = inserts && !advert.gate().visible() && advert.bornIn().isBefore(arriving)
                    ? advert.bornIn()
                    : arriving;
        }
        return new History(relation, row.id(), spells, arriving, row.overtakings(), sequel);
    }

    Stream<Value> valuesEver(int column) {
        int position = relation.keyPosition(column);
        return position >= 0
                ? Stream.of(id.key().get(position))
                : spells.stream()
                        .filter(spell -> spell.column() == column)
                        .map(spell -> spell.entry().value());
    }

    boolean isChangedBy(Stamp transaction) {
        return spells.stream()
                .anyMatch(spell -> spell.source().stamp().equals(transaction)
                        || spell.start().stamp().equals(transaction)
                        || (spell.end() != null && spell.end().stamp().equals(transaction)));
    }
}
