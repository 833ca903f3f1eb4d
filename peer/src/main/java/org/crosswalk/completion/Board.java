package org.crosswalk.completion;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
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
        final NavigableMap<Long, List<Notice>> notices = new TreeMap<>();

        /** The waves of all transactions up to this clock have ended, but for their claims. */
        long sealed;

        /** All up to this clock have had their turn here, or wait for a peer. */
        long decided;

        /** The board's count of changed marks when this one last changed. */
        long markedAt;

        Page(int index, int origin) {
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
    private final Page[] pages;
    private final BitSet unsaved = new BitSet();
    private final List<Listener> listeners = new ArrayList<>();
    private long firstRecord;
    private long lastRecord;
    private long markCount = 1;
    private int openClaims;
    private int size;

    Board(Batch batch, Marks marks, int fewClaims) {
        this.fewClaims = fewClaims;
        this.batch = batch;
        this.marks = marks;
        pages = new Page[marks.size()];
        Arrays.setAll(pages, index -> new Page(index, marks.origin(index)));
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
                page.notices
                        .computeIfAbsent(notice.carrier().clock(), _ -> new ArrayList<>(1))
                        .add(notice);
                size++;
                openClaims += notice instanceof Claim claim && claim.isOpen() ? 1 : 0;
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
        return page == null || page.notices.isEmpty()
                ? List.of()
                : page.notices.getOrDefault(transaction.clock(), List.of());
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

    List<Claim> allOpenClaims() {
        return Arrays.stream(pages)
                .flatMap(page -> page.notices.values().stream().flatMap(List::stream))
                .<Claim>mapMulti((notice, found) -> {
                    if (notice instanceof Claim claim && claim.isOpen()) {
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
            update(known, (Claim) news, from);
        } else if (!news.isAmong(of(carrier))) {
            page.notices
                    .computeIfAbsent(carrier.clock(), _ -> new ArrayList<>(1))
                    .add(news);
            size++;
            openClaims += news instanceof Claim claim && claim.isOpen() ? 1 : 0;
            batch.put(key(news), news.write(new Encoder()));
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
        page.markedAt = ++markCount;
        unsaved.set(page.index);
        while (!page.notices.isEmpty() && page.notices.firstKey() <= last.clock()) {
            for (Notice notice : page.notices.pollFirstEntry().getValue()) {
                batch.delete(key(notice));
                size--;
                openClaims -= notice instanceof Claim claim && claim.isOpen() ? 1 : 0;
            }
        }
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
     * Advances an origin's mark as far as its transactions are complete, with the marks of all that they rely on. Those go
     * together, since a reader who hears of the one no longer hears of the reliance.
     */
    void stabilise(Page first) {
        Map<Page, Long> limits = new LinkedHashMap<>(Map.of(first, completeUpTo(first)));
        for (boolean hasChanged = true; hasChanged; ) {
            hasChanged = false;
            for (Page page : List.copyOf(limits.keySet())) {
                int known = limits.size();
                long limit = reliableUpTo(page, limits);
                hasChanged |= limit < requireNonNull(limits.put(page, limit)) || limits.size() > known;
            }
        }
        if (requireNonNull(limits.get(first)) > stable(first)) {
            limits.forEach((page, limit) -> mark(new Stamp(limit, page.origin), null));
        }
    }

    /** Writes the seals and marks that have changed as one record, and now and then all of them in place of the records so far. */
    void save() {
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

    private void update(Claim known, Claim news, @Nullable Link from) {
        boolean wasOpen = known.isOpen();
        boolean wasBare = known.parts.isEmpty();
        if (!known.merge(news)) {
            return;
        }
        openClaims -= wasOpen && !known.isOpen() ? 1 : 0;
        batch.put(key(known), known.write(new Encoder()));
        boolean hasGainedParts = wasBare && !known.parts.isEmpty();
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

    private long completeUpTo(Page page) {
        for (Map.Entry<Long, List<Notice>> each :
                page.notices.headMap(page.sealed, true).entrySet()) {
            for (Notice notice : each.getValue()) {
                if (notice instanceof Claim claim && claim.isOpen()) {
                    return each.getKey() - 1;
                }
            }
        }
        return page.sealed;
    }

    private long reliableUpTo(Page page, Map<Page, Long> limits) {
        long limit = requireNonNull(limits.get(page));
        for (Map.Entry<Long, List<Notice>> each :
                page.notices.headMap(limit, true).entrySet()) {
            for (Notice notice : each.getValue()) {
                if (notice instanceof Notice.After after && !marks.isStable(after.on())) {
                    if (after.on().clock()
                            > limits.computeIfAbsent(
                                    requireNonNull(page(after.on().origin())), this::completeUpTo)) {
                        return each.getKey() - 1;
                    }
                }
            }
        }
        return limit;
    }

    private static Encoder key(Notice notice) {
        return notice.writeId(notice.carrier().writeByOrigin(Space.BOARD.key()));
    }
}
