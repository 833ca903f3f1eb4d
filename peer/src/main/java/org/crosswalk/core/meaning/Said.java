package org.crosswalk.core.meaning;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.crosswalk.core.program.Atlas;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;

/**
 * All that one item's rules give at one moment. It is also all that they remember.
 *
 * @param earlier the last few returns that it no longer gives. An undo can bring one back
 * @param erasures the deletes and NULLs that it passes on in this transaction
 * @param told the placeholders that it has ever copied to each peer
 * @param lapses the matches that have ended, and whose corrections it still sends
 * @param stoppedAt the mapping at which it has stopped the chase, or -1
 * @param flips how often it has taken back a claim in this transaction
 * @param withheld if it has flipped too often, the hash of what it would say instead; else 0
 * @param lag if it has taken back a deduction in this transaction, by how much the round must exceed the depth of another, plus {@link Tau#ROUNDS}; else 0
 * @param starts for each counted claim in turn, the transaction that its match came with, or 0 if that is not known. No rule reads them
 */
public record Said(
        List<Given> claims,
        List<Given> earlier,
        List<Given> erasures,
        List<Told> told,
        List<Lapse> lapses,
        int stoppedAt,
        int flips,
        int withheld,
        int lag,
        List<Tau> starts) {
    /** Among the stored flips. Format 10 has stored no starts. */
    private static final int HAS_STARTS = 32;

    /** An id went into a key or a reference without its name. The peer may have entered rows under it, and cannot find the real id by itself. */
    public record Told(int peer, Value placeholder, boolean isId) {}

    /** A hash of a cell at home, and when the last match that led there ended. */
    public record Lapse(long cell, Tau ended) {}

    /** Takes one event for the addressee of a claim. For a counted claim, the kind is {@link State#START} or {@link State#END}, and an end's birth is its start. */
    public interface Sink {
        void accept(Given given, int kind, Claim body);
    }

    public static final Said NOTHING =
            new Said(List.of(), List.of(), List.of(), List.of(), List.of(), -1, 0, 0, 0, List.of());

    Said saying(List<Given> others, List<Given> passed) {
        return new Said(others, earlier, passed, told, lapses, stoppedAt, flips, withheld, lag, starts);
    }

    Said restrained(int flipped, int lagging) {
        return flipped == flips && lagging == lag
                ? this
                : new Said(claims, earlier, erasures, told, lapses, stoppedAt, flipped, withheld, lagging, starts);
    }

    Said withholding(int mapping, int hash) {
        return new Said(claims, earlier, erasures, told, lapses, mapping, flips, hash, lag, starts);
    }

    /** With the starts that it has if it follows the other at this tau. */
    public Said after(Said last, Tau tau) {
        Map<Object, Tau> known = last.startsByClaim();
        List<Tau> all = new ArrayList<>(0);
        for (Given given : claims) {
            if (given.isCounted()) {
                all.add(
                        !known.isEmpty() && known.get(given.identity()) instanceof Tau start
                                ? start
                                : given.claim().heldWith(tau, false));
            }
        }
        return all.equals(starts)
                ? this
                : new Said(claims, earlier, erasures, told, lapses, stoppedAt, flips, withheld, lag, all);
    }

    private Map<Object, Tau> startsByClaim() {
        if (starts.isEmpty()) {
            return Map.of();
        }
        Map<Object, Tau> known = new HashMap<>();
        int next = 0;
        for (Given given : claims) {
            if (given.isCounted()) {
                known.put(given.identity(), starts.get(next++));
            }
        }
        return known;
    }

    /** What the next transaction finds. */
    public Said settled() {
        return (erasures.isEmpty() ? this : saying(claims, List.of())).restrained(0, 0);
    }

    /** Gives the events that lead from this to the next. The births that are {@code dead} were deleted at their origin. */
    public void changeTo(Said next, Stamps dead, Sink sink) {
        changeTo(next, dead, false, sink);
    }

    /** Events are not stored where they are sent, but worked out again to take them back. So this is part of the format. */
    public void changeTo(Said next, Stamps dead, boolean asInFormat11, Sink sink) {
        Map<Object, Given> old = claims.isEmpty() ? Map.of() : new LinkedHashMap<>();
        for (Given given : differingFrom(next)) {
            old.put(given.identity(), given);
        }
        for (Given given : next.differingFrom(this)) {
            Given was = old.isEmpty() ? null : old.remove(given.identity());
            if (was == null
                    || (was.claim().exists()
                            && was.claim().flags() != given.claim().flags())
                    || !was.claim().root().equals(given.claim().root())) {
                sink.accept(given, State.START, given.claim());
            } else if (!was.claim().equals(given.claim())) {
                sink.accept(given, State.CHANGE, was.claim().changeTo(given.claim()));
            }
        }
        Map<Object, Tau> known = old.isEmpty() ? Map.of() : startsByClaim();
        for (Given was : old.values()) {
            Claim claim = was.claim();
            boolean isDeleted = claim.latest().isSome()
                    && dead.has(claim.birth())
                    && (!asInFormat11 || claim.root().equals(claim.birth().txn()));
            sink.accept(
                    was,
                    State.END,
                    was.isCounted()
                            ? Claim.patch(known.getOrDefault(was.identity(), Tau.NONE), 0, Claim.NOTHING.cells())
                            : !isDeleted && !asInFormat11 && next.givesElsewhere(was)
                                    ? claim.movedAway()
                                    : claim.ended(isDeleted));
        }
        for (Given erasure : next.erasures) {
            if (!erasures.contains(erasure)) {
                sink.accept(erasure, erasure.head() == Plan.SCOUT ? erasure.line() : State.ERASE, erasure.claim());
            }
        }
    }

    private boolean givesElsewhere(Given support) {
        return support.claim().exists()
                && claims.stream()
                        .anyMatch(given -> given.claim().is(Claim.MOVED)
                                && given.line() == support.line()
                                && given.head() == support.head()
                                && !given.row().equals(support.row()));
    }

    /** Without its supports round a recursion that the other lacks, or has at a lesser depth. It is itself if there are none. */
    public Said within(Said other, Atlas atlas) {
        Map<Object, Integer> depths = new HashMap<>();
        other.claims.forEach(given ->
                depths.merge(List.of(given.head(), given.row()), given.claim().depth(), Math::max));
        List<Given> kept = claims.stream()
                .filter(given -> !given.claim().exists()
                        || !atlas.recursion.paces(given.head())
                        || depths.getOrDefault(List.of(given.head(), given.row()), 0)
                                >= given.claim().depth())
                .toList();
        return kept.size() == claims.size() ? this : saying(kept, erasures);
    }

    /** Whether one of the other's supports round a recursion is gone, or is deeper. */
    public boolean hasLostFrom(Said other, Atlas atlas) {
        Set<Object> kept = new HashSet<>();
        within(other, atlas).claims.stream()
                .filter(given -> given.claim().exists())
                .forEach(given -> kept.add(List.of(given.head(), given.row())));
        return other.claims.stream()
                .anyMatch(given -> given.claim().exists()
                        && atlas.recursion.paces(given.head())
                        && !kept.contains(List.of(given.head(), given.row())));
    }

    /** At least those of its claims that the other lacks. Mostly the two have the same order. */
    List<Given> differingFrom(Said other) {
        List<Given> differing = new ArrayList<>(claims.size());
        for (int i = 0; i < claims.size(); i++) {
            if (i >= other.claims.size() || !claims.get(i).equals(other.claims.get(i))) {
                differing.add(claims.get(i));
            }
        }
        return differing;
    }

    public Encoder write(Encoder out, Tau txn) {
        out.signed(stoppedAt).number(lag << 6 | HAS_STARTS | flips).signed(withheld);
        Packing packing = new Packing(txn);
        for (List<Given> some : List.of(claims, earlier, erasures)) {
            out.number(some.size());
            for (Given given : some) {
                packing.write(out.number(given.peer()).number(given.head()), given.row());
                packing.write(out, given.subject());
                packing.write(out.fixed32(given.line()).fixed32(given.source()), given.claim());
            }
        }
        starts.forEach(start -> out.tau(start, txn));
        return out.list(told, one -> out.number(one.peer).value(one.placeholder).flag(one.isId))
                .list(lapses, lapse -> out.fixed64(lapse.cell).tau(lapse.ended));
    }

    public static Said read(Decoder in, Tau txn) {
        int stoppedAt = (int) in.signed();
        int flips = in.integer();
        int withheld = (int) in.signed();
        Packing packing = new Packing(txn);
        Supplier<Given> given = () -> new Given(
                in.integer(),
                in.integer(),
                packing.readKey(in),
                packing.readKey(in),
                in.fixed32(),
                in.fixed32(),
                packing.readClaim(in));
        List<Given> claims = in.list(given);
        List<Given> earlier = in.list(given);
        List<Given> erasures = in.list(given);
        List<Tau> starts = new ArrayList<>(0);
        for (Given each : claims) {
            if (each.isCounted()) {
                starts.add((flips & HAS_STARTS) == 0 ? Tau.NONE : in.tau(txn));
            }
        }
        return new Said(
                claims,
                earlier,
                erasures,
                in.list(() -> new Told(in.integer(), in.value(), in.flag())),
                in.list(() -> new Lapse(in.fixed64(), in.tau())),
                stoppedAt,
                flips % HAS_STARTS,
                withheld,
                flips >> 6,
                starts);
    }
}
