package org.crosswalk.core.meaning;

import java.util.List;

/**
 * A delete ends the copies that are there at its time. One that a later enrolment has brought round an absent peer stays until that is back, and must not
 * become one with a resit under its key. Its home has only one row under that key, so the later entry ends the earlier as its delete would have.
 */
final class FormerOwners {
    private FormerOwners() {}

    static List<Statement> without(Rel rel, List<Statement> inputs) {
        for (int i = 1; !rel.isParent && i < inputs.size(); i++) {
            if (!inputs.get(i).claim().birth().equals(inputs.getFirst().claim().birth())) {
                return State.minus(inputs, former -> isCopyOfAnEntry(former) && hasSuccessor(former.claim(), inputs));
            }
        }
        return inputs;
    }

    private static boolean hasSuccessor(Claim former, List<Statement> inputs) {
        Home home = former.homes().getFirst();
        return inputs.stream()
                .filter(FormerOwners::isCopyOfAnEntry)
                .map(Statement::claim)
                .anyMatch(later -> later.birth().origin() == former.birth().origin()
                        && later.birth().txn().isAfter(former.root())
                        && later.homes().getFirst().table() == home.table()
                        && later.homes().getFirst().key().equals(home.key()));
    }

    /** A row that has had another key may be stored at its home beside a newcomer. */
    private static boolean isCopyOfAnEntry(Statement input) {
        Claim claim = input.claim();
        return claim.exists()
                && input.isEntry()
                && !claim.is(Claim.MOVED | Claim.DISPLACED)
                && !claim.homes().isEmpty()
                && claim.homes().getFirst().canMove();
    }
}
