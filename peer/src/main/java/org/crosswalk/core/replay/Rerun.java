package org.crosswalk.core.replay;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.crosswalk.core.meaning.Said;
import org.crosswalk.core.meaning.Speaker;
import org.crosswalk.core.meaning.Stamps;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/**
 * Steps one speaker again from some tau on: there, and then whenever something that it has read changes. What differs from its stored
 * timeline is sent. It is used once: {@link #run}, and then {@link #store}.
 */
final class Rerun {
    private final Replay replay;
    private final Row speaker;
    private final Side side;
    private final BiConsumer<Integer, Stamps> rests;
    private final Reading reading;

    /** The stored timeline and the new one. Both begin with the last saying before the first transaction that is run. */
    private List<Saying> old = List.of();

    private final List<Saying> made = new ArrayList<>();
    /** So many sayings are before the first step, and so the same in both. */
    private int kept;
    /** The first stored saying beyond the horizon that has not been found to stand. */
    private int unconfirmed;
    /** The stored saying that is in force at the present step. */
    private int inForce;

    private Said settled = Said.NOTHING;
    private Tau stoppedAt = Tau.NEVER;
    private Tau putOffFrom = Tau.NEVER;
    private boolean hasLost;

    Rerun(Replay replay, Row speaker, Side side, BiConsumer<Integer, Stamps> rests) {
        this.replay = replay;
        this.speaker = speaker;
        this.side = side;
        this.rests = rests;
        reading = new Reading(replay.rows, speaker, side);
    }

    /** The first tau beyond the horizon at which it has something to send or take back. Its timeline is left as it was from there on. */
    Tau stoppedAt() {
        return stoppedAt;
    }

    /** Round a recursion through other peers: whether it has lost a support. */
    boolean hasLost() {
        return hasLost;
    }

    /** The tau from which it has therefore held new supports back, and must be run again. */
    Tau putOffFrom() {
        return putOffFrom;
    }

    /** Whether it has come to the present, with nothing put off and no other spelling of its key to run. */
    boolean leavesNothing() {
        return stoppedAt.equals(Tau.NEVER)
                && putOffFrom.equals(Tau.NEVER)
                && siblings().isEmpty();
    }

    /** Whether it had said something before its first step. */
    boolean hasSpokenBefore() {
        return kept > 0 && old.get(kept - 1).tau().isSome();
    }

    /** Those that it has read. */
    List<Long> slots() {
        return reading.slots();
    }

    Set<Row> siblings() {
        return reading.siblings();
    }

    /** A wary speaker gives no new support round a recursion, even if it loses none. */
    void run(Tau from, Tau horizon, boolean isWary) {
        old = replay.sayings.since(speaker, side, from.txn());
        while (kept < old.size() && old.get(kept).tau().isBefore(from)) {
            made.add(old.get(kept++));
        }
        unconfirmed = kept;
        while (unconfirmed < old.size() && old.get(unconfirmed).tau().isAtMost(horizon)) {
            unconfirmed++;
        }
        settled = old.getFirst().said().settled();
        for (Tau next = from; !next.equals(Tau.NEVER); ) {
            replay.steps++;
            next = step(side == Side.LOCAL || speaker.rel.isEager() ? next : next.endOfHop(), horizon, isWary);
        }
        keepUnconfirmed();
    }

    /** Returns the tau of the next step, if there is to be one. */
    private Tau step(Tau now, Tau horizon, boolean isWary) {
        Saying stored = unconfirmed < old.size() ? old.get(unconfirmed) : null;
        if (stored != null && stored.tau().isBefore(now)) {
            return Tau.NEVER;
        }
        Said last = made.getLast().at(now);
        settled = made.getLast().tau().isBefore(now.txn()) ? last : settled;
        Speaker step =
                new Speaker(replay.plan, reading.at(now), speaker.rel, speaker.key, side == Side.LOCAL, now.txn());
        Said said = step.step(settled, last, now.round());
        if (!said.erasures().isEmpty()) {
            reading.noteSeeingIds();
        }
        said = speaker.rel.isEager() && side == Side.REMOTE ? lossesFirst(said, now, isWary) : said;
        said = said.after(last, now);
        Saying saying = said.claims().size() == last.claims().size() && said.equals(last)
                ? null
                : new Saying(now, said, step.dead(), null, false);
        Saying same = stored != null && stored.tau().equals(now) ? stored : null;
        if (now.isAfter(horizon) && !events(saying, made.getLast()).equals(events(same, old.get(unconfirmed - 1)))) {
            stoppedAt = now;
            return Tau.NEVER;
        }
        unconfirmed += same == null ? 0 : 1;
        if (saying != null) {
            made.add(made.size() == kept ? saying : replay.sayings.light(saying));
            step.rests.forEach(rests);
        }
        Tau next = Tau.min(reading.nextNews(), replay.plan.editionAfter(now));
        return step.alarm() == 0 ? next : Tau.min(next, now.inRound(step.alarm()));
    }

