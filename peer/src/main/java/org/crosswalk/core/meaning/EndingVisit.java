package org.crosswalk.core.meaning;

import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import org.crosswalk.core.program.Numbers;
import org.crosswalk.core.program.Target;
import org.crosswalk.core.program.Version;
import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.value.Expression;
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

    /** A copy that this peer has kept may have outlasted the guard of its way home. Its ghost then goes on speaking as it did last. */
    static void speakForKeptCopies(Speaker speaker, Tables now, List<Given> claims) {
        for (Life life : now.world.sibling(speaker.rel, speaker.key).lives(speaker.rel)) {
            if (!life.isLive()
                    && !life.isRekeyed
                    && life.statements.getFirst().claim().is(Claim.KEPT_COPY)) {
                speak(
                        speaker,
                        now.before(life.left),
                        now.ghost(speaker.rel, new Image.Piece(speaker.key, life)),
                        claims);
            }
        }
    }

    private void speak() {
        Tables atArrival = now.before(row.life().since.inRound(Tau.ROUNDS));
        if (row.life().since.isBefore(speaker.txn)) {
            for (Join join : speaker.rules.joins(atArrival.resolved(row), false, atArrival)) {
                if (wayBack(join) instanceof Target back
                        && Match.all(join, row, now, null).isEmpty()) {
                    Match.all(join, atArrival.resolved(row), atArrival, atArrival)
                            .forEach(former -> recall(former, back));
                }
            }
        }
    }

    /** The head through whose table alone the row has come, and not from that campus's own insert; or null. */
    private @Nullable Target wayBack(Join join) {
        return join.rule.targets.stream()
                .filter(target -> !join.rule.deduces
                        && target.anchor == join.start
                        && row.witnesses().stream()
                                .allMatch(witness -> Derivation.hasBeenThere(target, witness)
                                        && !isOfCampus(witness.claim().root(), target.peer)))
                .findFirst()
                .orElse(null);
    }

    private boolean isOfCampus(Tau insert, int campus) {
        String origin = speaker.plan.peerName(insert.origin());
        return insert.origin() == campus
                || (speaker.plan.atlas.numbers.isLaptop(origin)
                        && speaker.plan.atlas.numbers.linksOf(origin).containsKey(speaker.plan.peerName(campus)));
    }

    private void recall(Match former, Target back) {
        Join join = former.join();
        for (int atom = 0; atom < former.rows().length; atom++) {
            Tau end = endOf(former, atom);
            if (end.isSome() && guardsEachWayIn(former, atom, back)) {
                Tables then = now.before(end);
                for (Match match : Match.all(join, then.resolved(row), then, then)) {
                    for (Target target : join.rule.targets) {
                        if (target.anchor == join.start && !match.isBroken()) {
                            Claimant.give(speaker, then, target, match, row.life());
                        }
                    }
                }
                return;
            }
        }
    }

    /** When a row of the match was deleted at its origin; or none. */
    private Tau endOf(Match former, int atom) {
        return now.current(former.rows()[atom]) instanceof Image guard && guard.life().isDead
                ? guard.life().left
                : Tau.NONE;
    }

    /** Whether the campus has had the row only by copies of this guard. The row then cannot outlast that. */
    private boolean guardsEachWayIn(Match former, int atom, Target back) {
        Numbers numbers = speaker.plan.atlas.numbers;
        String campus = back.rule.mapping.target();
        Mapping.Atom guard = back.rule.body.get(atom);
        BiPredicate<Mapping, Mapping.Atom> isSame = names(guard, campus)
                ? (_, other) -> names(other, campus)
                : (mapping, other) -> back.isGuard[atom]
                        && choice(back.rule.mapping, guard) instanceof List<Object> choice
                        && choice.equals(choice(mapping, other))
                        && constants(other).equals(constants(guard))
                        && hasCopy(numbers.table(mapping.source(), other.table().name()), former.rows()[atom]);
        return numbers.versionsOf(back.peer).stream()
                .map(Version::mapping)
                .filter(mapping -> mapping.target().equals(campus)
                        && !numbers.isLaptop(mapping.source())
                        && mapping.head().stream()
                                .anyMatch(head -> head.table()
                                        .name()
                                        .equals(back.atom.table().name())))
                .allMatch(mapping -> mapping.body().stream().anyMatch(other -> isSame.test(mapping, other)));
    }

    private static boolean names(Mapping.Atom atom, String campus) {
        return constants(atom).contains(new Literal(new Value.Text(campus)));
    }

    private static Set<Expression> constants(Mapping.Atom atom) {
        return atom.terms().stream()
                .map(Mapping.Term::value)
                .filter(Literal.class::isInstance)
                .collect(Collectors.toSet());
    }

    /** For each column of its key a constant, or the names of the columns that give it. Null if one is free, so that another row can stand in. */
    private static @Nullable List<Object> choice(Mapping mapping, Mapping.Atom atom) {
        List<Object> choice = atom.terms().stream()
                .filter(term -> atom.table().key().contains(term.column()))
                .map(term -> term.value() instanceof Literal ? term.value() : (Object) columnsWith(term, mapping, atom))
                .toList();
        return choice.size() < atom.table().key().size() || choice.contains(Set.of()) ? null : choice;
    }

    private static Set<String> columnsWith(Mapping.Term variable, Mapping mapping, Mapping.Atom except) {
        return mapping.body().stream()
                .filter(atom -> !atom.equals(except))
                .flatMap(atom -> atom.terms().stream()
                        .filter(term -> term.value().equals(variable.value()))
                        .map(term -> atom.table().columns().get(term.column()).name()))
                .collect(Collectors.toSet());
    }

    private boolean hasCopy(int table, Image guard) {
        return guard.support()
                .route()
                .tables()
                .anyMatch(earlier -> earlier == table || speaker.plan.atlas.leads(earlier, table));
    }
}
