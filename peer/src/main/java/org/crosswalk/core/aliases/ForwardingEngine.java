package org.crosswalk.core.aliases;

import com.google.common.collect.Iterators;
import java.time.Instant;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongUnaryOperator;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import org.crosswalk.core.boundary.Engine;
import org.crosswalk.model.api.HistoryQuery;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.api.Loss;
import org.crosswalk.model.api.Parts;
import org.crosswalk.model.api.Receipt;
import org.crosswalk.model.api.Search;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Network;
import org.jspecify.annotations.Nullable;

/** What all engines do alike that show the rows of another in a different form. */
abstract class ForwardingEngine implements Engine {
    final Engine core;

    ForwardingEngine(Engine core) {
        this.core = core;
    }

    abstract Step.Change shown(Step.Change change);

    abstract Hold shown(Hold hold);

    abstract @Nullable Loss shown(Loss loss);

    final Optional<Iterator<List<HistoryQuery.Entry>>> shownHistory(
            HistoryQuery asStored, UnaryOperator<HistoryQuery.Entry> form) {
        return core.history(asStored)
                .map(found -> Iterators.transform(
                        found, some -> some.stream().map(form).toList()));
    }

    @Override
    public Map<String, Instant> firstInLine() {
        return core.firstInLine();
    }

    @Override
    public Optional<List<Step>> steps(long after, int limit) {
        return core.steps(after, limit).map(this::shownSteps);
    }

    @Override
    public Optional<Step.Part> part(long step, byte @Nullable [] place) {
        return core.part(step, place)
                .map(part -> new Step.Part(part.transactions(), shownChanges(part.changes()), part.next()));
    }

    List<Step> shownSteps(List<Step> steps) {
        return steps.stream()
                .map(step -> new Step(
                        step.number(), step.transactions(), shownChanges(step.changes()), step.changesInParts()))
                .toList();
    }

    List<Step.Change> shownChanges(List<Step.Change> changes) {
        return changes.stream()
                .map(change -> shown(change).withBirths(change.left(), change.came()))
                .toList();
    }

    Receipt shownReceipt(Receipt of) {
        return new Receipt(
                of.state(),
                of.hold() == null ? null : shown(of.hold()),
                of.loss() == null ? null : shown(of.loss()),
                of.isRemoved(),
                of.isUndone(),
                of.deletes(),
                of.nulls(),
                of.recipients(),
                of.isPassing());
    }

    record Shown<T>(Search<T> search, UnaryOperator<T> showing) implements Search<T> {
        @Override
        public boolean advance() {
            return search.advance();
        }

        @Override
        public T result() {
            return showing.apply(search.result());
        }
    }

    @Override
    public void connected(String neighbour, long connection) {
        core.connected(neighbour, connection);
    }

    @Override
    public void disconnected(String neighbour, long connection) {
        core.disconnected(neighbour, connection);
    }

    @Override
    public boolean receive(String neighbour, long connection, byte[] frame) {
        return core.receive(neighbour, connection, frame);
    }

    @Override
    public void heardBusy(String neighbour, long connection) {
        core.heardBusy(neighbour, connection);
    }

    @Override
    public void noteKeys(long revocations, ToLongFunction<String> keyOf) {
        core.noteKeys(revocations, keyOf);
    }

    @Override
    public void setOffline(boolean offline) {
        core.setOffline(offline);
    }

    @Override
    public void close() {
        core.close();
    }

    @Override
    public void knowOf(Network later) {
        core.knowOf(later);
    }

    @Override
    public boolean isToBeReopened() {
        return core.isToBeReopened();
    }

    @Override
    public void took(long ms) {
        core.took(ms);
    }

    @Override
    public long stepSeries() {
        return core.stepSeries();
    }

    @Override
    public LongUnaryOperator streamSeries() {
        return core.streamSeries();
    }

    @Override
    public long lastStep() {
        return core.lastStep();
    }

    @Override
    public Parts parts() {
        return core.parts();
    }

    @Override
    public long clock() {
        return core.clock();
    }

    @Override
    public void forgetSteps(long upTo) {
        core.forgetSteps(upTo);
    }
}