    private static List<Object> events(@Nullable Saying saying, Saying earlier) {
        List<Object> events = new ArrayList<>();
        if (saying != null) {
            saying.emit(earlier, 1, (peer, change) -> events.add(List.of(peer, change, change.count)));
        }
        return events;
    }

    /** What takes a lost support's place may rest on it. Sent together, the two would chase each other round the peers until the last round. */
    private Said lossesFirst(Said said, Tau now, boolean isWary) {
        while (inForce + 1 < old.size() && old.get(inForce + 1).tau().isAtMost(now)) {
            inForce++;
        }
        Said sent = old.get(inForce).said();
        hasLost = hasLost || said.hasLostFrom(sent, replay.plan.atlas);
        Said less = hasLost || isWary ? said.within(sent, replay.plan.atlas) : said;
        if (hasLost || !less.equals(said)) {
            putOffFrom = Tau.min(putOffFrom, now);
        }
        return less;
    }

    /** What lies beyond the place at which it has stopped stays as it was sent. */
    private void keepUnconfirmed() {
        if (unconfirmed < old.size()) {
            Saying first = old.get(unconfirmed);
            Saying before = old.get(unconfirmed - 1);
            stoppedAt = Tau.min(stoppedAt, first.tau());
            made.add(made.getLast().equals(before) ? first : first.cutFrom(before));
            made.addAll(old.subList(unconfirmed + 1, old.size()));
        }
    }

    /** Stores the new timeline, and gives each peer the net difference. Returns how many sayings it has taken back. */
    int store(BiConsumer<Integer, Change> sink) {
        reading.store(replay.readers);
        replay.sayings.noteStop(
                speaker,
                side,
                old.getLast().said().stoppedAt(),
                made.getLast().said().stoppedAt());
        if (old.size() == kept) {
            return made.size() == kept ? 0 : replace(sink);
        }
        Map<Integer, Map<Change, Change>> net = new TreeMap<>();
        int rewritten = replace((peer, change) -> {
            if (net.computeIfAbsent(peer, _ -> new LinkedHashMap<>()).putIfAbsent(change, change)
                    instanceof Change same) {
                same.count += change.count;
            }
        });
        net.forEach((peer, changes) -> changes.values().stream()
                .filter(change -> change.count != 0)
                .forEach(change -> sink.accept(peer, change)));
        return rewritten;
    }

    private int replace(BiConsumer<Integer, Change> sink) {
        int rewritten = 0;
        for (int was = kept, is = kept; was < old.size() || is < made.size(); ) {
            Tau tau = Tau.min(tauAt(old, was), tauAt(made, is));
            Saying before = tauAt(old, was).equals(tau) ? old.get(was++) : null;
            Saying after = tauAt(made, is).equals(tau) ? made.get(is++) : null;
            boolean stands = Objects.equals(before, after);
            if (before != null) {
                before.emit(old.get(was - 2), -1, sink);
                rewritten += stands
                                || (after != null
                                        && before.isOfFormat11()
                                        && before.said().equals(after.said()))
                        ? 0
                        : 1;
            }
            if (after == null) {
                replay.sayings.delete(speaker, side, tau);
            } else {
                after.emit(made.get(is - 2), 1, sink);
                if (!stands) {
                    replay.rows.noteSpoken(speaker, side);
                    replay.sayings.put(speaker, side, after);
                }
            }
        }
        return rewritten;
    }

    private static Tau tauAt(List<Saying> timeline, int at) {
        return at < timeline.size() ? timeline.get(at).tau() : Tau.NEVER;
    }
}
