package org.crosswalk.meaning;

import org.crosswalk.meaning.Roles.Role;

/** What a match is worth when some of its rows are ghosts. */
final class Presence {
    /** From the best to the worst. */
    enum Standing {
        LIVE,
        /** It passes on corrections. */
        LEFT,
        /** A guard was deleted here, so it takes its corrections back. */
        WITHDRAWN,
        NONE
    }

    private final Roles roles;
    private final int[][] referrers;
    private final boolean[] isGuard;

    Presence(Roles roles) {
        this.roles = roles;
        referrers = roles.body.positions().mapToObj(roles.body::referrer).toArray(int[][]::new);
        isGuard = new boolean[referrers.length];
        roles.body.positions().forEach(a -> isGuard[a] = roles.isGuard(a));
    }

    boolean isImplied(int atom) {
        return referrers[atom] != null;
    }

    Standing ofPlaced(Claim[] rows) {
        Standing worst = Standing.LIVE;
        for (int a = 0; a < rows.length; a++) {
            if (rows[a].is(Claim.GHOST) && !lingers(rows, a, rows.length)) {
                Standing standing = a == roles.anchor || !rows[a].is(Claim.DELETED) ? Standing.NONE
                        : isGuard[a] ? Standing.WITHDRAWN : roles.of(a) == Role.TWIN ? Standing.LEFT : Standing.NONE;
                worst = standing.compareTo(worst) > 0 ? standing : worst;
            }
        }
        return worst;
    }

    /** A parent that has lost its support still joins its children. If it was deleted at its origin, only those that it had then, and own ones. */
    private boolean lingers(Claim[] rows, int atom, int stepsLeft) {
        if (referrers[atom] == null || rows[atom].is(Claim.DELETED) || atom == roles.anchor && rows[atom].is(Claim.TRACE) || stepsLeft == 0) {
            return false;
        }
        Claim child = rows[referrers[atom][0]];
        Cell reference = child.cells()[referrers[atom][1]];
        return child.is(Claim.GHOST) ? lingers(rows, referrers[atom][0], stepsLeft - 1)
                : !rows[atom].is(Claim.DEAD) || reference.isOwn() || Math.max(reference.stamp(), child.support().arrived()) <= rows[atom].since();
    }

    /** An anchor that has left joins its parents, and the rows that were still there then. It joins none that came after its corrections. */
    Standing ofLeft(Claim[] rows) {
        Claim ghost = rows[roles.anchor];
        long lastEdit = Math.max(ghost.since(), ghost.lastCorrection(false));
        boolean isWithdrawn = false;
        for (int a = 0; a < rows.length; a++) {
            boolean hadGone = rows[a].is(Claim.GHOST) && rows[a].since() < ghost.since() && !isImplied(a) && (roles.of(a) != Role.TWIN || isGuard[a]);
            boolean isStranger = isImplied(a) && rows[a].root() > lastEdit;
            if (a != roles.anchor && (hadGone || isStranger)) {
                return Standing.NONE;
            }
            isWithdrawn |= isGuard[a] && rows[a].is(Claim.DELETED) && rows[a].support().isOwn() && rows[a].since() > ghost.since();
        }
        return isWithdrawn ? Standing.WITHDRAWN : Standing.LEFT;
    }

    /** A child that has left goes on bringing the parent that a correction has moved it to, since that correction stays at home. */
    Standing ofLeftChild(Claim[] rows) {
        int child = referrers[roles.anchor][0];
        for (int a = 0; a < rows.length; a++) {
            if (a != child && rows[a].is(Claim.GHOST) && (rows[a].is(Claim.TRACE) || !isImplied(a) && rows[a].since() < rows[child].since())) {
                return Standing.NONE;
            }
        }
        return !rows[child].is(Claim.DEAD) && rows[child].cells()[referrers[roles.anchor][1]].isCorrection() ? Standing.LIVE : Standing.NONE;
    }

    /** Whether a guard is only what has come back of the row that it lets through. */
    boolean guardsItself(Claim[] rows, long id) {
        for (int a = 0; a < rows.length; a++) {
            boolean isEcho = isGuard[a];
            for (int i = 0; isEcho && i < rows[a].supports().size(); i++) {
                isEcho = rows[a].supports().get(i).homeIn(roles.descent.table, -1) instanceof Support.Home home && home.id() == id;
            }
            if (isEcho) {
                return true;
            }
        }
        return false;
    }
}
