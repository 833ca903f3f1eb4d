package org.crosswalk.core.meaning;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.crosswalk.model.value.Tau;

/** Holds back what a speaker wants to say, so that each transaction comes to rest and no deductions support each other. */
final class Restraint {
    private final Speaker speaker;
    private final Plan plan;
    private final Rel rel;
    /** An item that takes back claims more often than this in one transaction stays as it is, and reports a stopped chase. */
    private static final int MOST_FLIPS = 8;

    Restraint(Speaker speaker) {
        this.speaker = speaker;
        plan = speaker.plan;
        rel = speaker.rel;
    }

    Said apply(Said wanted, Said last, int round, Doubt doubt) {
        if (round >= plan.atlas.lastRound) {
            return withholding(wanted, last.claims(), last.erasures(), last.flips());
        } else if (last.withheld() != 0 && last.flips() == 0 && fingerprint(wanted) == last.withheld()) {
            return last.saying(last.claims(), wanted.erasures());
        }
        boolean isUndecided = speaker.isUndecided;
        int lag = rel.isBindings ? doubt.asLag() : plan.atlas.recurses() ? lag(last, round) : 0;
        Said said =
                bounded(lag == 0 ? wanted : paced(wanted, last, round, lag), last, !rel.isBindings && lag > last.lag());
        if (isUndecided && said.withheld() == 0) {
            said = said.withholding(said.stoppedAt(), fingerprint(speaker.wanted(said)));
        }
        return said.restrained(said.flips(), lag);
    }

    /** What rested on a deduction that is taken back now, and is deeper by n, is gone in n rounds. */
    private int lag(Said last, int round) {
        int lag = last.lag();
        for (Given was : last.claims()) {
            if (isDeduced(was) && !(speaker.deduction(was) instanceof Given is && !isDeeper(is, was))) {
                lag = Math.max(lag, Tau.ROUNDS + round - was.claim().depth());
            }
        }
        return lag;
    }

    /** A new or deeper deduction waits until it cannot rest on one that was taken back. So no rows are left supporting each other. */
    private Said paced(Said wanted, Said last, int round, int lag) {
        Map<Object, Given> standing = new HashMap<>();
        last.claims().stream().filter(Restraint::isDeduced).forEach(was -> standing.put(Deduction.fact(was), was));
        List<Given> ripe = new ArrayList<>();
        for (Given given : wanted.claims()) {
            int due = Math.min(lag - Tau.ROUNDS + given.claim().depth(), plan.atlas.lastRound);
            if (due <= round
                    || !isDeduced(given)
                    || (standing.get(Deduction.fact(given)) instanceof Given was && !isDeeper(given, was))) {
                ripe.add(given);
            } else {
                speaker.alarm = speaker.alarm == 0 ? due : Math.min(speaker.alarm, due);
            }
        }
        return wanted.saying(ripe, wanted.erasures());
    }

    private static boolean isDeduced(Given given) {
        return given.claim().is(Claim.DEDUCED);
    }

    /** A return can end its own match also round a recursion. */
    private boolean canFlip(Given given) {
        return plan.atlas.canFlip(given.head()) || given.isReturn();
    }

    /** Deductions that go one after another, for one loss, count once. That is when the speaker {@code fallsBehind}. */
    private Said bounded(Said wanted, Said last, boolean fallsBehind) {
        if ((last.claims().isEmpty() && last.flips() < MOST_FLIPS)
                || wanted.claims().equals(last.claims())) {
            return wanted.restrained(last.flips(), 0);
        }
        Map<Object, Given> next = new HashMap<>();
        for (Given given : wanted.claims()) {
            next.put(given.place(), given);
        }
        if (last.flips() < MOST_FLIPS) {
            boolean takesBack = fallsBehind;
            for (Given was : last.claims()) {
                takesBack = takesBack
                        || (canFlip(was)
                                && !(next.get(was.place()) instanceof Given is
                                        && (isDeeper(is, was) || is.equals(was) || bindsAlike(is, was))));
            }
            return wanted.restrained(last.flips() + (takesBack ? 1 : 0), 0);
        }
        // From here on its claims can only deepen or end.
        List<Given> kept = last.claims().stream()
                .filter(was -> canFlip(was) && !isDeduced(was) && next.containsKey(was.place()))
                .map(was -> next.get(was.place()) instanceof Given is && isDeeper(is, was) ? is : was)
                .distinct()
                .toList();
        Set<Object> facts = last.claims().stream()
                .filter(Restraint::isDeduced)
                .map(Deduction::fact)
                .collect(Collectors.toSet());
        kept = Speaker.both(
                wanted.claims().stream()
                        .filter(given -> isDeduced(given) ? facts.contains(Deduction.fact(given)) : !canFlip(given))
                        .toList(),
                kept);
        return withholding(wanted, kept, wanted.erasures(), last.flips());
    }

    static boolean isDeeper(Given one, Given other) {
        return one.claim().depth() > other.claim().depth();
    }

    /** It stays so until what it would say changes in a later transaction. */
    private Said withholding(Said wanted, List<Given> kept, List<Given> passed, int flips) {
        Said said = wanted.saying(kept, passed).restrained(flips, 0);
        if (kept.equals(wanted.claims())) {
            return said;
        }
        int mapping = wanted.claims().stream()
                .mapToInt(given -> given.head() / Plan.HEADS - 1)
                .reduce(0, Math::max);
        return said.withholding(mapping, fingerprint(speaker.wanted(said)));
    }

    /** It must be the same in later transactions, in which a withheld binding would no longer be {@link Claim#LOOKED_UP}. */
    private static int fingerprint(Said said) {
        return said.claims().stream().map(Restraint::asLater).toList().hashCode() | 1;
    }

    private static Given asLater(Given given) {
        Claim claim = given.claim();
        return claim.canBeHeld()
                ? given
                : new Given(
                        given.peer(),
                        given.head(),
                        given.row(),
                        given.subject(),
                        given.line(),
                        given.source(),
                        Claim.patch(claim.birth(), 0, claim.cells()));
    }

    private static boolean bindsAlike(Given one, Given other) {
        return one.head() == Plan.SCOUT
                && one.subject().isEmpty()
                && one.claim().cell(Binding.FOUND) instanceof Cell is
                && other.claim().cell(Binding.FOUND) instanceof Cell was
                && is.value().equals(was.value());
    }
}
