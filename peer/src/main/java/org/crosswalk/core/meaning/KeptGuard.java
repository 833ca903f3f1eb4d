package org.crosswalk.core.meaning;

/** The support by which a peer keeps a guard, such as an enrolment, until it hears of its end. */
public final class KeptGuard {
    private KeptGuard() {}

    /** It outlasts the guard's delete. An accepted one ends own supports, and one at the origin ends the copies that do not linger. */
    public static Claim of(Claim support) {
        return new Claim(
                support.birth(),
                support.support(),
                support.homes(),
                support.latest(),
                Math.max(1, support.depth()),
                support.flags() | Claim.LINGERS,
                support.member(),
                support.cells());
    }
}
