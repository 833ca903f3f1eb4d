package org.crosswalk.admission;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.crosswalk.exchange.Advert;
import org.crosswalk.exchange.Candidate;
import org.crosswalk.exchange.Candidates;
import org.crosswalk.exchange.Gate;
import org.crosswalk.exchange.Lifetime;
import org.crosswalk.exchange.News;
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
    /**
     * What is hidden counts only in an outage, when arrivals are screened. Otherwise it is about to show, and the step is
     * to be what the meaning says without it.
     */
    static History of(Trial.Court court, RowId id, Supplier<List<Spell>> sequel) {
        Row row = court.rows().get(id);
        Policy policy = court.policy();

        List<Spell> spells = new ArrayList<>();
        Relation relation = court.tables().relation(id);
        List<Advert> adverts = court.rows().advertsOf(relation, row);
        for (Candidate candidate :
                Candidates.of(row, adverts, policy, Gate::visible, news -> isHeard(news, row, court))) {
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
        return new History(relation, id, spells, arrivingInsert(row, court), row.overtakings(), sequel);
    }

    /** What a waiting transaction ends for good counts already, as a held end, so that a later one can deal with the cell. */
    private static boolean isHeard(News news, Row row, Trial.Court court) {
        if (!court.isWaiting().test(news.at().stamp())) {
            return news.gate().visible();
        }
        return !news.renews()
                && (news.gate().visible() || (court.isInOutage().getAsBoolean() && !row.isOvertaken(news)));
    }

    private static Stamp arrivingInsert(Row row, Trial.Court court) {
        Stamp arriving = Stamp.LAST;
        for (Advert advert : row.adverts()) {
            boolean inserts = advert.entry().column() == Relation.EXISTS
                    && !advert.entry().isMarker();
            if (inserts
                    && !advert.gate().visible()
                    && advert.bornIn().isBefore(arriving)
                    && court.isInOutage().getAsBoolean()) {
                arriving = advert.bornIn();
            }
        }
        return arriving;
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
