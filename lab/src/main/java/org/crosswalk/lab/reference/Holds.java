package org.crosswalk.lab.reference;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.crosswalk.exchange.Fact;

/** Finds one peer's held set: it holds whatever is blamed, and then lifts whatever can be lifted. */
final class Holds {
    private final History history;
    private final Site site;
    private final Map<Set<Unit>, Faults> known = new HashMap<>();

    Holds(History history) {
        this.history = history;
        site = history.site();
    }

    Meaning settle() {
        Set<Unit> blamed = new LinkedHashSet<>();
        holdBlamed(blamed, UnaryOperator.identity());

        boolean lifted;
        do {
            lifted = false;
            for (Unit unit :
                    blamed.stream().sorted(Unit.byStanding(site::generalRank)).toList()) {
                Set<Unit> others = new LinkedHashSet<>(blamed);
                others.remove(unit);
                if (unit.part() == Unit.Part.DIRECT) {
                    Unit derived = new Unit(unit.stamp(), Unit.Part.DERIVED);
                    holdBlamed(others, other -> other.part() == Unit.Part.DIRECT ? derived : other);
                }
                if (!held(others).contains(unit) && faults(others).blamed().isEmpty()) {
                    blamed = others;
                    lifted = true;
                }
            }
        } while (lifted);

        Set<String> ids = new TreeSet<>();
        held(blamed).forEach(unit -> ids.add(Reference.id(site.catalogue(), unit.stamp())));
        return new Meaning(faults(blamed).tables(), ids);
    }

    private void holdBlamed(Set<Unit> blamed, UnaryOperator<Unit> standIn) {
        boolean grew;
        do {
            grew = blamed.addAll(faults(blamed).blamed().stream().map(standIn).toList());
        } while (grew);
    }

    private Faults faults(Set<Unit> blamed) {
        return known.computeIfAbsent(held(blamed), held -> new Faults(history, held));
    }

    /** The blamed units, and those that {@code strict_order} holds behind them. */
    private Set<Unit> held(Set<Unit> blamed) {
        Set<Unit> held = new HashSet<>(blamed);
        if (blamed.isEmpty() || site.trust().strictOrder().isEmpty()) {
            return held;
        }
        history.rows().stream()
                .flatMap(row -> history.speltIn(row).stream())
                .flatMap(spell -> Stream.concat(
                        spell.fact().is(Fact.RESTATED)
                                ? Stream.of(spell.start())
                                : Stream.of(spell.source(), spell.start()),
                        Stream.concat(spell.operands(site), Stream.ofNullable(spell.end()))))
                .filter(unit -> site.trust().strictOrder().contains(site.origin(unit.stamp())))
                .filter(unit -> blamed.stream()
                        .anyMatch(
                                first -> first.stamp().origin() == unit.stamp().origin()
                                        && first.stamp().isBefore(unit.stamp())))
                .forEach(held::add);
        return held;
    }
}
