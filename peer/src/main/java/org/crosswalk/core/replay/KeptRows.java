package org.crosswalk.core.replay;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.program.Fate;
import org.crosswalk.core.program.Taint;
import org.crosswalk.core.program.Version;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an edition that rewrites a speaker's past from changing the rows that an earlier one has kept. What that speaker had sent by the
 * kept mapping is then {@link Frozen}, until the mapping is put back. Nobody could derive it again, so it is logged.
 */
public final class KeptRows {
    private record Sent(int peer, Change change) {
        boolean isCoveredBy(Frozen part) {
            return part.covers(peer, change.head, change.row);
        }

        Sent inverse() {
            return new Sent(peer, change.counted(-change.count));
        }
    }

    /** @param isSent false from when a recovery has read it in the log until its speaker runs */
    private record Stored(boolean isSent, List<Frozen> parts) {}

    private static final Stored NOTHING = new Stored(true, List.of());
    private static final String SPEAKERS = "frozen speakers";

    private final Replay replay;
    private final Plan plan;
    private final Batch batch;
    private final List<Change> unlogged = new ArrayList<>(0);

    /** By number: the last text of each of this peer's mappings, if that is kept. */
    private final Map<Integer, Version> kept = new TreeMap<>();

    /** By peer to which no mapping leads any more: one whose rows are kept there. */
    private final Map<Integer, Version> keptBindings = new TreeMap<>();

    private boolean hasMappings;

    /** While speakers run for a wave that rewrites the past: whether a change may all the same be an edit that was still to be sent. */
    private @Nullable Predicate<Change> mayBeNews;

    KeptRows(Replay replay, Plan plan, Batch batch) {
        this.replay = replay;
        this.plan = plan;
        this.batch = batch;
    }

    /** Runs some work of a wave that rewrites the past. {@link #takeUnlogged} must follow. */
    public <T> T during(Predicate<Change> news, Supplier<T> work) {
        findMappings();
        mayBeNews = kept.isEmpty() ? null : news;
        T result = work.get();
        mayBeNews = null;
        return result;
    }

    private void findMappings() {
        if (hasMappings) {
            return;
        }
        hasMappings = true;
        plan.atlas.numbers.versionsOf(plan.self).stream()
                .filter(text -> plan.peer(text.mapping().source()) == plan.self)
                .forEach(text -> kept.merge(
                        text.number(), text, (one, other) -> other.until().isAfter(one.until()) ? other : one));
        List<Integer> fed = kept.values().stream()
                .filter(text -> text.fate() == Fate.IN_FORCE)
                .map(this::targetOf)
                .toList();
        kept.values()
                .removeIf(text -> text.fate() != Fate.KEPT || plan.atlas.numbers.fate(targetOf(text)) != Fate.IN_FORCE);
        kept.values().stream()
                .filter(text -> targetOf(text) != plan.self && !fed.contains(targetOf(text)))
                .forEach(text -> keptBindings.putIfAbsent(targetOf(text), text));
    }

    private int targetOf(Version text) {
        return plan.peer(text.mapping().target());
    }

    public List<Change> takeUnlogged() {
        List<Change> taken = List.copyOf(unlogged);
        unlogged.clear();
        return taken;
    }

    /** As {@link Rerun#store}, less what is frozen. */
    int store(Rerun rerun, Row speaker, Side side, BiConsumer<Integer, Change> sink) {
        Stored stored = read(speaker, side);
        if (stored.parts.isEmpty() && mayBeNews == null) {
            return rerun.store(sink);
        }
        List<Sent> difference = new ArrayList<>();
        int rewritten = rerun.store((peer, change) -> difference.add(new Sent(peer, change)));
        List<Frozen> parts = new ArrayList<>();
        for (Frozen part : stored.parts) {
            difference.removeIf(sent -> sent.isCoveredBy(part));
            if (stands(part)) {
                parts.add(part);
            } else {
                difference.addAll(less(timeline(speaker, side).filter(sent -> sent.isCoveredBy(part)), eventsOf(part)));
            }
        }
        if (mayBeNews != null) {
            parts.addAll(freeze(speaker, side, difference, stored.parts, mayBeNews));
        }
        if (!stored.isSent) {
            stored.parts.forEach(part -> eventsOf(part).forEach(difference::add));
        }
        if (!stored.isSent || !parts.equals(stored.parts)) {
            write(speaker, side, new Stored(true, parts));
        }
        if (!parts.equals(stored.parts)) {
            unlogged.add(new FrozenSpeaker(speaker.rel.index, speaker.key, side == Side.LOCAL, parts).toLog(plan));
        }
        difference.forEach(sent -> sink.accept(sent.peer, sent.change));
        return rewritten;
    }

    /** Takes what would change kept rows out of the difference, and returns those rows as they were. */
    private List<Frozen> freeze(
            Row speaker, Side side, List<Sent> difference, List<Frozen> earlier, Predicate<Change> news) {
        List<Frozen> parts = new ArrayList<>(0);
        for (boolean isOfBindings : List.of(false, true)) {
            for (Version text : (isOfBindings ? keptBindings : kept).values()) {
                int peer = targetOf(text);
                Predicate<Sent> belongs = sent -> earlier.stream().noneMatch(sent::isCoveredBy)
                        && (isOfBindings
                                ? sent.peer == peer && sent.change.head == Plan.SCOUT && sent.change.key.length == 0
                                : Frozen.mappingOf(sent.change.head) == text.number());
                List<Sent> some = difference.stream().filter(belongs).toList();
                if (changesValues(some) && some.stream().map(Sent::change).noneMatch(news)) {
                    List<Change> before = less(timeline(speaker, side).filter(belongs), some.stream()).stream()
                            .map(Sent::change)
                            .toList();
                    Frozen part = new Frozen(peer, text.number(), text.until(), isOfBindings, before);
                    if (stands(part) && difference.removeIf(sent -> sent.isCoveredBy(part))) {
                        parts.add(part);
                    }
                }
            }
        }
        return parts;
    }

