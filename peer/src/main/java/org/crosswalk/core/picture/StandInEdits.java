package org.crosswalk.core.picture;

import com.google.common.collect.Lists;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.crosswalk.core.delivery.Link;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.program.Fate;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;

/** For each neighbour, edits that do here what it had entered. They are used for an absent laptop, and for a peer that is retired with its rows. */
public final class StandInEdits {
    private static final int EDITS_OF_A_PAGE = 500;
    /** A retired neighbour's pages are logged under clocks that no transaction has had: its link's number, and then so many bits. */
    private static final int BITS_FOR_PAGES = 24;

    private final Plan plan;
    private final Batch batch;
    private final List<String> neighbours;
    private int count;

    StandInEdits(Plan plan, Batch batch) {
        this.plan = plan;
        this.batch = batch;
        neighbours = List.copyOf(
                plan.atlas.numbers.linksOf(plan.peers.get(plan.self)).keySet());
    }

    public void add(String neighbour, long clock, RowEdit edit) {
        batch.put(prefix(neighbour).fixed64(clock).fixed32(count++), edit.write(new Encoder()));
    }

    /** Page by page. An empty page is the last. */
    public Supplier<List<Change>> ofLaptops() {
        Deque<Pages> laptops = Picture.laptopsOf(plan).stream()
                .filter(laptop -> fate(laptop) == Fate.IN_FORCE)
                .map(Pages::new)
                .collect(Collectors.toCollection(ArrayDeque::new));
        return () -> {
            for (; laptops.peek() instanceof Pages pages; laptops.remove()) {
                List<Change> page = pages.next();
                if (!page.isEmpty()) {
                    return page;
                }
            }
            return List.of();
        };
    }

    /** Nobody will send those again, so they go into the log. It commits the batch. */
    public void logThoseOfRetiredPeers() {
        for (String neighbour :
                neighbours.stream().filter(name -> fate(name) == Fate.KEPT).toList()) {
            Pages pages = new Pages(neighbour);
            long clock = (neighbours.indexOf(neighbour) + 1L) << BITS_FOR_PAGES;
            for (List<Change> page = pages.next(); !page.isEmpty(); page = pages.next()) {
                LogWriter.putIfAbsent(
                        batch,
                        Tau.stamp(clock++, plan.self),
                        Lists.transform(page, change -> change.counted(-1).adopted()),
                        null);
                batch.commit();
            }
        }
    }

    private Fate fate(String neighbour) {
        return plan.atlas.numbers.fate(plan.peer(neighbour));
    }

    private static Encoder prefix(String neighbour) {
        return PictureSpace.STAND_IN.key().text(neighbour);
    }

    /** One neighbour's, as changes that have come over its link. */
    private final class Pages {
        private final Encoder prefix;
        private final int author;
        private final int feed;
        private Encoder next;

        Pages(String neighbour) {
            next = prefix = prefix(neighbour);
            author = plan.peer(neighbour);
            feed = Link.eventFeed(neighbours.indexOf(neighbour));
        }

        List<Change> next() {
            List<Change> page = new ArrayList<>();
            batch.scan(prefix, next, (key, record) -> {
                Decoder place = new Decoder(key, prefix.size());
                Tau stamp = Tau.stamp(place.fixed64(), author);
                Change change = RowEdit.read(new Decoder(record)).asChange(plan, stamp, place.fixed32());
                page.add(change.at(change.rel, feed, 0));
                next = new Encoder().raw(key).octet(0);
                return page.size() < EDITS_OF_A_PAGE;
            });
            return page;
        }
    }
}
