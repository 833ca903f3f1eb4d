package org.crosswalk.core.recovery;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.crosswalk.core.admission.PendingWrite;
import org.crosswalk.core.delivery.Pages;
import org.crosswalk.core.deposits.ShownWaves;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.storage.Meta;
import org.crosswalk.model.value.Tau;

/**
 * Sees to it that a recovered peer's first read has all that its earlier life had shown.
 *
 * <p>A wave that had shown is not judged again. It can still have gained a part that needs a hidden wave. So the peer takes part in the
 * exchange at once, but lets clients in only when all that it may have shown shows again. For what it is only unsure of, that
 * wait has an end.
 */
public final class FirstRead {
    private static final long LONGEST_WAIT_MS = 20_000;
    /** For any other wave, since the last notes of {@link ShownWaves} may have gone with the disk. */
    private static final long SHORT_WAIT_MS = 2_000;

    private final Layers layers;
    private final Meta meta;
    private final Pages pages;
    private final ShownWaves shown;
    /** The open waves that had shown. */
    private final Set<Tau> awaited = new HashSet<>();

    /** Those that may have: their seals or notes can have been on lost disks alone. */
    private final Set<Tau> doubtful = new HashSet<>();

    private boolean servesClients;
    private long recoveredAtMs;

    FirstRead(Layers layers) {
        this.layers = layers;
        meta = layers.meta();
        pages = layers.delivery().pages;
        shown = layers.delivery().deposits.shown();
        servesClients = !meta.isRecovering;
    }

    public boolean servesClients() {
        return servesClients;
    }

    /** Before the decision that ends a recovery. */
    void begin() {
        recoveredAtMs = layers.delivery().nowMs();
        boolean hasLostNotes = !layers.delivery().deposits.lostWith().isEmpty();
        for (Tau wave : layers.gate().wavesWithWrites()) {
            if (pages.isStuck(wave)
                    ? shown.has(wave)
                    : pages.isSealed(wave) && !layers.gate().isLeftToRepair(wave)) {
                awaited.add(wave);
            } else if ((hasLostNotes || !pages.isStuck(wave) || isOfOwnLaptop(wave)) && wave.clock() < meta.life) {
                doubtful.add(wave);
            }
        }
    }

    /** A campus seals those itself, also when no note of that can leave it. */
    private boolean isOfOwnLaptop(Tau wave) {
        Plan plan = layers.plan();
        String origin = plan.peerName(wave.origin());
        return plan.atlas.numbers.isLaptop(origin)
                && plan.atlas.numbers.linksOf(origin).containsKey(plan.peerName(plan.self));
    }

    /** The writes that are to show now. Those of stuck waves are noted for the next life. */
    public List<PendingWrite> decide() {
        List<PendingWrite> writes = layers.gate().decide(awaited::contains);
        shown.trim(wave -> !pages.isStuck(wave));
        for (PendingWrite write : writes) {
            Tau wave = write.wave();
            awaited.remove(wave);
            doubtful.remove(wave);
            if (pages.isStuck(wave) && wave.origin() != layers.plan().self && !shown.has(wave)) {
                shown.add(wave, pages.concernedBy(wave.origin()));
            }
        }
        return writes;
    }

    /** The peers without which it cannot show again what it had shown. */
    List<String> waitingFor() {
        return awaited.isEmpty()
                ? List.of()
                : awaited.stream()
                        .flatMap(layers.gate()::awaitedPeers)
                        .distinct()
                        .sorted()
                        .toList();
    }

    public long wakeAtMs() {
        if (servesClients || meta.isRecovering || !awaited.isEmpty()) {
            return Long.MAX_VALUE;
        }
        return recoveredAtMs + (doubtful.isEmpty() ? SHORT_WAIT_MS : LONGEST_WAIT_MS);
    }

    /** Once a turn. Readers begin anew with a new series of steps. */
    public void serveIfCaughtUp() {
        if (!servesClients
                && !meta.isRecovering
                && (layers.delivery().nowMs() >= wakeAtMs()
                        || layers.gate().firstHidden().isAfter(meta.lastStamp))) {
            servesClients = true;
            meta.series += 2;
        }
    }
}
