package org.crosswalk.core.deposits;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;

/**
 * The waves that a peer shows although they are stuck elsewhere. That decision cannot be computed again, since it depends on how and when
 * their parts came. So the neighbours that a wave concerns keep the list too, and a peer that has lost its disk hides none of them again.
 *
 * <p>Nothing of this is synced or confirmed. A note leaves at once for the neighbour that was last heard from, and for the others with their
 * next frame.
 */
public final class ShownWaves {
    /** What is owed to one neighbour, on this connection. */
    private static final class Owed {
        final List<Tau> notes = new ArrayList<>(0);
        boolean isUrgent;
        Tau toldFirst = Tau.NEVER;

        /** Counts the frames of all neighbours. */
        long lastFrame;
        /** To one that recovers: from where on it has yet to be sent this peer's list, and its own. */
        Tau ofThisPeer = Tau.NONE;

        Tau ofItself = Tau.NONE;
    }

    private static final int PAGE = 1_000;

    private final int self;
    private final Batch batch;
    private final List<? extends Neighbour> neighbours;
    private final Owed[] owed;
    /** By peer: its list has nothing before this. */
    private final Map<Integer, Tau> firsts = new HashMap<>();

    private long frames;

    ShownWaves(int self, Batch batch, List<? extends Neighbour> neighbours) {
        this.self = self;
        this.batch = batch;
        this.neighbours = neighbours;
        owed = neighbours.stream().map(_ -> new Owed()).toArray(Owed[]::new);
    }

    private static Encoder key(int peer, Tau wave) {
        return Space.SHOWN.key().number(peer).tau(wave);
    }

    public boolean has(Tau wave) {
        return wave.isAtLeast(first(self)) && batch.get(key(self, wave)) != null;
    }

    /** The note goes to the neighbours that the wave's origin concerns, or to all if none of those is there. */
    public void add(Tau wave, List<? extends Neighbour> concerned) {
        put(self, wave);
        List<Owed> keepers = (concerned.isEmpty() ? neighbours : concerned)
                .stream()
                        .filter(Neighbour::isGreeted)
                        .map(each -> owed[each.index()])
                        .toList();
        keepers.forEach(to -> to.notes.add(wave));
        keepers.stream().max(Comparator.comparingLong(to -> to.lastFrame)).ifPresent(to -> to.isUrgent = true);
    }

    /** Drops the first waves of this peer's list, as far as they are settled. */
    public void trim(Predicate<Tau> isSettled) {
        for (int i = 0; i < PAGE && !first(self).equals(Tau.NEVER) && isSettled.test(first(self)); i++) {
            dropBefore(self, first(self).next());
        }
    }

    public void heard(Neighbour neighbour) {
        owed[neighbour.index()].lastFrame = ++frames;
    }

    private Tau first(int peer) {
        return firsts.computeIfAbsent(peer, _ -> firstFrom(peer, Tau.NONE));
    }

    private Tau firstFrom(int peer, Tau from) {
        return page(peer, from, 1).stream().findFirst().orElse(Tau.NEVER);
    }

    private List<Tau> page(int peer, Tau from, int limit) {
        List<Tau> page = new ArrayList<>();
        batch.scan(Space.SHOWN.key().number(peer), key(peer, from), (key, _) -> {
            Decoder in = Decoder.ofKey(key);
            in.number();
            return page.add(in.tau()) && page.size() < limit;
        });
        return page;
    }

    private void put(int peer, Tau wave) {
        firsts.put(peer, Tau.min(first(peer), wave));
        batch.put(key(peer, wave), Batch.NOTHING);
    }

    private void dropBefore(int peer, Tau wave) {
        while (first(peer).isBefore(wave)) {
            batch.delete(key(peer, first(peer)));
            firsts.put(peer, firstFrom(peer, first(peer).next()));
        }
    }

    /** Once a turn. Returns whether it has sent the last page to a neighbour that recovers, so that messages may follow. */
    boolean send() {
        boolean hasEnded = false;
        for (Neighbour neighbour : neighbours) {
            Owed to = owed[neighbour.index()];
            if (to.isUrgent || to.notes.size() >= PAGE) {
                addNotes(neighbour);
            }
            if (neighbour.isGreeted() && owesLists(neighbour)) {
                to.ofItself = sendList(neighbour, neighbour.peer(), to.ofItself);
                to.ofThisPeer = sendList(neighbour, self, to.ofThisPeer);
                hasEnded |= !owesLists(neighbour);
            }
        }
        return hasEnded;
    }

    boolean owesLists(Neighbour neighbour) {
        Owed to = owed[neighbour.index()];
        return neighbour.isRecovering() && Tau.min(to.ofItself, to.ofThisPeer).isBefore(Tau.NEVER);
    }

    /** Returns where to go on. */
    private Tau sendList(Neighbour neighbour, int peer, Tau from) {
        Tau next = from;
        while (next.isBefore(Tau.NEVER) && neighbour.room() > 0) {
            List<Tau> page = page(peer, next, PAGE);
            next = page.isEmpty() ? Tau.NEVER : page.getLast().next();
            say(neighbour, peer, Tau.NONE, page);
        }
        return next;
    }

    /** For a frame that leaves anyway. */
    void addNotes(Neighbour neighbour) {
        Owed to = owed[neighbour.index()];
        if (!to.notes.isEmpty() || first(self).isAfter(to.toldFirst)) {
            to.toldFirst = first(self);
            say(neighbour, self, to.toldFirst, to.notes);
            to.notes.clear();
            to.isUrgent = false;
        }
    }

    private static void say(Neighbour neighbour, int peer, Tau first, List<Tau> waves) {
        Encoder out = DepositSection.SHOWN.sayTo(neighbour).number(peer).tau(first);
        out.list(waves, out::tau);
    }

    Runnable decode(Decoder in) {
        int peer = in.integer();
        Tau first = in.tau();
        List<Tau> waves = in.list(in::tau);
        return () -> {
            waves.forEach(wave -> put(peer, wave));
            dropBefore(peer, first);
        };
    }

    void disconnected(Neighbour neighbour) {
        owed[neighbour.index()] = new Owed();
    }
}
