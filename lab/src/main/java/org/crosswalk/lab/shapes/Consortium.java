package org.crosswalk.lab.shapes;

import static java.util.stream.Collectors.joining;

import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.crosswalk.lab.shapes.Entity.Kind;

/**
 * A network: its sites, the form of each entity at each, and the roads between them. Each choice depends only on the seed and on what is
 * chosen, so the rest stays as it is when a failure is shrunk by a feature or a road.
 */
final class Consortium {
    /** The mappings of all entities from one site to another, or only that of the grade. */
    record Road(String from, String to, boolean isWhole) {
        boolean touches(String site) {
            return from.equals(site) || to.equals(site);
        }
    }

    /** Pairs, lines, rings, triangles and diamonds. Each word is a road. */
    private static final List<String> LAYOUTS = List.of(
            "ab",
            "ab",
            "ab bc",
            "ab bc",
            "ab bc ac",
            "ab bc ca",
            "ab bc ca",
            "ab bc cd",
            "ab ac bd cd",
            "ab bc cd da",
            "ab bc cd de ea",
            "ab bc cd de ef fa");

    final long seed;
    final Set<Feature> features;
    final List<Road> roads;
    final List<String> sites;
    final List<Entity> entities;

    /** The choices that shrinking has set to their plainest. */
    private final Set<String> plain;

    private final Set<String> asked = new TreeSet<>();

    private Consortium(long seed, Set<Feature> features, List<Road> roads, Set<String> plain) {
        this.seed = seed;
        this.features = features;
        this.roads = roads;
        this.plain = plain;
        sites = roads.stream()
                .flatMap(road -> Stream.of(road.from(), road.to()))
                .distinct()
                .sorted()
                .toList();
        entities = Entity.of(features);
    }

    static Consortium drawn(long seed, Set<Feature> features) {
        String layout = LAYOUTS.get(dice(seed, "layout", LAYOUTS.size()));
        boolean isBothWays = features.contains(Feature.VISITS) || dice(seed, "both ways", 100) < 45;
        List<Road> roads = new ArrayList<>();
        for (String word : layout.split(" ", -1)) {
            roads.add(new Road(word.substring(0, 1), word.substring(1), true));
            if (isBothWays || features.contains(Feature.GRADES_BACK)) {
                roads.add(new Road(word.substring(1), word.substring(0, 1), isBothWays));
            }
        }
        return new Consortium(seed, features, roads, Set.of());
    }

    /** Those with a feature, a site or a road less, or with one choice plainer. */
    Stream<Consortium> smaller() {
        Stream<List<Road>> fewerRoads = Stream.concat(
                        sites.stream()
                                .flatMap(site -> Stream.of(roadsBut(road -> road.touches(site)), bypassing(site))),
                        roads.stream()
                                .map(one -> roadsBut(road -> road.equals(one)
                                        || (has(Feature.VISITS) && road.equals(new Road(one.to(), one.from(), true))))))
                .filter(fewer -> !fewer.isEmpty());
        return Stream.of(
                        fewerRoads.map(fewer -> new Consortium(seed, features, fewer, plain)),
                        features.stream().map(feature -> {
                            Set<Feature> fewer = new TreeSet<>(features);
                            fewer.remove(feature);
                            return new Consortium(seed, fewer, roads, plain);
                        }),
                        List.copyOf(asked).stream().map(choice -> {
                            Set<String> more = new HashSet<>(plain);
                            more.add(choice);
                            return new Consortium(seed, features, roads, more);
                        }))
                .flatMap(each -> each);
    }

    boolean has(Feature feature) {
        return features.contains(feature);
    }

    boolean hasEntity(String name) {
        return entities.stream().anyMatch(entity -> entity.is(name));
    }

    Entity entity(String name) {
        return entities.stream().filter(entity -> entity.is(name)).findAny().orElseThrow();
    }

    String peer(String site) {
        return has(Feature.WITHIN) && site.equals("b") ? "a" : site;
    }

    String table(String site, Entity entity) {
        String name = sharesATable(site, entity) ? Entity.SITTINGS.getFirst() : entity.name();
        return peer(site).equals(site) ? name : site + "_" + name;
    }

    /** Whether both sittings are rows of one table, which a column tells apart. */
    boolean sharesATable(String site, Entity entity) {
        return entity.isSitting() && form(site, entity).hasTable() && choose(site + " has one table of sittings", 60);
    }

