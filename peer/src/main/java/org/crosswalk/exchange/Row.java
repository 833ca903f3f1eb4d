package org.crosswalk.exchange;

import com.google.common.collect.Comparators;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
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
    /** For an alias, from when the bindings that neighbours have sent count, by the last mapping of their route. */
    Map<Integer, Time> heardFrom = Map.of();

    /** For a table's row, whether a staged row has read it. */
    boolean isRead;

    @Nullable
    List<Value> shown;

    /** How many parts of its history are in the {@link Archive}. Nothing in them lasts until the horizon. */
    int parts;

    Stamp horizon = Stamp.FIRST;
    /** The latest source that an archived marker names. */
    Stamp lastMarked = Stamp.FIRST;

    int advertsWhenFrozen;
    boolean isStored;
    /** The news from this position on came in the current round. */
    int oldNews;

    private @Nullable Endings endings;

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

    /** The entries of this row that something with this witness rests on. */
    public Stream<Entry> passedInto(Set<Long> witness) {
        return passes.stream().filter(pass -> witness.contains(pass.token)).map(Pass::entry);
    }

    /** Whether every advert of this row that is still alive rests on the existence of the other, and was derived by the test's mappings. */
    public boolean restsOn(Row other, Predicate<Integer> isLocal) {
        List<Advert> alive = adverts.stream()
                .filter(advert -> advert.entry.column() == Relation.EXISTS
                        && news.stream().noneMatch(item -> advert.restsOn(item.token())))
                .toList();
        return !alive.isEmpty()
                && alive.stream()
                        .allMatch(advert -> !advert.route.isEmpty()
                                && isLocal.test(advert.route.getLast())
                                && other.passes.stream()
                                        .anyMatch(pass -> pass.entry().column() == Relation.EXISTS
                                                && advert.restsOn(pass.token)));
    }

    /** A transaction whose gate is open has ended something here after one whose gate is not had inserted or deleted the row. */
    public record Overtaking(Stamp hidden, Stamp later) {}

    public List<Overtaking> overtakings() {
        // For each hidden transaction, the earliest time from which it has done so.
        Map<Stamp, Stamp> hidden = new LinkedHashMap<>(0);
        for (Advert advert : news.isEmpty() ? List.<Advert>of() : adverts) {
            if (advert.entry.column() == Relation.EXISTS && !advert.entry.isMarker()) {
                if (!advert.gate.visible()) {
                    // What a later transaction derives again from an old insert has overtaken nothing before that one.
                    hidden.merge(advert.entry.source(), advert.bornIn(), Comparators::min);
                }
                for (int i : ends(advert)) {
                    if (!news.get(i).gate().visible() && !news.get(i).renews()) {
                        hidden.merge(news.get(i).at().stamp(), news.get(i).at().stamp(), Comparators::min);
                    }
                }
            }
        }
        List<Overtaking> found = new ArrayList<>(0);
        Set<Stamp> enders = hidden.isEmpty() ? Set.of() : endersOfNothingShown();
        hidden.forEach((transaction, done) -> enders.stream()
                .filter(later -> later.origin() == transaction.origin() && done.isBefore(later))
                .forEach(later -> found.add(new Overtaking(transaction, later))));
        return found;
    }

    /**
     * The transactions of the news whose gate is open, and which ends no advert whose gate is. A renewal deletes nothing, and nor
     * does the news that voids a wrong guess about its transaction's own insert.
     */
    private Set<Stamp> endersOfNothingShown() {
        BitSet ending = new BitSet();
        adverts.stream()
                .filter(advert -> advert.gate.visible())
                .forEach(advert -> Arrays.stream(ends(advert)).forEach(ending::set));
        Set<Stamp> enders = new LinkedHashSet<>();
        for (int i = ending.nextClearBit(0); i < news.size(); i = ending.nextClearBit(i + 1)) {
            if (news.get(i).gate().visible() && !news.get(i).renews()) {
                enders.add(news.get(i).at().stamp());
            }
        }
        adverts.stream()
                .filter(advert -> advert.gate.visible() && advert.isExistence())
                .forEach(insert -> enders.remove(insert.entry.source()));
        return enders;
    }

    void hearFrom(int mapping, Time from) {
        heardFrom = new TreeMap<>(heardFrom);
        heardFrom.put(mapping, from);
    }

    /** From when an advert counts here. */
    Time start(Advert advert) {
        return id.kind() == RowId.Kind.ALIAS && advert.way == Advert.Way.RECEIVED
                ? advert.born.max(heardFrom.getOrDefault(advert.route.getLast(), Time.NEVER))
                : advert.born;
    }

    /** The adverts that no news, shown or not, has ended from their birth on. */
    List<Advert> everLiving() {
        return adverts.stream().filter(advert -> hasLasted(advert, advert.born)).toList();
    }

    /**
     * The news that ends these adverts, and their passes, from a time on. They may share every token that this peer can name
     * with sound ones, so they get an unused one as a mark.
     */
    Delivery takeBack(List<Advert> stale, Time at, long mark, Gate ofAdverts, Gate ofPasses) {
        Delivery delivery = new Delivery(id);
        delivery.news().add(new News(mark, at, ofAdverts));
        passes.stream()
                .filter(pass -> stale.contains(pass.advert))
                .forEach(pass -> delivery.news().add(new News(pass.token, at, ofPasses)));
        stale.forEach(advert -> advert.witness = Tokens.union(advert.witness, new long[] {mark}));
        renumberNews();
        return delivery;
    }

    /** Whether no news, shown or not, has ended an advert by this time. */
    boolean hasLasted(Advert advert, Time until) {
        return !isEndedBy(advert, item -> !until.isBefore(item.at()));
    }

    /** Whether news whose gate is open has ended, later on, something that this ends too. */
    public boolean isOvertaken(News hidden) {
        return adverts.stream()
                .anyMatch(advert -> advert.restsOn(hidden.token())
                        && isEndedBy(
                                advert,
                                item -> item.gate().visible()
                                        && !item.renews()
                                        && hidden.at().isBefore(item.at())));
    }

    /** Adds news, unless the row already has as much behind no more of a gate. */
    boolean hear(News item, int among, Seals seals) {
        for (int i : among == 0 ? Endings.NONE : endings().of(item.token())) {
            News known = news.get(i);
            if (i < among && !item.at().isBefore(known.at()) && known.gate().isWithin(item.gate(), seals)) {
                return false;
            }
        }
        return news.add(item);
    }

    /** The positions of the news that ends a pass, in order. */
    int[] ends(Pass pass) {
        return news.isEmpty() ? Endings.NONE : endings().of(pass);
    }

    /** The same for an advert. */
    int[] ends(Advert advert) {
        return news.isEmpty() ? Endings.NONE : endings().of(advert);
    }

    /** Whether any news that ends the advert passes the test. */
    boolean isEndedBy(Advert advert, Predicate<News> counts) {
        for (int i : ends(advert)) {
            if (counts.test(news.get(i))) {
                return true;
            }
        }
        return false;
    }

    /** When the advert ends, by the news that the test lets through. */
    Time end(Advert advert, Predicate<Gate> counts) {
        return earliest(ends(advert), news.size(), counts);
    }

    /** When the pass ends, by the first {@code among} news and of those only what the test lets through. */
    Time end(Pass pass, int among, Predicate<Gate> counts) {
        return earliest(ends(pass), among, counts);
    }

    private Time earliest(int[] positions, int among, Predicate<Gate> counts) {
        Time end = Time.NEVER;
        for (int i = 0; i < positions.length && positions[i] < among; i++) {
            News item = news.get(positions[i]);
            end = item.at().isBefore(end) && counts.test(item.gate()) ? item.at() : end;
        }
        return end;
    }

    private Endings endings() {
        endings = endings == null ? new Endings(news) : endings;
        return endings;
    }

    /** Gives an item of news another gate, and returns how to undo that. Archived news may be put in front of it meanwhile. */
    Runnable putBehind(int position, Gate gate) {
        News item = news.set(position, news.get(position).behind(gate));
        int fromEnd = news.size() - position;
        return () -> news.set(news.size() - fromEnd, item);
    }

    /** Drops news, which must not be from the current round unless it ends no pass. */
    void forget(Predicate<News> isDropped) {
        int dropped = (int) news.subList(0, oldNews).stream().filter(isDropped).count();
        if (news.removeIf(isDropped)) {
            oldNews -= dropped;
            renumberNews();
        }
    }

    boolean isArchived(Stamp since, Stamp marked) {
        return parts > 0 && (since.isBefore(horizon) || !lastMarked.isBefore(marked));
    }

    /** Takes back the latest archived part. */
    void prepend(Row part) {
        adverts.addAll(0, part.adverts);
        passes.addAll(0, part.passes);
        news.addAll(0, part.news);
        oldNews += part.news.size();
        parts = part.parts;
        horizon = part.horizon;
        lastMarked = part.lastMarked;
        advertsWhenFrozen = 0;
        renumberNews();
    }

    /** Must follow any change to the positions of news, or to a witness. */
    void renumberNews() {
        endings = null;
    }

    void forEachGate(Consumer<Gate> action) {
        adverts.forEach(advert -> action.accept(advert.gate));
        news.forEach(item -> action.accept(item.gate()));
        for (Pass pass : passes) {
            action.accept(pass.gate);
            if (pass.relieved != null) {
                action.accept(pass.relieved);
            }
        }
    }

    /** Marks the passes that this round has changed, and returns the earliest time that it changed. */
    Time stir() {
        Time since = Time.NEVER;
        for (Pass pass : passes) {
            pass.isStirred = pass.isNew;
            since = pass.isNew ? since.min(pass.born) : since;
            for (int i : ends(pass)) {
                if (i >= oldNews) {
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
