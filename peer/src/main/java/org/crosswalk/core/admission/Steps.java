package org.crosswalk.core.admission;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.storage.Meta;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/** The latest steps of the visible tables, kept for readers that have fallen behind. */
public final class Steps {
    /** A heavier step is stored in parts, and a page of steps ends here. */
    private static final int MOST_WEIGHT = 2_000;

    private List<Step> fresh = new ArrayList<>();
    private final Plan plan;
    private final Batch batch;
    private final Meta meta;
    private final StepCodec codec;
    private final StepParts parts;

    /** The drafts of the kept steps that are in parts, by the steps' numbers. */
    private final TreeMap<Long, InParts> inParts = new TreeMap<>();

    /** No later step has a row that leaves a key or comes to one. */
    private long lastWithMoves;

    private record InParts(long draft, long changes) {}

    public Steps(Plan plan, Batch batch, Meta meta) {
        this.plan = plan;
        this.batch = batch;
        this.meta = meta;
        lastWithMoves = meta.lastStep;
        codec = new StepCodec(plan);
        parts = new StepParts(codec, batch);
        batch.forEach(key(0), (_, record) -> {
            Decoder in = new Decoder(record);
            inParts.put(in.number(), new InParts(in.number(), in.number()));
        });
    }

    public StepParts.Draft newDraft() {
        return parts.newDraft();
    }

    /** The changes of the next step. They go to the disk as they come, once they are too heavy for one record. */
    public final class Changes {
        private final List<Step.Change> inHeap = new ArrayList<>();
        private StepParts.@Nullable Draft draft;
        private long weight;
        private long size;

        public void add(Step.Change change) {
            size++;
            if (meta.isRecovering) {
                return;
            }
            inHeap.add(change);
            weight += change.weight();
            if (weight > MOST_WEIGHT) {
                draft = draft == null ? newDraft() : draft;
                for (Step.Change each : inHeap) {
                    draft.replace(plan.rel(each.table().name()), each.key(), null, new StepParts.Entry(each, 0, 0));
                }
                inHeap.clear();
            }
        }

        public long size() {
            return size;
        }
    }

    public void add(SortedSet<Tau> transactions, Changes all) {
        if (all.draft != null) {
            add(transactions, all.draft);
        } else if (!meta.isRecovering) {
            List<Step.Change> changes = all.inHeap;
            Encoder out = new Encoder(32 + 64 * changes.size());
            batch.put(key(++meta.lastStep), codec.write(changes, codec.writeNames(transactions, out)));
            fresh.add(new Step(
                    meta.lastStep, transactions.stream().map(plan::name).toList(), changes));
            lastWithMoves = changes.stream().anyMatch(Steps::isMove) ? meta.lastStep : lastWithMoves;
        }
    }

    /** The draft is not empty. */
    public void add(SortedSet<Tau> transactions, StepParts.Draft draft) {
        draft.keep(transactions);
        long number = ++meta.lastStep;
        inParts.put(number, new InParts(draft.number(), draft.size()));
        batch.put(
                keyInParts(number),
                new Encoder().number(number).number(draft.number()).number(draft.size()));
        fresh.add(read(number));
    }

    /** The steps that have been added since the last call. */
    public List<Step> takeFresh() {
        List<Step> taken = fresh;
        fresh = new ArrayList<>();
        return taken;
    }

    public Optional<List<Step>> after(long number, int limit) {
        if (number < meta.forgottenSteps || number > meta.lastStep) {
            return Optional.empty();
        }
        List<Step> steps = new ArrayList<>();
        for (long at = number + 1, weight = 0;
                at <= meta.lastStep && steps.size() < limit && weight < MOST_WEIGHT;
                at++) {
            steps.add(read(at));
            weight += steps.getLast().weight();
        }
        return Optional.of(steps);
    }

    /** Whether a row may have left or come to one of these keys since a step, but for one that a known transaction has brought to an empty key. */
    public boolean mayHaveMoved(List<Edit.Expect> expects, long since, Predicate<String> isKnown) {
        if (since < meta.forgottenSteps || since > meta.lastStep || inParts.higherKey(since) != null) {
            return true;
        }
        Set<List<Object>> keys = new HashSet<>();
        expects.forEach(expect -> keys.add(List.of(expect.table().name(), expect.key())));
        for (long at = since + 1; at <= Math.min(lastWithMoves, meta.lastStep) && !keys.isEmpty(); at++) {
            Step step = read(at);
            for (Step.Change change : step.changes()) {
                if (isMove(change)
                        && keys.contains(List.of(change.table().name(), change.key()))
                        && (change.left() != 0
                                || step.transactions().size() != 1
                                || !isKnown.test(step.transactions().getFirst()))) {
                    return true;
                }
            }
        }
        return false;
    }

    private static boolean isMove(Step.Change change) {
        return change.left() != 0 || change.came() != 0;
    }

    private Step read(long number) {
        if (inParts.get(number) instanceof InParts large) {
            return new Step(number, List.of(), List.of(), large.changes);
        }
        Decoder in = new Decoder(requireNonNull(batch.get(key(number))));
        return new Step(number, codec.readNames(in), codec.readChanges(in));
    }

    /** Nothing if the step is no longer kept. */
    public Optional<Step.Part> part(long number, byte @Nullable [] place) {
        return Optional.ofNullable(inParts.get(number)).map(large -> parts.read(large.draft, place));
    }

    public void forget(long upTo) {
        while (meta.forgottenSteps < Math.min(upTo, meta.lastStep)) {
            long number = ++meta.forgottenSteps;
            if (inParts.remove(number) instanceof InParts large) {
                batch.delete(keyInParts(number));
                parts.drop(large.draft);
            } else {
                batch.delete(key(number));
            }
        }
    }

    /** Frees some of the disk that large steps have taken. Returns whether more is to be freed. */
    public boolean sweep() {
        return parts.sweep();
    }

    /** No step has the number 0. */
    private static Encoder keyInParts(long number) {
        return key(0).fixed64(number);
    }

    private static Encoder key(long number) {
        return Space.STEP.key().fixed64(number);
    }
}