    Form form(String site, Entity entity) {
        if (entity.is(Entity.VISIT) && form(site, entity(Entity.STUDENT)) == Form.FLAT) {
            return Form.NONE;
        } else if (entity.isSitting() && choose(site + " has cards", 35)) {
            return Form.COLUMN;
        } else if (has(Feature.FLAT)
                && !site.equals("a")
                && isParent(entity)
                && entity.references().stream()
                        .allMatch(each -> each.kind() == Kind.NAMING && form(site, entity(each.parent())) == Form.FLAT)
                && choose(site + " is flat", 50)
                && choose(site + " lacks " + entity.name(), 75)) {
            return Form.FLAT;
        }
        int percent = List.of(0, 50, 50, 100).get(dice(seed, site + " likes ids", 4));
        return choose(site + " has ids for " + (entity.isSitting() ? "sittings" : entity.name()), percent)
                ? Form.ID
                : Form.NATURAL;
    }

    /** What a site's grades are multiplied by. */
    int scale(String site, Entity entity, String column) {
        boolean isGrade = entity.is(Entity.EXAM) && column.equals(Entity.VALUE);
        return isGrade && has(Feature.SCALES) && choose(site + " has tens", 50) ? 10 : 1;
    }

    /** Whether mappings have an atom for a parent even if they need nothing of it but its natural key. */
    boolean namesAllParents() {
        return choose("all parents are named", 50);
    }

    /** Whether an entity has no mapping on a road, and so travels with its children. */
    boolean isGathered(Road road, Entity entity) {
        return form(road.from(), entity) == Form.FLAT
                || form(road.to(), entity) == Form.FLAT
                || (has(Feature.GATHERED) && isParent(entity) && choose(entity.name() + " is gathered", 65));
    }

    /** Whether its rows go only where their student does. */
    boolean goesByVisits(Entity entity) {
        return has(Feature.VISITS)
                && (entity.is(Entity.STUDENT)
                        || entity.parents().stream().anyMatch(each -> goesByVisits(entity(each.parent()))));
    }

    /** Whether an edit of this column at one site gets to another. */
    boolean reaches(String from, String to, Entity entity, String column) {
        if (column.equals(Entity.ID) || column.equals(Entity.NOTE) || entity.is(Entity.VISIT)) {
            return from.equals(to);
        }
        boolean isGrade = entity.is(Entity.EXAM) && column.equals(Entity.VALUE);
        return reachedFrom(from, road -> road.isWhole() || isGrade).contains(to);
    }

    Set<String> reachedFrom(String site, Predicate<Road> isOpen) {
        Set<String> reached = new HashSet<>(Set.of(site));
        for (int known = 0; known < reached.size(); ) {
            known = reached.size();
            roads.stream()
                    .filter(road -> isOpen.test(road) && reached.contains(road.from()))
                    .forEach(road -> reached.add(road.to()));
        }
        return reached;
    }

    /** The opening sentences of a scenario. */
    List<String> opening() {
        List<String> lines = new ArrayList<>();
        sites.forEach(site -> lines.addAll(new Schema(this, site).sentence()));
        List<String> peers = sites.stream().map(this::peer).distinct().toList();
        if (has(Feature.ACCEPTS)) {
            String all = peers.stream().collect(joining("\", \"", "[\"", "\"]"));
            peers.forEach(peer -> lines.add("trust at " + peer + ": accept_deletes = " + all));
        }
        roads.forEach(road -> lines.addAll(new Mappings(this, road).sentences()));
        return lines;
    }

    /** The exam is the record itself, and the staff need not be named by any row. */
    private boolean isParent(Entity entity) {
        return !entity.is(Entity.EXAM)
                && entities.stream()
                        .flatMap(child -> child.parents().stream())
                        .anyMatch(each -> entity.is(each.parent()));
    }

    /** The roads through a site go straight on. */
    private List<Road> bypassing(String site) {
        List<Road> left = new ArrayList<>(roadsBut(road -> road.touches(site)));
        for (Road in : roadsBut(road -> !road.to().equals(site))) {
            for (Road out :
                    roadsBut(road -> !road.from().equals(site) || road.to().equals(in.from()))) {
                if (left.stream()
                        .noneMatch(road ->
                                road.from().equals(in.from()) && road.to().equals(out.to()))) {
                    left.add(new Road(in.from(), out.to(), in.isWhole() && out.isWhole()));
                }
            }
        }
        return left;
    }

    private List<Road> roadsBut(Predicate<Road> isLeftOut) {
        return roads.stream().filter(isLeftOut.negate()).toList();
    }

    private boolean choose(String choice, int percent) {
        boolean isChosen = !plain.contains(choice) && dice(seed, choice, 100) < percent;
        if (isChosen) {
            asked.add(choice);
        }
        return isChosen;
    }

    static int dice(long seed, String choice, int sides) {
        return Math.floorMod(
                Hashing.murmur3_128()
                        .hashString(seed + choice, StandardCharsets.UTF_8)
                        .asLong(),
                sides);
    }
}
