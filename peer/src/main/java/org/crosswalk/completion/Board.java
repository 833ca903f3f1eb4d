package org.crosswalk.completion;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.crosswalk.exchange.Marks;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;
import org.jspecify.annotations.Nullable;

/**
 * The seals and notices that this peer knows of, on one page for each origin. A neighbour is always told all of a page that it
 * lacks in one frame, so nobody hears of a seal before its claims, or of a closing before the claims that took its place.
 * What is stable leaves the board.
 */
final class Board {
    interface Listener {
        void noticed(Notice notice, @Nullable Link from);

        /** Nothing of a known claim has changed but its stage. */
        default void restaged(Claim claim, @Nullable Link from) {
            noticed(claim, from);
        }

        default void sealed(Page page, @Nullable Link from) {}

        default void marked(Page page) {}
    }

    static final class Page {
        final int index;
        final int origin;
        final Notices notices;

        /** The waves of all transactions up to this clock have ended, but for their claims. */
        long sealed;

        /** All up to this clock have had their turn here, or wait for a peer. */
        long decided;

        /** The board's count of changed marks when this one last changed. */
        long markedAt;

        /** No claim up to this clock is open. */
        private long closedUpTo;

        Page(int index, int origin, Notices notices) {
            this.notices = notices;
            this.index = index;
            this.origin = origin;
        }
    }

    private static final int RECORDS_BEFORE_SUMMARY = 500;

    /** How many notices of any kind a small board may have, for each open claim that it may have. */
    private static final int NOTICES_PER_CLAIM = 4;

    final Marks marks;
    private final Batch batch;
    private final int fewClaims;
    private final Notices.Room room;
    private final Page[] pages;
    private final MarkLimits markLimits;
    private final BitSet unsaved = new BitSet();
    private final List<Listener> listeners = new ArrayList<>();
    private long firstRecord;
    private long lastRecord;
    private long markCount = 1;
    private int openClaims;
    private int size;

    Board(Batch batch, Marks marks, Limits limits) {
        fewClaims = limits.fewClaims();
        room = new Notices.Room(limits.boardBytes());
        this.batch = batch;
        this.marks = marks;
        markLimits = new MarkLimits(marks);
        pages = new Page[marks.size()];
        Arrays.setAll(
                pages, index -> new Page(index, marks.origin(index), new Notices(batch, room, marks.origin(index))));
        batch.forEach(Space.PROGRESS.key(), (key, value) -> {
            lastRecord = Decoder.ofKey(key).fixed64();
            firstRecord = firstRecord == 0 ? lastRecord : firstRecord;
            for (Decoder in = new Decoder(value); in.hasMore(); ) {
                load(page(in.fixed32()), in.number(), in.signed(), in.signed());
            }
        });
        batch.forEach(Space.BOARD.key(), (_, value) -> {
            Notice notice = Notice.read(new Decoder(value));
            Page page = page(notice.carrier().origin());
            if (page != null) {
                page.notices.found(notice);
                count(notice);
            }
        });
    }

    void listen(Listener listener) {
        listeners.add(listener);
    }

    /** Null for an origin that is retired. */
    @Nullable
    Page page(int origin) {
        int index = marks.indexOf(origin);
        return index < 0 ? null : pages[index];
    }

    List<Page> pages() {
        return Arrays.asList(pages);
    }

    long stable(Page page) {
        return marks.clock(page.index);
    }

    long markCount() {
        return markCount;
    }

    int openClaims() {
        return openClaims;
    }

    /** About how much of the heap its notices take. */
    long heapBytes() {
        return room.bytes();
    }

    /** While it is, everybody is told of each claim at once. */
    boolean isSmall() {
        return openClaims <= fewClaims && size <= NOTICES_PER_CLAIM * fewClaims;
    }

    boolean isSealed(Stamp transaction) {
        Page page = page(transaction.origin());
        return page == null || transaction.clock() <= page.sealed;
    }

    List<Notice> of(Stamp transaction) {
        Page page = page(transaction.origin());
        return page == null ? List.of() : page.notices.of(transaction.clock());
    }

    @Nullable
    Claim claim(Stamp carrier, int sender, int addressee, long number) {
        for (Notice notice : of(carrier)) {
            if (notice instanceof Claim claim && claim.isOn(sender, addressee, number)) {
                return claim;
            }
        }
        return null;
    }

    /** A transaction and all that it is after by a chain of the chosen notices. */
    Set<Stamp> withAllAfter(Stamp first, Predicate<Notice.After> isChosen) {
        Set<Stamp> found = new LinkedHashSet<>(List.of(first));
        for (Deque<Stamp> open = new ArrayDeque<>(found); !open.isEmpty(); ) {
            for (Notice notice : of(open.remove())) {
                if (notice instanceof Notice.After after && isChosen.test(after) && found.add(after.on())) {
                    open.add(after.on());
                }
            }
        }
        return found;
    }

    /** The open claims of some kind. */
    List<Claim> openClaims(Predicate<Claim> isWanted) {
        return Arrays.stream(pages)
                .filter(page -> openClaims > 0 && !page.notices.isEmpty())
                .flatMap(page -> page.notices.all())
                .<Claim>mapMulti((notice, found) -> {
                    if (notice instanceof Claim claim && claim.isOpen() && isWanted.test(claim)) {
                        found.accept(claim);
                    }
                })
                .toList();
    }

