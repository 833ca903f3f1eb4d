package org.crosswalk.core.replay;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.Said;
import org.crosswalk.core.meaning.Speaker;
import org.crosswalk.core.meaning.Stamps;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.meaning.World;
import org.crosswalk.value.Tau;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Steps one speaker again from some tau on: there, and then whenever something that it has read changes. What differs from its stored
 * timeline is sent. It notes all that the speaker reads, and knows nothing of why it does.
 */
final class Rerun {
    private record Read(long slot, long question) {}

    /** The other spellings of its key that it has met. */
    final Set<Row> siblings = new LinkedHashSet<>();

    boolean hasRetracted;
    /** The first tau beyond the horizon at which it has something to send or take back. Its timeline is left as it was from there on. */
    Tau stoppedAt = Row.NEVER;
    /** Round a recursion through other peers: whether it has lost a support, and whether it therefore puts off new ones. */
    boolean hasLost, isWary;
    /** The tau from which it must then be run again. */
    Tau putOffFrom = Row.NEVER;

    private final Replay replay;
    private final Row speaker;
    private final boolean isLocal;
    private final BiConsumer<Integer, Change> sink;
    private final BiConsumer<Integer, Stamps> rests;
    /** Items that were found by their keys in an index, whose entry therefore stands for them. */
    private final Set<Row> covered = new HashSet<>();

    /** The items that indexes have given, by the very keys that were handed out. */
    private final IdentityHashMap<List<Value>, Row> listed = new IdentityHashMap<>(4);

    private final Set<Read> reads = new HashSet<>();

    private Tau now = Tau.NONE;
    private Tau nextNews = Tau.NONE;
    private long question;
    private int sentAt;

    Rerun(
            Replay replay,
            Row speaker,
            boolean isLocal,
            BiConsumer<Integer, Change> sink,
            BiConsumer<Integer, Stamps> rests) {
        this.replay = replay;
        this.speaker = speaker;
        this.isLocal = isLocal;
        this.sink = sink;
        this.rests = rests;
    }

    /** Returns how many steps it took. */
    int from(Tau tau, Tau horizon) {
        List<Sayings.Saying> old = replay.sayings.since(speaker, isLocal, tau.txn());
        List<Sayings.Saying> made = new ArrayList<>(old);
        made.removeIf(saying -> saying.tau().isAtLeast(tau));
        int kept = made.size();
        int steps = 0;
        int beyond = kept;
        while (beyond < old.size() && old.get(beyond).tau().isAtMost(horizon)) {
            beyond++;
        }
        Said settled = old.getFirst().said().settled();
        for (now = tau; !now.equals(Row.NEVER); now = nextNews, steps++) {
            now = isLocal || speaker.rel.at(now).isEager ? now : now.endOfHop();
            nextNews = replay.plan.editionAfter(now);
            if (beyond < old.size() && old.get(beyond).tau().isBefore(now)) {
                break;
            }
            Said last = made.getLast().at(now);
            settled = made.getLast().tau().isBefore(now.txn()) ? last : settled;
            Speaker step = new Speaker(replay.plan, new View(now), speaker.rel, speaker.key, isLocal, now.txn());
            Said said = step.step(settled, last, now.round());
            said = speaker.rel.isEager && !isLocal ? lossesFirst(said, old) : said;
            nextNews = step.alarm == 0 ? nextNews : Tau.min(nextNews, now.txn().inRound(step.alarm));
            Sayings.Saying saying = said.equals(last) ? null : new Sayings.Saying(now, said, step.dead, null);
            Sayings.Saying stored = beyond < old.size() && old.get(beyond).tau().equals(now) ? old.get(beyond) : null;
            if (now.isAfter(horizon) && !events(saying, made.getLast()).equals(events(stored, old.get(beyond - 1)))) {
                stoppedAt = now;
                break;
            }
            beyond += stored == null ? 0 : 1;
            if (saying != null) {
                made.add(saying);
                step.rests.forEach(rests);
            }
        }
        if (beyond < old.size()) {
            stoppedAt = Tau.min(stoppedAt, old.get(beyond).tau());
            boolean fits = made.getLast().equals(old.get(beyond - 1));
            made.add(fits ? old.get(beyond) : old.get(beyond).cutFrom(old.get(beyond - 1)));
            made.addAll(old.subList(beyond + 1, old.size()));
        }
        storeReads();
        replace(old, made, kept);
        replay.sayings.noteStop(
                speaker,
                isLocal,
                old.getLast().said().stoppedAt(),
                made.getLast().said().stoppedAt());
        return Math.max(steps, 1);
    }

    private static List<Object> events(Sayings.@Nullable Saying saying, Sayings.Saying earlier) {
        List<Object> events = new ArrayList<>();
        if (saying != null) {
            saying.emit(earlier, 1, (peer, change) -> events.add(List.of(peer, change, change.count)));
        }
        return events;
    }

