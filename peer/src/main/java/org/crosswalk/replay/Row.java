package org.crosswalk.replay;

import java.util.ArrayList;
import java.util.List;
import org.crosswalk.meaning.*;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.value.Value;

/** A keyed item: a checkpoint, and the events since in the order of tau. Older events are in segments of the same form. */
public final class Row {
    public final Key id;
    public final Rel rel;
    public final Value[] key;
    public final ArrayList<Event> events = new ArrayList<>(2);
    /** The state after the archived events, for mappings and for readers. They differ only by holds. */
    public State base;
    public State shownBase;
    /** Every archived event is at or before this, and no other. */
    public long baseTau;
    public int segments;
    /** It has events in hand that its stored checkpoint covers. */
    public boolean isUnpacked;
    /** The entries that readers have seen in this row of a table while mappings had them elsewhere. */
    public long[] guests = {};
    /** For admission: what readers see of it if that is known, and its notes in the current trial. */
    public Claim shownImage;
    public Value[] shown;
    public boolean isShownKnown;
    public Object touch;

    boolean isStored;
    boolean isDirty;
    private long lastSerial;
    private State state;
    private Line line;
    private int folded;
    private Line earlierLine;
    private long earlierFrom;
    private long earlierTo;

    Row(Key id, Rel rel, Value[] key) {
        this.id = id;
        this.rel = rel;
        this.key = key;
        base = shownBase = State.empty(rel);
    }

    public boolean isFolded() {
        return line != null;
    }

    /** After all events. */
    public State state() {
        line(Long.MAX_VALUE);
        return state;
    }

    /** The timeline as it was known when this serial had been applied. Input that comes in order only extends it. */
    public Line line(long serial) {
        boolean isLatest = serial >= lastSerial;
        if (isLatest ? line != null && folded == events.size() : earlierLine != null && serial >= earlierFrom && serial <= earlierTo) {
            return isLatest ? line : earlierLine;
        }
        boolean goesOn = isLatest && line != null;
        State at = goesOn ? state : base;
        Line made = goesOn ? line : Line.NEVER;
        if (!goesOn && segments > 0) {
            made = new Line(0, at.image(rel), at.dead(), null);
        }
        State imaged = at;
        for (int i = goesOn ? folded : 0, size = events.size(); i < size; i++) {
            Event event = events.get(i);
            if (event.stoodAt(serial)) {
                at = at.next(rel, event.tau, event.source, event.kind, event.body);
            }
            if (at != imaged && (i + 1 == size || events.get(i + 1).tau != event.tau)) {
                made = made.then(event.tau, at.image(rel), imaged = at);
            }
        }
        if (isLatest) {
            state = at;
            folded = events.size();
            return line = made;
        }
        earlierFrom = earlierTo = serial;
        return earlierLine = made;
    }

    /** Adds an event or takes it back. Whichever of the two comes first, they annihilate. */
    void put(Event event, boolean adds, long serial) {
        if (line != null && folded == events.size()) {
            earlierLine = line;
            earlierFrom = lastSerial;
            earlierTo = serial;
        }
        earlierTo = Math.min(earlierTo, serial - 1);
        lastSerial = Math.max(lastSerial, serial);
        line = line != null && folded > 0 && events.get(folded - 1).tau >= event.tau ? null : line;
        int at = events.size();
        while (at > 0 && (events.get(at - 1).tau > event.tau || events.get(at - 1).tau == event.tau
                && State.order(events.get(at - 1).kind, events.get(at - 1).body, event.kind, event.body) > 0)) {
            at--;
        }
        for (int i = at - 1; i >= 0 && events.get(i).tau == event.tau; i--) {
            Event twin = events.get(i);
            if (twin.died == 0 && twin.anti == adds && twin.source == event.source && twin.kind == event.kind && twin.body.equals(event.body)) {
                twin.died = serial;
                return;
            }
        }
        event.born = serial;
        event.anti = !adds;
        events.add(at, event);
    }

    void undo(long serial) {
        events.removeIf(event -> event.born > serial);
        events.forEach(event -> event.died = event.died > serial ? 0 : event.died);
        isShownKnown = isStored = false;
        forget();
    }

    void forget() {
        line = earlierLine = null;
    }

    /** The checkpoint and some events. */
    byte[] write(int from, int to) {
        Encoder out = new Encoder(32 + 128 * (to - from)).number(segments).longs(guests);
        if (segments > 0) {
            base.write(out.number(baseTau));
            out.flag(shownBase != base);
            if (shownBase != base) {
                shownBase.write(out);
            }
        }
        long tau = 0;
        for (int i = from; i < to; i++) {
            events.get(i).write(out, tau);
            tau = events.get(i).tau;
        }
        return out.toBytes();
    }

    /** Puts a record in front of what it has. */
    void read(byte[] record) {
        Decoder in = new Decoder(record);
        segments = in.integer();
        long[] stored = in.longs();
        guests = stored.length > guests.length ? stored : guests;
        baseTau = segments == 0 ? 0 : in.number();
        base = segments == 0 ? State.empty(rel) : State.read(rel, in);
        shownBase = segments > 0 && in.flag() ? State.read(rel, in) : base;
        List<Event> older = events.isEmpty() ? events : new ArrayList<>();
        for (long tau = 0; in.hasMore(); ) {
            Event event = Event.read(in, tau);
            older.add(event);
            tau = event.tau;
            lastSerial = Math.max(lastSerial, Math.max(event.born, event.died));
        }
        if (older != events) {
            events.addAll(0, older);
        }
        forget();
    }
}