    void add(Notice news, @Nullable Link from) {
        Stamp carrier = news.carrier();
        Page page = page(carrier.origin());
        if (page == null || marks.isStable(carrier)) {
            return;
        }
        Claim known = news instanceof Claim claim ? claim(carrier, claim.sender, claim.addressee, claim.number) : null;
        if (known != null) {
            update(page, known, (Claim) news, from);
        } else if (!page.notices.has(news)) {
            page.notices.add(news);
            page.closedUpTo = Math.min(page.closedUpTo, carrier.clock() - 1);
            count(news);
            for (Listener listener : listeners) {
                listener.noticed(news, from);
            }
        }
    }

    void seal(Stamp last, @Nullable Link from) {
        Page page = page(last.origin());
        if (page != null && last.clock() > page.sealed) {
            page.sealed = last.clock();
            unsaved.set(page.index);
            for (Listener listener : listeners) {
                listener.sealed(page, from);
            }
        }
    }

    void mark(Stamp last, @Nullable Link from) {
        Page page = page(last.origin());
        if (page == null || last.clock() <= stable(page)) {
            return;
        }
        marks.advance(page.index, last.clock());
        markLimits.dropStable(page.index);
        page.markedAt = ++markCount;
        unsaved.set(page.index);
        page.notices.dropUpTo(last.clock(), notice -> {
            size--;
            openClaims -= notice instanceof Claim claim && claim.isOpen() ? 1 : 0;
        });
        seal(last, from);
        for (Listener listener : listeners) {
            listener.marked(page);
        }
    }

    void decide(Page page, long clock) {
        if (clock > page.decided) {
            page.decided = clock;
            unsaved.set(page.index);
        }
    }

    /**
     * Advances these origins' marks as far as their transactions are complete, with the marks of all that they rely on. Those go
     * together, since a reader who hears of the one no longer hears of the reliance.
     */
    void stabilise(List<Page> chosen) {
        long[] limits = Arrays.stream(pages)
                .mapToLong(page -> Math.max(stable(page), completeUpTo(page)))
                .toArray();
        markLimits.lower(limits);
        BitSet advancing = new BitSet();
        chosen.forEach(page -> advancing.set(page.index, limits[page.index] > stable(page)));
        markLimits.withAllReliedOn(advancing, limits).stream()
                .forEach(index -> mark(new Stamp(limits[index], pages[index].origin), null));
    }

    /** Writes the seals and marks that have changed as one record, and now and then all of them in place of the records so far. */
    void save() {
        room.trim();
        if (unsaved.isEmpty()) {
            return;
        }
        if (lastRecord - firstRecord > RECORDS_BEFORE_SUMMARY) {
            for (; firstRecord <= lastRecord; firstRecord++) {
                batch.delete(Space.PROGRESS.key().fixed64(firstRecord));
            }
            unsaved.set(0, pages.length);
        }
        Encoder out = new Encoder();
        for (int index = unsaved.nextSetBit(0); index >= 0; index = unsaved.nextSetBit(index + 1)) {
            Page page = pages[index];
            out.fixed32(page.origin)
                    .number(page.sealed)
                    .signed(page.sealed - stable(page))
                    .signed(page.sealed - page.decided);
        }
        batch.put(Space.PROGRESS.key().fixed64(++lastRecord), out);
        unsaved.clear();
    }

    private void update(Page page, Claim known, Claim news, @Nullable Link from) {
        boolean wasOpen = known.isOpen();
        Parts before = known.parts;
        if (!known.merge(news)) {
            return;
        }
        openClaims -= wasOpen && !known.isOpen() ? 1 : 0;
        page.notices.update(known, before);
        boolean hasGainedParts = before.isEmpty() && !known.parts.isEmpty();
        for (Listener listener : listeners) {
            if (hasGainedParts) {
                listener.noticed(known, from);
            } else {
                listener.restaged(known, from);
            }
        }
    }

    private void load(@Nullable Page page, long sealed, long stableLag, long decidedLag) {
        if (page != null) {
            page.sealed = sealed;
            page.decided = sealed - decidedLag;
            page.markedAt = sealed > stableLag ? 1 : 0;
            marks.advance(page.index, sealed - stableLag);
        }
    }

    private void count(Notice added) {
        size++;
        if (added instanceof Claim claim && claim.isOpen()) {
            openClaims++;
        } else if (added instanceof Notice.After after) {
            markLimits.add(after);
        }
    }

    /** The clock before the first sealed transaction with an open claim. */
    private long completeUpTo(Page page) {
        page.closedUpTo = page.notices.isEmpty()
                ? page.sealed
                : page.notices
                        .between(page.closedUpTo, page.sealed)
                        .filter(ofCarrier ->
                                ofCarrier.stream().anyMatch(notice -> notice instanceof Claim claim && claim.isOpen()))
                        .findFirst()
                        .map(ofCarrier -> ofCarrier.getFirst().carrier().clock() - 1)
                        .orElse(page.sealed);
        return page.closedUpTo;
    }
}
