package org.crosswalk.lab.twins;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.lab.sim.Observer;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.lab.sim.Timing;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;

/**
 * A past by any authors, and then a few deeds of one.
 *
 * @param states what each peer shows before each deed, and after the last, if nothing fails and the network rests after each
 */
record Story(School school, Network network, List<Deed> deeds, List<Map<String, List<String>>> states) {
    static final int PAST = 3;

    private static final int DEEDS = PAST + 4;

    /** The last deeds are never east's, since that may be without its disk. */
    static Story drawn(long seed, List<String> authors) {
        SplittableRandom random = new SplittableRandom(seed);
        School school = School.values()[random.nextInt(School.values().length)];
        List<String> present =
                authors.stream().filter(author -> !author.equals("east")).toList();
        String last = present.get(random.nextInt(present.size()));
        return told(school, DEEDS, (cluster, earlier) -> {
            String author = earlier.size() < PAST ? authors.get(random.nextInt(authors.size())) : last;
            return Deed.drawn(random, cluster.host(author).tables(), earlier);
        });
    }

    static Story of(School school, List<Deed> deeds) {
        Iterator<Deed> each = deeds.iterator();
        return told(school, deeds.size(), (_, _) -> each.next());
    }

    /** A deed that is refused is left out. */
    private static Story told(School school, int length, BiFunction<Cluster, List<Deed>, Deed> next) {
        Story story = new Story(school, school.network(), new ArrayList<>(), new ArrayList<>());
        Cluster cluster = new Cluster(story.network, 0, Timing.USUAL, new Observer() {});
        cluster.startAll();
        story.noteState(cluster);
        List<String> transactions = new ArrayList<>();
        while (story.deeds.size() < length) {
            Deed deed = next.apply(cluster, story.deeds);
            if (cluster.commit(deed.author(), null, deed.edits(story.network.peer(deed.author()), transactions))
                    instanceof Outcome.Committed done) {
                transactions.add(done.transaction());
                story.deeds.add(deed);
                story.noteState(cluster);
            }
        }
        return story;
    }

    private void noteState(Cluster cluster) {
        cluster.runUntilQuiet();
        states.add(cluster.hosts().stream().collect(Collectors.toMap(Host::name, host -> rows(host.tables()))));
    }

    /** All placeholders look alike. */
    static List<String> rows(Tables tables) {
        return tables.peer().tables().keySet().stream()
                .flatMap(table -> tables.rows(table).values().stream()
                        .map(row -> table
                                + row.stream()
                                        .map(value -> value instanceof Value.Placeholder ? "?" : Values.text(value))
                                        .toList()))
                .sorted()
                .toList();
    }

    String author() {
        return deeds.getLast().author();
    }

    @Override
    public String toString() {
        return school + " " + deeds;
    }
}
