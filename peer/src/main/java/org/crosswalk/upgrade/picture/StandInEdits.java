package org.crosswalk.upgrade.picture;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.crosswalk.core.delivery.Link;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Route;
import org.crosswalk.core.program.Fate;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.value.Tau;

/** For each neighbour, edits that do here what it had given. They are used for an absent laptop, and for a peer that is retired with its rows. */
public final class StandInEdits {
    private static final int EDITS_OF_A_PAGE = 500;
    /** A retired neighbour's pages are logged under clocks that no transaction has had: its link's number, and then so many bits. */
    private static final int BITS_FOR_PAGES = 24;

    private final Plan plan;
    private final Batch batch;
    private final List<String> neighbours;
    private final Map<String, Mapping> mappings;
    private int count;

    StandInEdits(Plan plan, Batch batch) {
        this.plan = plan;
        this.batch = batch;
        mappings = Maps.uniqueIndex(plan.network.editions().getFirst().mappings(), Mapping::name);
        neighbours = List.copyOf(
                plan.atlas.numbers.linksOf(plan.peers.get(plan.self)).keySet());
    }

    public void add(String neighbour, long clock, RowEdit edit) {
        batch.put(prefix(neighbour).fixed64(clock).fixed32(count++), edit.write(new Encoder()));
    }

    /** For what a neighbour had from another peer, by these mappings. */
    public void addPassedOn(String neighbour, long clock, RowEdit edit, String author, List<Mapping> route) {
        Encoder out = edit.write(new Encoder()).text(author);
        batch.put(
                prefix(neighbour).fixed64(clock).fixed32(count++),
                out.list(route, mapping -> out.text(mapping.name())));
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

    /** Likewise the corrections that own rows had got from others, which are stored under this peer's name. */
    Supplier<List<Change>> correctionsAtHome() {
        return new Pages(plan.peers.get(plan.self))::next;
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

    /** A value may have been in any of them, so it is known as an echo there. */
    private Route columnsReadBy(List<String> names) {
        Route route = Route.EMPTY;
        for (Mapping mapping :
                names.stream().map(mappings::get).filter(Objects::nonNull).toList()) {
            for (Mapping.Atom atom : mapping.body()) {
                int table = plan.atlas.id(mapping.source(), atom.table());
                for (Mapping.Term term : atom.terms()) {
                    route = route.plus(Route.place(table, term.column()));
                }
            }
        }
        return route;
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
        private final int giver;
        private final int feed;
        private Encoder next;

        Pages(String neighbour) {
            next = prefix = prefix(neighbour);
            giver = plan.peer(neighbour);
            feed = Link.eventFeed(neighbours.indexOf(neighbour));
        }

        List<Change> next() {
            List<Change> page = new ArrayList<>();
            batch.scan(prefix, next, (key, record) -> {
                Decoder place = new Decoder(key, prefix.size());
                Decoder in = new Decoder(record);
                RowEdit edit = RowEdit.read(in);
                Tau stamp = Tau.stamp(place.fixed64(), in.hasMore() ? plan.peer(in.text()) : giver);
                Route before = in.hasMore() ? columnsReadBy(in.list(in::text)) : Route.EMPTY;
                Change change = edit.asStandIn(plan, stamp, place.fixed32(), before);
                page.add(change.at(change.rel, feed, 0));
                next = new Encoder().raw(key).octet(0);
                return page.size() < EDITS_OF_A_PAGE;
            });
            return page;
        }
    }
}
