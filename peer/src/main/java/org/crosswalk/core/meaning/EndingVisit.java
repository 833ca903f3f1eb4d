package org.crosswalk.core.meaning;

import java.util.List;
import org.crosswalk.core.program.Target;
import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.value.Expression.Literal;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Sends a row's corrections back while the end of its visit has come only in part. An enrolment's delete ends all its copies at once, but the exams
 * leave route by route. In between an exam has lost its way home, and is no ghost yet. It speaks as that ghost will, so a correction gets home with the rest of its
 * transaction.
 */
record EndingVisit(Speaker speaker, Tables now, Image row) {
    /** After the row's present matches have given these claims. */
    static void speak(Speaker speaker, Tables now, Image row, List<Given> claims) {
        Life life = row.life();
        if (!(life.marks.isEmpty() && life.patches.isEmpty())
                && row.own() == null
                && speaker.plan.circles(row.rel())
                && claims.stream().noneMatch(Given::isReturn)
                && life.isEdited()) {
            new EndingVisit(speaker, now, row).speak();
        }
    }

    private void speak() {
        Tables atArrival = now.before(row.life().since.inRound(Tau.ROUNDS));
        if (row.life().since.isBefore(speaker.txn)) {
            for (Join join : speaker.rules.joins(atArrival.resolved(row), false, atArrival)) {
                if (leadsBack(join) && Match.all(join, row, now, null).isEmpty()) {
                    Match.all(join, atArrival.resolved(row), atArrival, atArrival)
                            .forEach(this::recall);
                }
            }
        }
    }

    /** Whether the row has only come through the target, which has had it only as a visitor. It then cannot outlast her enrolment there. */
    private boolean leadsBack(Join join) {
        return !join.rule.deduces
                && join.rule.targets.stream()
                        .anyMatch(target -> target.anchor == join.start
                                && row.witnesses().stream()
                                        .allMatch(witness -> Derivation.hasBeenThere(target, witness)
                                                && !isOfCampus(witness.claim().root(), target.peer))
                                && takesOnlyVisitors(target));
    }

    private boolean isOfCampus(Tau insert, int campus) {
        String origin = speaker.plan.peerName(insert.origin());
        return insert.origin() == campus
                || (speaker.plan.atlas.numbers.isLaptop(origin)
                        && speaker.plan.atlas.numbers.linksOf(origin).containsKey(speaker.plan.peerName(campus)));
    }

    private boolean takesOnlyVisitors(Target target) {
        String campus = target.rule.mapping.target();
        return speaker.plan.atlas.numbers.versionsOf(target.peer).stream()
                .map(version -> version.mapping())
                .filter(mapping -> mapping.target().equals(campus)
                        && !speaker.plan.atlas.numbers.isLaptop(mapping.source())
                        && mapping.head().stream()
                                .anyMatch(atom -> atom.table()
                                        .name()
                                        .equals(target.atom.table().name())))
                .allMatch(mapping -> mapping.body().stream().anyMatch(atom -> names(atom, campus)));
    }

    private static boolean names(Mapping.Atom atom, String campus) {
        return atom.terms().stream().anyMatch(term -> term.value().equals(new Literal(new Value.Text(campus))));
    }

    private void recall(Match former) {
        Join join = former.join();
        if (deletedEnrolment(former) instanceof Life enrolment) {
            Tables then = now.before(enrolment.left);
            for (Match match : Match.all(join, then.resolved(row), then, then)) {
                for (Target target : join.rule.targets) {
                    if (target.anchor == join.start && !match.isBroken()) {
                        Claimant.give(speaker, then, target, match, row.life());
                    }
                }
            }
        }
    }

    private @Nullable Life deletedEnrolment(Match former) {
        for (int atom = 0; atom < former.rows().length; atom++) {
            if (names(
                            former.join().rule.body.get(atom),
                            former.join().rule.mapping.target())
                    && now.current(former.rows()[atom]) instanceof Image guard
                    && guard.life().isDead) {
                return guard.life();
            }
        }
        return null;
    }
}
