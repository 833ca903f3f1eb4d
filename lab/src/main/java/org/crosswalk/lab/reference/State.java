package org.crosswalk.lab.reference;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosswalk.exchange.Entry;
import org.crosswalk.exchange.Fact;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.exchange.Transaction;
import org.crosswalk.plan.Relation;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/** What one peer takes from each phase into the next. It changes only while its transaction runs. */
final class State {
    /** {@code judge} is the neighbour's table that the placeholder is an id of, if that has a distrust of its own. */
    record Introduction(String neighbour, @Nullable Relation judge) {}

    private final Site site;
    private final Cuts cuts;
    private final List<Statement> logged = new ArrayList<>();

    /** For each placeholder, the neighbours to which this peer has introduced it. */
    private final Map<Value, List<Introduction>> introduced = new HashMap<>();

    private final SetMultimap<Statement, Tests.Obstacle> stops = HashMultimap.create();

    /** What was recalled for own rows, and did not pass at the end of the last transaction. */
    private Set<Statement> outdated = Set.of();

    private Facts before;
    private Tests tests;
    private History history;

    State(Site site) {
        this.site = site;
        cuts = new Cuts(site);
        before = new Facts();
        tests = new Tests(site);
        history = new History(site, cuts);
    }

    /** The state with which the next transaction begins. */
    State(State earlier) {
        site = earlier.site;
        cuts = new Cuts(earlier.cuts);
        logged.addAll(earlier.logged);
        introduced.putAll(earlier.introduced);
        before = earlier.before;
        tests = earlier.tests;
        outdated = earlier.outdated;
        history = earlier.history;
    }

    Site site() {
        return site;
    }

    Cuts cuts() {
        return cuts;
    }

    List<Statement> logged() {
        return logged;
    }

    Facts before() {
        return before;
    }

    History history() {
        return history;
    }

    boolean passes(Statement statement) {
        return tests.passes(statement) && !outdated.contains(statement);
    }

    List<Introduction> introducedTo(Value placeholder) {
        return introduced.getOrDefault(placeholder, List.of());
    }

    /** Returns whether that is new. */
    boolean introduce(Value placeholder, Introduction to) {
        List<Introduction> known = introducedTo(placeholder);
        if (known.contains(to)) {
            return false;
        }
        introduced.put(placeholder, Stream.concat(known.stream(), Stream.of(to)).toList());
        return true;
    }

    /** Takes a transaction's erasures, or all the rest of it. Returns whether there was any such fact. */
    boolean log(Transaction transaction, boolean erasures) {
        int known = logged.size();
        for (int position = 0; position < transaction.writes().size(); position++) {
            Transaction.Write write = transaction.writes().get(position);
            for (Entry entry : write.entries()) {
                if (entry.isMarker() && !erasures) {
                    cuts.log(transaction.stamp(), write.row(), entry);
                }
                if (entry.travels() && entry.isMarker() == erasures) {
                    logged.add(new Statement(write.row(), entry.fact(transaction, position)));
                    cuts.log(logged.getLast());
                }
            }
        }
        return logged.size() > known;
    }

    void beginPhase(int phase) {
        tests = tests.next(before, phase, stops);
    }

    /** Returns whether the facts are others than before. */
    boolean endPhase(Facts facts) {
        boolean haveChanged = facts != before && !facts.areSameAs(before);
        if (haveChanged) {
            before = facts;
        }
        return haveChanged;
    }

    void endTransaction(Stamp stamp) {
        outdated = logged.stream()
                .filter(own ->
                        own.fact().isRecalledWhileCurrent() && !own.fact().is(Fact.ERASURE))
                .filter(own -> before.has(own) && !passes(own))
                .collect(Collectors.toSet());
        history = history.after(stamp, before, cuts, logged);
    }
}
