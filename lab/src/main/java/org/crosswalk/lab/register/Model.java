package org.crosswalk.lab.register;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * What each peer is to show. While one is offline, each has a database of its own, and an edit goes to the row with the same tracer in the others. It
 * leaves out the edits for which the promises allow a hold, or a difference between campuses.
 */
final class Model {
    /** During an outage, a peer has given this name to a row or taken it away, perhaps only by a cascade. */
    private record Claim(String peer, Name name, boolean isCascade) {}

    private final Consortium consortium;
    private Register whole = Register.EMPTY;
    private final Map<String, Register> known = new TreeMap<>();
    private final List<Claim> claims = new ArrayList<>();
    private @Nullable String offline;
    private int tracers;
    private boolean haveRenamesCrossed;

    Model(Consortium consortium) {
        this.consortium = consortium;
    }

    Model copy() {
        Model copy = new Model(consortium);
        copy.whole = whole;
        copy.known.putAll(known);
        copy.claims.addAll(claims);
        copy.offline = offline;
        copy.tracers = tracers;
        copy.haveRenamesCrossed = haveRenamesCrossed;
        return copy;
    }

    @Nullable
    String offline() {
        return offline;
    }

    /** With null, all are online. */
    void setOffline(@Nullable String peer) {
        offline = peer;
        claims.clear();
        known.clear();
        if (peer != null) {
            consortium.shapes().keySet().forEach(each -> known.put(each, whole));
        }
    }

    Register shownAt(String peer) {
        Register all = known.getOrDefault(peer, whole);
        return consortium.seesOnlyVisitors(peer) ? all.visitors() : all;
    }

    boolean allows(String peer, Act act) {
        return shownAt(peer).takes(act)
                && (offline == null ? whole.takes(act) && countsEverywhere(peer, act) : allowsInOutage(peer, act));
    }

    /** A value may be set whatever has become of its row elsewhere. Names must mean the same on both sides. */
    private boolean allowsInOutage(String peer, Act act) {
        if (!consortium.reach(peer, offline).stream()
                .allMatch(other -> consortium.reach(other, offline).contains(peer))) {
            return false;
        } else if (act.verb() == Act.Verb.SET) {
            return !act.cells().containsValue(Value.NULL);
        }
        return unseenClaims(peer, act).allMatch(claim -> claim.isCascade && renamesAParent(act))
                && whole.takes(act)
                && countsEverywhere(peer, act);
    }

    private Stream<Claim> unseenClaims(String peer, Act act) {
        return claims.stream()
                .filter(claim -> !consortium.reach(claim.peer, offline).contains(peer))
                .filter(claim -> Stream.of(act.row(), act.to())
                        .anyMatch(name -> name.isOrIsUnder(claim.name) || claim.name.isOrIsUnder(name)));
    }

    private static boolean renamesAParent(Act act) {
        return act.verb() == Act.Verb.RENAME && act.row().kind() != Kind.EXAM;
    }

    /** Whether the two sides of an outage have each renamed a parent of one exam. That may be held. */
    boolean haveRenamesCrossed() {
        return haveRenamesCrossed;
    }

    private boolean countsEverywhere(String peer, Act act) {
        if (act.verb() == Act.Verb.ENTER) {
            return act.row().kind() != Kind.STUDENT || !consortium.seesOnlyVisitors(peer);
        }
        if (takesOver(peer, act)) {
            // While its origin is away, a third peer rightly has a row under both keys.
            return consortium.policy() == Consortium.Policy.ACCEPT_DELETES && (offline == null || offline.equals(peer));
        }
        boolean isAccepted = consortium.policy() == Consortium.Policy.ACCEPT_DELETES && offline == null;
        boolean isOwn = whole.row(act.row()).author().equals(peer);
        List<String> others = whole.childrenOf(act.row())
                .map(Register.Row::author)
                .filter(author -> !author.equals(peer))
                .toList();
        boolean seesAllExams = shownAt(peer).childrenOf(act.row()).count()
                == whole.childrenOf(act.row()).count();
        return switch (act.verb()) {
            case SET ->
                isAccepted
                        || (isOwn && !whole.row(act.row()).isCorrected())
                        || !act.cells().containsValue(Value.NULL);
            case DELETE -> isAccepted || (isOwn && others.isEmpty());
            case RENAME ->
                act.row().kind() == Kind.EXAM
                        ? isOwn
                                || (consortium.shape(peer).hasId(Kind.EXAM)
                                        && consortium.policy() != Consortium.Policy.VISITS)
                        : isOwn
                                && others.stream()
                                        .allMatch(author -> consortium.shape(author).refersById
                                                || (seesAllExams
                                                        && consortium
                                                                .reach(peer, null)
                                                                .contains(author)));
            case ENROL ->
                consortium.policy() == Consortium.Policy.VISITS
                        && peer.equals(consortium.home())
                        && isOwn
                        && others.isEmpty();
            case ID, ENTER -> consortium.shape(peer).hasId(act.row().kind());
        };
    }

    /** A new key for another peer's row is a delete and an insert. */
    boolean takesOver(String peer, Act act) {
        return act.verb() == Act.Verb.RENAME
                && !consortium.shape(peer).hasId(act.row().kind())
                && !whole.row(act.row()).author().equals(peer);
    }

    /** Only if it {@link #allows} that. */
    void take(String peer, Act act) {
        tracers++;
        haveRenamesCrossed |=
                renamesAParent(act) && unseenClaims(peer, act).findAny().isPresent();
        int tracer = act.verb() == Act.Verb.SET ? shownAt(peer).row(act.row()).tracer() : tracers;
        boolean takesOver = takesOver(peer, act);
        UnaryOperator<Register> edit = register -> act.verb() != Act.Verb.SET
                ? register.after(act, peer, tracer)
                        .enteredBy(
                                peer,
                                row -> takesOver
                                        && row.isOrIsUnder(act.to())
                                        && !consortium.shape(peer).hasId(row.kind()))
                : register.nameOf(tracer) instanceof Name name
                        ? register.after(new Act(Act.Verb.SET, name, act.cells()), peer, tracer)
                        : register;
        whole = edit.apply(whole);
        if (offline != null && act.verb() != Act.Verb.SET) {
            claims.addAll(List.of(new Claim(peer, act.row(), false), new Claim(peer, act.to(), false)));
            if (act.verb() == Act.Verb.RENAME) {
                whole.rows().keySet().stream()
                        .filter(name -> name.parents().contains(act.to()))
                        .forEach(exam -> claims.add(new Claim(peer, exam.after(act.to(), act.row()), true)));
            }
        }
        consortium
                .reach(peer, offline)
                .forEach(other -> known.computeIfPresent(other, (_, register) -> edit.apply(register)));
    }
}
