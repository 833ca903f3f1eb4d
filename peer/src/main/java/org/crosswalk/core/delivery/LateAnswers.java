package org.crosswalk.core.delivery;

import com.google.common.base.Suppliers;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.crosswalk.core.delivery.Refinements.Kind;
import org.crosswalk.core.delivery.Refinements.Refinement;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/**
 * Spreads the answers to messages that have been stuck. Their origin should put them on its page, but may be away or busy, and then they go
 * from follower to follower. That costs a section for each message and each follower, so it waits while the page shows that its writer is at
 * work. An answer is stored until its wave is closed, so neither a start nor a follower's absence loses it.
 */
final class LateAnswers {
    private static final long PATIENCE_MS = 2_000;

    /** A page may get here by one way while the answers' way back is cut. */
    private static final int MOST_LOOKS = 3;

    /** Answers that are due close together are spread in one turn. */
    private static final long GATHER_MS = 100;

    private record Look(long pageVersion, int number) {}

    private final Pages pages;
    private final Refinements refinements;
    private final Followers followers;

    /** The waves that may have own answers to spread. */
    private final Postponed<Tau> toLookAt = new Postponed<>();

    private final Map<Tau, Look> looks = new HashMap<>();

    /** The waves whose notices have got new answers. */
    private final Postponed<Tau> refined = new Postponed<>();

    /** Those with answers that may yet be sealed without ever having notices here. */
    private final Set<Tau> unsealed = new TreeSet<>();

    /** By stuck repair, the messages that it waits for, once somebody has asked. */
    private final Map<Tau, Supplier<Set<Long>>> tokensOfRepairs = new TreeMap<>();

    /** Those whose notices have come after the patience for their answers had ended. */
    private final SequencedSet<Tau> outwaited = new LinkedHashSet<>();

    private long nowMs;

    LateAnswers(Pages pages, Refinements refinements, Followers followers) {
        this.pages = pages;
        this.refinements = refinements;
        this.followers = followers;
    }

    /** Once the pages are loaded. */
    void load() {
        refinements.forEachWave(this::lookLater);
        pages.forEachOpen(this::noteIfRepair);
    }

    void beginTurn(long beginMs) {
        nowMs = beginMs;
    }

    boolean isIdle() {
        return toLookAt.isEmpty() && refined.isEmpty();
    }

    private void noteIfRepair(Tau wave) {
        if (wave.isRepair()) {
            tokensOfRepairs.put(
                    wave,
                    Suppliers.memoize(
                            () -> pages.isStuck(wave) ? tokens(wave, refinements.of(wave, Kind.SPREAD)) : Set.of()));
        }
    }

    /** This peer has given or got it. A repair also waits for the messages of other waves that had passed through the lost disk. */
    void addOwn(Refinement answer) {
        keep(answer);
        tokensOfRepairs.forEach((repair, tokens) -> {
            if (!repair.equals(answer.wave()) && tokens.get().contains(answer.token())) {
                keep(new Refinement(repair, answer.token(), answer.notices()));
            }
        });
    }

    private void keep(Refinement answer) {
        if (isOpen(answer.wave())) {
            refinements.add(answer, Kind.OWN);
            lookLater(answer.wave());
        }
    }

    /** Its notices may be of a message that this peer has answered. */
    void heard(Refinement answer, Link teller) {
        if (isOpen(answer.wave()) && spread(answer, teller)) {
            lookLater(answer.wave());
        }
    }

    /** The page says something new of a wave. */
    void entered(Tau wave, boolean isStuck) {
        noteIfRepair(wave);
        if (!isStuck) {
            forget(wave);
        } else if (refinements.hasAny(wave.origin()) && !looks.containsKey(wave)) {
            outwaited.add(wave);
        }
    }

    /** Returns when to look again. */
    long work() {
        unsealed.removeIf(wave -> {
            if (pages.isSealed(wave) && !pages.isStuck(wave)) {
                forget(wave);
            }
            return pages.isSealed(wave);
        });
        while (!outwaited.isEmpty()) {
            Tau wave = outwaited.removeFirst();
            if (pages.isStuck(wave)) {
                spreadOwn(wave);
            }
        }
        long lookMs = toLookAt.takeDue(nowMs, PATIENCE_MS, this::look);
        return Math.min(
                toLookAt.isEmpty() ? lookMs : lookMs + GATHER_MS,
                refined.takeDue(nowMs, pages.crowding.shortPatienceMs(), pages::refined));
    }

    private boolean isOpen(Tau wave) {
        if (!pages.isStuck(wave) && !pages.isSealed(wave)) {
            unsealed.add(wave);
        }
        return pages.isStuck(wave) || !pages.isSealed(wave);
    }

    private void forget(Tau wave) {
        refinements.drop(wave);
        tokensOfRepairs.remove(wave);
        toLookAt.remove(wave);
        looks.remove(wave);
        refined.remove(wave);
    }

    private void lookLater(Tau wave) {
        lookLater(wave, 1);
    }

    private void lookLater(Tau wave, int number) {
        toLookAt.add(wave, nowMs);
        looks.putIfAbsent(wave, new Look(pages.version(wave.origin()), number));
    }

    private void look(Tau wave) {
        Look look = Objects.requireNonNull(looks.remove(wave));
        if (!isOpen(wave)) {
            forget(wave);
        } else if (look.number < MOST_LOOKS && look.pageVersion != pages.version(wave.origin())) {
            lookLater(wave, look.number + 1);
        } else if (pages.isStuck(wave)) {
            spreadOwn(wave);
        }
    }

    /** Only those whose messages somebody may still take for stuck. */
    private void spreadOwn(Tau wave) {
        List<Refinement> own = refinements.of(wave, Kind.OWN);
        if (own.isEmpty()) {
            return;
        }
        List<Refinement> known = refinements.of(wave, Kind.SPREAD);
        Set<Long> unanswered = tokens(wave, known);
        // What has gone into a repair is answered once more.
        known.stream()
                .filter(answer -> !Notice.tokensOf(answer.notices()).contains(Notice.PUT_OFF))
                .forEach(answer -> unanswered.remove(answer.token()));
        own.stream().filter(answer -> unanswered.contains(answer.token())).forEach(answer -> spread(answer, null));
    }

    /** Of all messages that a stuck wave's page, or one of these answers, names. */
    private Set<Long> tokens(Tau wave, List<Refinement> answers) {
        Set<Long> tokens = new HashSet<>(Notice.tokensOf(pages.published(wave)));
        answers.forEach(answer -> tokens.addAll(Notice.tokensOf(answer.notices())));
        return tokens;
    }

    /** Returns whether it is new. */
    private boolean spread(Refinement answer, @Nullable Link teller) {
        boolean isNew = refinements.add(answer, Kind.SPREAD);
        if (isNew) {
            noteIfRepair(answer.wave());
            if (answer.notices().length > 0 || pages.listener.minds(answer.wave())) {
                refined.add(answer.wave(), nowMs);
            }
            followers.pass(pages.page(answer.wave().origin()), answer, teller, nowMs);
        }
        return isNew;
    }
}
