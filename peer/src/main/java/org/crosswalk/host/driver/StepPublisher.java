package org.crosswalk.host.driver;

import com.google.common.primitives.Ints;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.function.Consumer;
import org.crosswalk.model.api.Step;

/** Publishes an engine's steps: to the tables first, and then to the clients that follow them. */
public final class StepPublisher {
    /** Its methods must not block. */
    public interface Follower {
        void published(List<Step> steps);

        /** The engine has stopped. */
        void ended();
    }

    private final long series;
    private final Consumer<List<Step>> tables;
    private final Retention retention;
    private final Meters meters;
    private final Set<Follower> followers = new CopyOnWriteArraySet<>();
    private volatile long last;
    private volatile long lastExpired;
    private volatile boolean ended;

    StepPublisher(long series, long last, Consumer<List<Step>> tables, Meters meters) {
        this.series = series;
        this.last = last;
        this.tables = tables;
        this.meters = meters;
        this.retention = new Retention(last);
    }

    public long series() {
        return series;
    }

    public long last() {
        return last;
    }

    /** The follower is told of every step after the one that {@link #last} gives once this has returned. */
    public void follow(Follower follower) {
        followers.add(follower);
        if (ended) {
            follower.ended();
        }
    }

    public void unfollow(Follower follower) {
        followers.remove(follower);
    }

    long lastExpired() {
        return lastExpired;
    }

    void publish(List<Step> steps) {
        tables.accept(steps);
        for (Step step : steps) {
            retention.add(Ints.saturatedCast(step.size()));
            meters.changedRows.add(step.size());
        }
        lastExpired = retention.lastExpired();
        last = steps.getLast().number();
        followers.forEach(follower -> follower.published(steps));
    }

    void end() {
        ended = true;
        followers.forEach(Follower::ended);
    }
}
