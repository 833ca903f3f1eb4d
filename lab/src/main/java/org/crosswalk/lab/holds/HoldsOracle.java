package org.crosswalk.lab.holds;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.lab.sequential.Contrast;
import org.crosswalk.lab.sequential.Receiver;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.model.value.Tau;

/** Judges what one peer of a quiet network shows and holds. */
public final class HoldsOracle {
    /** Each is tested only if those before it hold. */
    public enum Property {
        /** The tables are the meaning of the transactions that are not held. */
        TABLES,
        /** They keep every constraint, and nothing shows that needs a held transaction. */
        ENOUGH,
        /** No hold could be lifted. */
        NEEDED,
        /** Where the rules name one culprit for each fault, just those are held. */
        CULPRITS
    }

    public record Objection(Property broken, String text) {}

    private final Receiver whole;
    private final Plan plan;
    private final Optional<Reading> byTheRules;

    public HoldsOracle(Receiver whole) {
        this.whole = whole;
        plan = whole.plan();
        byTheRules = holdCulprits(new Reading(whole, Set.of())).flatMap(HoldsOracle::liftWhatCanBe);
    }

    /** Whether the rules fix one set of holds here. */
    public boolean isExact() {
        return byTheRules.isPresent();
    }

    /** The list of holds does not tell an own transaction from its echo, so either may be meant. */
    public Optional<Objection> judge(Tables shown, Set<String> heldIds) {
        List<List<Writer>> choices = new ArrayList<>();
        for (String id : heldIds) {
            int colon = id.indexOf(':');
            Tau txn = Tau.stamp(Long.parseLong(id.substring(colon + 1)), plan.peer(id.substring(0, colon)));
            Writer all = Writer.whole(txn, plan);
            choices.add(all.isRemote() || !hasEcho(txn) ? List.of(all) : List.of(Writer.echoOf(txn), all));
        }
        List<Objection> objections = new ArrayList<>();
        for (List<Writer> held : Lists.cartesianProduct(choices)) {
            Optional<Objection> objection = judge(shown, new Reading(whole, Set.copyOf(held)));
            if (objection.isEmpty()) {
                return objection;
            }
            objections.add(objection.get());
        }
        return objections.stream().max(Comparator.comparing(Objection::broken));
    }

    private Optional<Objection> judge(Tables shown, Reading reading) {
        String holds = "%s holds %s".formatted(shown.peer().name(), names(reading.held()));
        BiFunction<Property, String, Objection> objection =
                (broken, text) -> new Objection(broken, holds + ", but " + text);
        return Contrast.of("the others mean other tables", Contrast.rows(reading.tables()), Contrast.rows(shown))
                .map(text -> objection.apply(Property.TABLES, text))
                .or(() -> reading.faults().stream()
                        .findFirst()
                        .map(fault -> objection.apply(Property.ENOUGH, fault.text())))
                .or(() -> needless(reading)
                        .map(writer -> objection.apply(Property.NEEDED, writer.name(plan) + " could be lifted")))
                .or(() -> byTheRules
                        .filter(expected -> !decisive(expected).equals(decisive(reading)))
                        .map(expected ->
                                objection.apply(Property.CULPRITS, "the rules hold " + names(expected.held()))));
    }

    /** Empty if some fault on the way has no plain culprit. */
    private static Optional<Reading> holdCulprits(Reading reading) {
        List<Fault> faults = reading.faults();
        if (faults.stream().anyMatch(fault -> fault.culprit() == null) || isArguable(reading, faults)) {
            return Optional.empty();
        } else if (faults.isEmpty()) {
            return Optional.of(reading);
        }
        Set<Writer> culprits = faults.stream().map(Fault::culprit).collect(Collectors.toSet());
        checkState(!reading.held().containsAll(culprits), "holding the culprits leaves their faults: %s", faults);
        return holdCulprits(reading.with(culprits));
    }

    private static boolean isArguable(Reading reading, List<Fault> faults) {
        return faults.stream().noneMatch(fault -> fault.kind() == Fault.Kind.NEEDS_A_HELD_ONE)
                && (new Followers(reading).hasArguableOne() || new Foundlings(reading).hasArguableOne());
    }

    /** The oldest first, until none can be. Empty if the rules leave it open whether one is lifted. */
    private static Optional<Reading> liftWhatCanBe(Reading reading) {
        for (Writer writer : decisive(reading)) {
            Reading lifted = reading.without(writer);
            if (lifted.faults().isEmpty()) {
                return lifted.isInDoubt() ? Optional.empty() : liftWhatCanBe(lifted);
            }
        }
        return Optional.of(reading);
    }

    /** The oldest hold that can be lifted. */
    private static Optional<Writer> needless(Reading reading) {
        return decisive(reading).stream()
                .filter(writer -> !reading.without(writer).isInDoubt())
                .findFirst();
    }

    /** Behind a hold under {@code strict_order}, a transaction may be listed even if it does nothing here. */
    private static SortedSet<Writer> decisive(Reading reading) {
        Followers followers = new Followers(reading);
        return new TreeSet<>(Sets.filter(reading.held(), writer -> !followers.isBehindAStrictHold(writer.txn())));
    }

    private boolean hasEcho(Tau txn) {
        return whole.inputs().anyMatch(input -> Writer.of(input, plan).equals(Writer.echoOf(txn)));
    }

    private List<String> names(Set<Writer> writers) {
        return writers.stream().sorted().map(writer -> writer.name(plan)).toList();
    }
}
