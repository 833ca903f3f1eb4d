package org.crosswalk.host.driver;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import org.crosswalk.core.boundary.Engine;
import org.crosswalk.host.sql.Feed;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** Lets the copy of the tables read the engine from its own thread. */
record EngineFeed(Driver driver) implements Feed {
    private static final int WEIGHT_AT_ONCE = 16_000;

    @Override
    public long lastStep() {
        return read(Engine::lastStep);
    }

    @Override
    public Optional<List<Step>> steps(long after, int limit) {
        return read(engine -> engine.steps(after, limit).map(first -> withMore(engine, first, limit)));
    }

    /** The copy gets one answer a turn. To catch up, it must get more than a turn can add. */
    private static List<Step> withMore(Engine engine, List<Step> first, int limit) {
        List<Step> steps = new ArrayList<>();
        long weight = 0;
        for (List<Step> page = first; !page.isEmpty(); ) {
            steps.addAll(page);
            weight += page.stream().mapToLong(Step::weight).sum();
            page = weight < WEIGHT_AT_ONCE && steps.size() < limit
                    ? engine.steps(steps.getLast().number(), limit - steps.size())
                            .orElse(List.of())
                    : List.of();
        }
        return steps;
    }

    @Override
    public Optional<Step.Part> part(long step, byte @Nullable [] place) {
        return read(engine -> engine.part(step, place));
    }

    @Override
    public List<Step.Change> rows(Table table, @Nullable List<Value> afterKey, int limit) {
        return read(engine -> engine.rows(table, afterKey, limit));
    }

    private <T> T read(Function<Engine, T> question) {
        try {
            return driver.read(question).get();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new CancellationException("the tables are closing");
        } catch (ExecutionException e) {
            throw new IllegalStateException("the engine did not answer", e);
        }
    }
}
