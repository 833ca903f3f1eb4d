package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.crosswalk.plan.Relation;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/** All that a peer keeps about one row: what has arrived, what it has passed on, and what it shows. */
public final class Row {
    final RowId id;
    final List<Advert> adverts = new ArrayList<>();
    final List<News> news = new ArrayList<>();
    final List<Pass> passes = new ArrayList<>();
    /** For an alias, the neighbours that have been sent its placeholder. */
    List<Integer> toldTo = List.of();
    /** For a table's row, whether a staged row has read it. */
    boolean isRead;

    @Nullable
    List<Value> shown;

    boolean isStored;
    /** The news from this position on came in the current round. */
    int oldNews;

    Row(RowId id) {
        this.id = id;
    }

    public RowId id() {
        return id;
    }

    /** The values in the visible table, or null if it is not there. */
    public @Nullable List<Value> shown() {
        return shown;
    }

    public List<Advert> adverts() {
        return adverts;
    }

    /** Whether every advert of this row that is still alive rests on the existence of the other, and was derived by the test's mappings. */
    public boolean restsOn(Row other, Predicate<Integer> isLocal) {
        return adverts.stream()
                .filter(advert -> advert.entry.column() == Relation.EXISTS && news.stream().noneMatch(item -> advert.restsOn(item.token())))
                .allMatch(advert -> !advert.route.isEmpty()
                        && isLocal.test(advert.route.getLast())
                        && other.passes.stream().anyMatch(pass -> pass.entry().column() == Relation.EXISTS && advert.restsOn(pass.token)));
    }

    /** Adds news, unless the row already has as much behind no more of a gate. */
    boolean hear(News item, int among, Seals seals) {
        for (int i = 0; i < among; i++) {
            News known = news.get(i);
            if (known.token() == item.token() && !item.at().isBefore(known.at()) && known.gate().isWithin(item.gate(), seals)) {
                return false;
            }
        }
        return news.add(item);
    }

    /** When the pass ends, by the first {@code among} news and of those only what the test lets through. */
    Time end(Pass pass, int among, Predicate<Gate> counts) {
        Time end = Time.NEVER;
        for (int i = 0; i < among; i++) {
            News item = news.get(i);
            if (pass.isEndedBy(item) && counts.test(item.gate())) {
                end = end.min(item.at());
            }
        }
        return end;
    }

    void forEachGate(Consumer<Gate> action) {
        adverts.forEach(advert -> action.accept(advert.gate));
        news.forEach(item -> action.accept(item.gate()));
        passes.forEach(pass -> action.accept(pass.gate));
    }

    /** Marks the passes that this round has changed, and returns the earliest time that it changed. */
    Time stir() {
        Time since = Time.NEVER;
        for (Pass pass : passes) {
            pass.isStirred = pass.isNew;
            since = pass.isNew ? since.min(pass.born) : since;
            for (int i = oldNews; i < news.size(); i++) {
                if (pass.isEndedBy(news.get(i))) {
                    pass.isStirred = true;
                    since = since.min(news.get(i).at());
                }
            }
        }
        return since;
    }

    void endRound() {
        oldNews = news.size();
        for (Pass pass : passes) {
            pass.isNew = false;
            pass.isStirred = false;
        }
    }
}
