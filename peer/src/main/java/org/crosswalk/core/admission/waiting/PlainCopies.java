package org.crosswalk.core.admission.waiting;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.crosswalk.core.admission.reach.GuardCopies;
import org.crosswalk.core.admission.reach.Guards;
import org.crosswalk.core.meaning.Head;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.meaning.World;
import org.crosswalk.core.replay.Change;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;

/** The guard rows of one stuck message that {@linkplain GuardCopies open no mapping}, such as enrolments at campuses on another branch. */
final class PlainCopies {
    /** What one mapping says of one subject at one moment. */
    private record Group(int mapping, Tau tau, Value subject) {}

    private final Plan plan;
    private final Map<Group, Boolean> isPlain = new HashMap<>();

    PlainCopies(
            Plan plan,
            World world,
            Guards guards,
            Constants constants,
            Predicate<Tau> isUnsettled,
            List<Change> changes) {
        this.plan = plan;
        for (Change change : changes) {
            if (isCopy(change)) {
                Head head = plan.head(change.head);
                Group group = group(change);
                boolean mayBePlain = change.kind == State.START
                        && change.count > 0
                        && change.body.exists()
                        && isPlain.getOrDefault(group, true);
                Map<Value, Boolean> isSettled = new HashMap<>();
                if (mayBePlain) {
                    // Another origin's rows may have been distrusted on the way.
                    guards.forEach(
                            world,
                            group.subject,
                            (constant, life) -> isSettled.merge(
                                    constant,
                                    life.isLive()
                                            && life.birth().origin()
                                                    == change.body.birth().origin()
                                            && !isUnsettled.test(life.since()),
                                    Boolean::logicalAnd));
                }
                isPlain.put(
                        group,
                        mayBePlain
                                && new GuardCopies(
                                                plan,
                                                constants::hasSingleSources,
                                                change.key[1 - head.subjectPlace()],
                                                change.body.route(),
                                                isSettled)
                                        .opensNothing(head));
            }
        }
    }

    private boolean isCopy(Change change) {
        return change.head != Plan.SCOUT
                && change.key.length == 2
                && GuardCopies.copiedBy(plan.head(change.head)) != null;
    }

    private Group group(Change change) {
        return new Group(
                change.head / Plan.HEADS - 1,
                change.tau,
                change.key[plan.head(change.head).subjectPlace()]);
    }

    boolean has(Change change) {
        return !isPlain.isEmpty() && isCopy(change) && isPlain.getOrDefault(group(change), false);
    }

    /** Whether it only counts a row once more beside them, as it does the student beside each enrolment. */
    boolean isRepeatedBeside(Change change) {
        if (isPlain.isEmpty()
                || change.head == Plan.SCOUT
                || change.kind != Change.COUNT
                || change.count < 0
                || change.key.length != plan.head(change.head).key.size()
                || plan.head(change.head).subjectPlace() < 0) {
            return false;
        }
        Group group = group(change);
        return isPlain.getOrDefault(group, false)
                && Arrays.stream(plan.heads(group.mapping))
                        .map(GuardCopies::copiedBy)
                        .filter(Objects::nonNull)
                        .noneMatch(plan.head(change.head)::needs);
    }
}
