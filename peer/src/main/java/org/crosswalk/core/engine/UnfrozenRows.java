package org.crosswalk.core.engine;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.crosswalk.core.delivery.Link;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.program.Fate;
import org.crosswalk.core.program.Version;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.replay.Row;

/**
 * A source that first hears of a drop as it recovers cannot freeze the rows of its kept mappings, and takes them back. Their target then logs
 * them, under a feed that nobody sends by, until a mapping leads there again.
 */
final class UnfrozenRows {
    private UnfrozenRows() {}

    static int feedOf(Link link) {
        return Link.eventFeed(2 * Link.MOST + link.index());
    }

    /** Whether an edition has followed one that kept a neighbour's rows here. Its recovery may then derive those otherwise. */
    static boolean mayBeAlteredBy(Plan plan, Link link) {
        return lastTexts(plan, link).stream()
                .anyMatch(text -> text.fate() == Fate.KEPT && text.until().isBefore(plan.network.since()));
    }

    /** Those in which a neighbour has only rows that were kept before the last drop. */
    static Set<String> tables(Plan plan, Link link) {
        Map<String, Boolean> areKept = new HashMap<>();
        for (Version text : lastTexts(plan, link)) {
            boolean isKept = text.fate() == Fate.KEPT && text.until().isBefore(plan.atlas.lastDrop());
            text.mapping().head().forEach(atom -> areKept.merge(atom.table().name(), isKept, Boolean::logicalAnd));
        }
        return Maps.filterValues(areKept, Boolean::booleanValue).keySet();
    }

    private static Collection<Version> lastTexts(Plan plan, Link link) {
        Map<Integer, Version> last = new HashMap<>();
        plan.atlas.numbers.versionsOf(plan.self).stream()
                .filter(text -> text.mapping().source().equals(link.name))
                .forEach(text -> last.merge(
                        text.number(), text, (one, other) -> other.until().isAfter(one.until()) ? other : one));
        return Maps.filterValues(last, each -> each.fate() != Fate.REPLACED).values();
    }

    /** The retractions, for the log, of those that an edition gives back to their source. */
    static List<Change> release(Core core, Plan before, BiConsumer<Rel, Consumer<Row>> forEachRow) {
        List<Change> retractions = new ArrayList<>();
        for (Link link : core.delivery.links) {
            for (String table : Sets.newTreeSet(Sets.difference(tables(before, link), tables(core.plan, link)))) {
                forEachRow.accept(
                        core.plan.rel(table),
                        row -> core.replay.retract(row, feed -> feed == feedOf(link), retractions));
            }
        }
        return retractions.stream()
                .map(change -> change.counted(-change.count).adopted())
                .toList();
    }

    /** Whether a logged change is of such a row, and an edition has given that back. */
    static boolean isReleased(Core core, Change change) {
        return change.feed >= Link.eventFeed(2 * Link.MOST)
                && core.delivery.links.stream()
                        .anyMatch(link -> feedOf(link) == change.feed
                                && !tables(core.plan, link).contains(change.rel.table.name()));
    }
}