    /** A new cycle, for one, only changes their provenance. */
    private static boolean changesValues(List<Sent> difference) {
        Map<Object, Integer> sums = new HashMap<>();
        for (Sent sent : difference) {
            Change change = sent.change;
            sums.merge(
                    List.of(change.head, change.row, change.tau.txn(), change.kind, Plan.valuesOf(change.body)),
                    change.count,
                    Integer::sum);
        }
        return sums.values().stream().anyMatch(sum -> sum != 0);
    }

    /** Until its mapping is put back, or its target comes to distrust one who has helped to make it. */
    private boolean stands(Frozen part) {
        findMappings();
        return kept.get(part.mapping()) instanceof Version text
                && text.until().equals(part.until())
                && (part.isOfBindings() || part.events().stream().noneMatch(event -> isDistrusted(event, text)));
    }

    private boolean isDistrusted(Change event, Version text) {
        Taint refused = plan.atlas.distrustedBy(plan.id(
                text.mapping().target(),
                text.mapping().head().get(event.head % Plan.HEADS).table()));
        return Stream.concat(
                        Arrays.stream(event.body.cells()),
                        event.body.exists() ? Stream.of(event.body.support()) : Stream.empty())
                .flatMap(first -> Stream.iterate(first, Objects::nonNull, Cell::next))
                .anyMatch(cell -> cell.taint().meets(refused)
                        || (cell.author().isSome() && refused.has(cell.author().origin())));
    }

    /** Gives all that a speaker has sent to other peers, from its timeline. */
    void repeat(Row speaker, List<Saying> timeline, BiConsumer<Integer, Change> sink) {
        Stored stored = read(speaker, Side.REMOTE);
        emit(timeline, (peer, change) -> {
            if (stored.parts.isEmpty() || stored.parts.stream().noneMatch(new Sent(peer, change)::isCoveredBy)) {
                sink.accept(peer, change);
            }
        });
        if (stored.isSent) {
            stored.parts.forEach(part -> part.events().forEach(event -> sink.accept(part.peer(), event)));
        }
    }

    /** In a recovery, in the order of the log. Returns what that changes within this peer. The rest is sent when its speaker runs. */
    public List<Change> restore(FrozenSpeaker logged) {
        Row speaker = replay.rows.get(plan.rels.get(logged.table()), logged.key());
        Side side = logged.isLocal() ? Side.LOCAL : Side.REMOTE;
        List<Frozen> had = read(speaker, side).parts;
        List<Frozen> parts = logged.parts().stream().filter(this::stands).toList();
        replay.rows.changed(speaker);
        write(speaker, side, new Stored(logged.isLocal(), parts));
        return !logged.isLocal()
                ? List.of()
                : less(parts.stream().flatMap(KeptRows::eventsOf), had.stream().flatMap(KeptRows::eventsOf)).stream()
                        .map(sent -> sent.change.at(sent.change.landing(plan), Change.OWN_RULES, 0))
                        .toList();
    }

    boolean isUnsent(Row speaker) {
        return !read(speaker, Side.REMOTE).isSent;
    }

    private Stream<Sent> timeline(Row speaker, Side side) {
        List<Sent> all = new ArrayList<>();
        emit(replay.sayings.since(speaker, side, Tau.NONE), (peer, change) -> all.add(new Sent(peer, change)));
        return all.stream();
    }

    private static void emit(List<Saying> timeline, BiConsumer<Integer, Change> sink) {
        for (int i = 1; i < timeline.size(); i++) {
            timeline.get(i).emit(timeline.get(i - 1), 1, sink);
        }
    }

    /** Copies, since a slice adds up the counts of those that it is given. */
    private static Stream<Sent> eventsOf(Frozen part) {
        return part.events().stream().map(event -> new Sent(part.peer(), event.counted(event.count)));
    }

    private static List<Sent> less(Stream<Sent> some, Stream<Sent> others) {
        Map<Sent, Integer> sums = new LinkedHashMap<>();
        Stream.concat(some, others.map(Sent::inverse))
                .forEach(sent -> sums.merge(sent, sent.change.count, Integer::sum));
        return sums.entrySet().stream()
                .filter(sum -> sum.getValue() != 0)
                .map(sum -> new Sent(sum.getKey().peer, sum.getKey().change.counted(sum.getValue())))
                .toList();
    }

    private static Encoder key(Row speaker, Side side) {
        return Space.FROZEN.key().octet(side.code).raw(speaker.id.bytes());
    }

    private Stored read(Row speaker, Side side) {
        if (batch.hasNone(SPEAKERS) || !(batch.get(key(speaker, side)) instanceof byte[] record)) {
            return NOTHING;
        }
        Decoder in = new Decoder(record);
        return new Stored(in.flag(), in.list(() -> Frozen.read(in)));
    }

    private void write(Row speaker, Side side, Stored stored) {
        batch.count(
                SPEAKERS,
                (stored.parts.isEmpty() ? 0 : 1) - (read(speaker, side).parts.isEmpty() ? 0 : 1));
        if (stored.parts.isEmpty()) {
            batch.delete(key(speaker, side));
        } else {
            Encoder out = new Encoder().flag(stored.isSent);
            batch.put(key(speaker, side), out.list(stored.parts, part -> part.write(out)));
        }
    }
}