    /** What takes a lost support's place may rest on it. Sent together, the two would chase each other round the peers until the last round. */
    private Said lossesFirst(Said said, List<Sayings.Saying> old) {
        while (sentAt + 1 < old.size() && old.get(sentAt + 1).tau().isAtMost(now)) {
            sentAt++;
        }
        Said sent = old.get(sentAt).said();
        hasLost = hasLost || said.hasLostFrom(sent, replay.plan.atlas);
        Said less = hasLost || isWary ? said.within(sent, replay.plan.atlas) : said;
        putOffFrom = less.equals(said) && !hasLost ? putOffFrom : Tau.min(putOffFrom, now);
        return less;
    }

    private void replace(List<Sayings.Saying> old, List<Sayings.Saying> made, int kept) {
        Map<Integer, Map<Change, Change>> net = new TreeMap<>();
        BiConsumer<Integer, Change> summing = old.size() == kept
                ? sink
                : (peer, change) -> {
                    if (net.computeIfAbsent(peer, _ -> new LinkedHashMap<>()).putIfAbsent(change, change)
                            instanceof Change same) {
                        same.count += change.count;
                    }
                };
        for (int was = kept, is = kept; was < old.size() || is < made.size(); ) {
            Tau tau = Tau.min(
                    was < old.size() ? old.get(was).tau() : Row.NEVER,
                    is < made.size() ? made.get(is).tau() : Row.NEVER);
            Sayings.Saying before = was < old.size() && old.get(was).tau().equals(tau) ? old.get(was++) : null;
            Sayings.Saying after = is < made.size() && made.get(is).tau().equals(tau) ? made.get(is++) : null;
            if (before != null) {
                hasRetracted |= !before.equals(after);
                before.emit(old.get(was - 2), -1, summing);
            }
            if (after == null) {
                replay.sayings.delete(speaker, isLocal, requireNonNull(before));
                continue;
            }
            after.emit(made.get(is - 2), 1, summing);
            if (!after.equals(before)) {
                replay.sayings.put(speaker, isLocal, after);
            }
        }
        net.forEach((peer, changes) -> changes.values().stream()
                .filter(change -> change.count != 0)
                .forEach(change -> sink.accept(peer, change)));
    }

    private void note(long slot) {
        reads.add(new Read(slot, question));
    }

    /** Mostly it has read the same as the last time. */
    private void storeReads() {
        long hash = 0;
        for (Read read : reads) {
            hash += read.slot * (2 * read.question + 1);
        }
        if (isLocal || hash != speaker.lastReads) {
            speaker.lastReads = isLocal ? speaker.lastReads : hash;
            for (Read read : reads) {
                if (read.question != 0) {
                    replay.readers.noteQuestion(read.slot, read.question);
                } else {
                    replay.readers.noteSpeaker(read.slot, isLocal ? Readers.LOCAL : Readers.REMOTE, speaker.id);
                }
            }
        }
    }

    private final class View implements World {
        private final Tau tau;

        View(Tau tau) {
            this.tau = tau;
        }

        @Override
        public State state(Rel rel, List<Value> key) {
            Row row = item(rel, key);
            if (row != speaker && !covered.contains(row)) {
                replay.rows.noteLookUp(rel.byKey);
                note(row.id.hash());
            }
            return read(row);
        }

        @Override
        public State sibling(Rel rel, List<Value> key) {
            if (isLocal) {
                return state(rel, key);
            } else if (!replay.rows.mayHave(rel, key)) {
                return State.EMPTY;
            }
            Row row = item(rel, key);
            if (row != speaker && row.isStored) {
                siblings.add(row);
            }
            return read(row);
        }

        private Row item(Rel rel, List<Value> key) {
            return listed.get(key) instanceof Row row && row.rel.index == rel.index
                    ? row
                    : rel.index == speaker.rel.index && key.equals(speaker.key) ? speaker : replay.rows.get(rel, key);
        }

        private State read(Row row) {
            replay.rows.reach(row, tau.next());
            nextNews = tau.equals(now) ? row.nextNews(now, nextNews) : nextNews;
            return row.stateAt(tau);
        }

        @Override
        public List<List<Value>> find(Rel.Access access, List<Value> values) {
            Key entry = Rows.entry(access, values);
            replay.rows.noteLookUp(access);
            note(entry.hash());
            List<List<Value>> keys = new ArrayList<>();
            for (Row row : replay.rows.listed(access, values, this::read)) {
                keys.add(row.key);
                listed.put(row.key, row);
                if (access.entryOf(row.key) != null) {
                    covered.add(row);
                }
            }
            return keys;
        }

        @Override
        public void noteGuess() {
            note(Readers.GUESSES);
        }

        @Override
        public World before(Tau txn) {
            return new View(txn.previous());
        }

        @Override
        public <T> T about(Value value, Supplier<T> asked) {
            if (question != 0 || isLocal) {
                return asked.get();
            }
            long slot = (value instanceof Value.Placeholder name ? name.high() : value.hashCode() * 0x9E3779B97F4A7C15L)
                    | 1;
            note(slot);
            question = slot;
            T answer = asked.get();
            question = 0;
            return answer;
        }
    }
}
