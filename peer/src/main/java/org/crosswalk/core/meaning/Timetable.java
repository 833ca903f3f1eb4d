package org.crosswalk.core.meaning;

import static java.util.Objects.requireNonNull;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.crosswalk.core.program.Fate;
import org.crosswalk.core.program.Rule;
import org.crosswalk.core.program.Version;
import org.crosswalk.model.value.Tau;

/** Says which of a peer's rules run at each time. */
final class Timetable {
    private final Wiring wiring;
    private final int self;
    private final int kinds;

    /** By the stamp from which they run. */
    private final NavigableMap<Tau, Rules> rules = new TreeMap<>();

    /** By the stamp of an edition that this peer took when its clock was already past that: the clock of that moment. */
    private final NavigableMap<Tau, Tau> lateStarts = new TreeMap<>();

    Timetable(Wiring wiring, int self, int kinds) {
        this.wiring = wiring;
        this.self = self;
        this.kinds = kinds;
        dateRules();
    }

    /** Only before any speaker has run towards another peer. */
    void startLate(SortedMap<Tau, Tau> byEdition) {
        lateStarts.clear();
        byEdition.forEach((edition, start) ->
                lateStarts.put(edition, edition.clock() == 0 ? start : Tau.max(start, start(edition, -1))));
        dateRules();
    }

    /** From when a mapping that an edition has brought counts for what is sent to a peer. */
    Tau start(Tau edition, int mapping, int peer) {
        return edition.isNone() && peer != self
                ? lateStarts.getOrDefault(Plan.oldEditionOf(mapping), edition)
                : start(edition, peer);
    }

    /** From when an edition counts for what is sent to a peer. */
    private Tau start(Tau edition, int peer) {
        return peer != self && lateStarts.floorEntry(edition) instanceof Map.Entry<Tau, Tau> late
                ? Tau.max(edition, late.getValue())
                : edition;
    }

    private void dateRules() {
        rules.clear();
        wiring.all.stream()
                .flatMap(rule -> Stream.of(from(rule), until(rule)))
                .filter(stamp -> !stamp.equals(Tau.NEVER))
                .forEach(stamp -> rules.computeIfAbsent(stamp, this::rulesFrom));
        rules.computeIfAbsent(Tau.NONE, this::rulesFrom);
    }

    private Tau from(Wiring.Wired rule) {
        return start(rule.version().from(), rule.version().number(), rule.peer());
    }

    private Tau until(Wiring.Wired rule) {
        Version text = rule.version();
        if (rule.peer() != self || text.fate() != Fate.KEPT) {
            return start(text.until(), rule.peer());
        }
        // Readers have seen what it gave until this peer took the edition. Its next text begins on time.
        return wiring.all.stream()
                .map(Wiring.Wired::version)
                .filter(later -> later.number() == text.number() && later.from().isAtLeast(text.until()))
                .map(Version::from)
                .reduce(start(text.until(), -1), Tau::min);
    }

    private Rules rulesFrom(Tau stamp) {
        Rules running = new Rules(self, kinds);
        for (Wiring.Wired rule : wiring.all) {
            if (stamp.isAtLeast(from(rule)) && stamp.isBefore(until(rule))) {
                running.add(rule);
            } else if (rule.version().fate() == Fate.KEPT && stamp.isAtLeast(until(rule)) && !isPutBack(rule, stamp)) {
                running.keep(rule);
            }
        }
        return running;
    }

    private boolean isPutBack(Wiring.Wired kept, Tau stamp) {
        return wiring.all.stream()
                .anyMatch(later -> later.version().number() == kept.version().number()
                        && later.version().from().isAtLeast(kept.version().until())
                        && stamp.isAtLeast(from(later)));
    }

    /** Whether a rule begins at this stamp, while readers still see a row that has ended. */
    boolean givesStillSeen(Rule rule, Life ghost, Tau txn) {
        return txn.isEdition()
                && ghost.patches.stream().anyMatch(patch -> patch.is(Claim.STILL_SEEN))
                && wiring.all.stream()
                        .anyMatch(wired -> wired.join().rule.equals(rule)
                                && wired.peer() != self
                                && from(wired).equals(txn));
    }

    Rules rulesAt(Tau txn) {
        return requireNonNull(rules.floorEntry(txn)).getValue();
    }

    /** The first edition after a tau that changes this peer's rules, or never. */
    Tau editionAfter(Tau tau) {
        return Objects.requireNonNullElse(rules.higherKey(tau), Tau.NEVER);
    }
}
