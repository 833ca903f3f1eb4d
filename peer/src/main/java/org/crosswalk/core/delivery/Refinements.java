package org.crosswalk.core.delivery;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.crosswalk.model.value.Tau;

/**
 * Puts addressees' answers in place of their messages' notices, and passes them on. Both are true, and only the writer closes a wave.
 *
 * <p>So to refine notices only ends some waits sooner, yet every follower stores and judges the whole wave again. It therefore waits the
 * longer the more is stuck, and while peers are busy it waits until most waves have been closed anyway.
 */
final class Refinements {
    /** All notices that this peer has are to be said again no faster than this. */
    private static final int CALM_BYTES_PER_MS = 250, BUSY_BYTES_PER_MS = 10;

    private static final long CALM_MOST_MS = 1_000, BUSY_MOST_MS = 60_000;

    /** An answer waits at each peer on its way, and this many are usual. */
    private static final int HOPS = 4;

    private final IntFunction<Page> pages;
    private final Followers followers;
    private final Consumer<Tau> onRefined;
    private final Postponed<Tau> waves = new Postponed<>();
    private final Map<Tau, Map<Long, byte[]>> answers = new HashMap<>();
    private boolean isBusy;
    private long busySinceMs;
    private long busyUntilMs = Long.MIN_VALUE;

    Refinements(IntFunction<Page> pages, Followers followers, Consumer<Tau> onRefined) {
        this.pages = pages;
        this.followers = followers;
        this.onRefined = onRefined;
    }

    /**
     * Takes whether this peer or a neighbour has lately had more work than it could do at once. After a long spell of that, peers further
     * away most likely still have.
     */
    void noteBusy(boolean busy, long nowMs) {
        if (busy) {
            busySinceMs = isBusy ? busySinceMs : nowMs;
            busyUntilMs = nowMs + Math.min((nowMs - busySinceMs) / 2, BUSY_MOST_MS);
        }
        isBusy = nowMs <= busyUntilMs;
    }

    boolean isBusy() {
        return isBusy;
    }

    /** For how long news of a wave that stays stuck is gathered. In a small outage it is not. */
    long patienceMs() {
        long bytes = followers.noticeBytes() - Followers.FEW_BYTES;
        return isBusy
                ? Math.clamp(bytes / BUSY_BYTES_PER_MS, 0, BUSY_MOST_MS)
                : Math.clamp(bytes / CALM_BYTES_PER_MS, 0, CALM_MOST_MS);
    }

    boolean isIdle() {
        return waves.isEmpty();
    }

    void add(Tau wave, long token, byte[] by, long nowMs) {
        if (pages.apply(wave.origin()).isStuck(wave)) {
            waves.add(wave, nowMs);
            answers.computeIfAbsent(wave, _ -> new HashMap<>()).put(token, by);
        }
    }

    /** Returns when to look again. */
    long apply(long nowMs) {
        return waves.takeDue(
                nowMs, patienceMs() / HOPS, wave -> apply(wave, Objects.requireNonNull(answers.remove(wave))));
    }

    private void apply(Tau wave, Map<Long, byte[]> byToken) {
        Page page = pages.apply(wave.origin());
        if (!page.isStuck(wave)) {
            return;
        }

        Map<Long, byte[]> used = new LinkedHashMap<>();
        byte[] refined = Notice.replace(page.notices(wave), byToken, used);
        if (!used.isEmpty()) {
            page.restate(wave, refined.length > 0 ? refined : Notice.NONE);
            onRefined.accept(wave);
            for (Link link : followers.audience(page)) {
                used.forEach((token, by) ->
                        link.say(Section.REFINE).tau(wave).fixed64(token).bytes(by));
            }
        }
    }
}
