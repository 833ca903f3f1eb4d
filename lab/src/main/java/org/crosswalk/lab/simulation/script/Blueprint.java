package org.crosswalk.lab.simulation.script;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.model.network.Network;

/** A network's definition, as the text of its files. */
public record Blueprint(List<Member> members, Text mappings) {
    private static final List<String> PEERS = List.of("ann", "bob", "cat", "dan", "eve", "fay", "gus", "hal");
    private static final List<String> TABLES = List.of("r", "s", "u");

    public record Member(String name, boolean isLaptop, Text schema, Text trust) {
        Stream<Member> smaller() {
            return Stream.of(
                            schema.smaller().map(less -> new Member(name, isLaptop, less, trust)),
                            trust.smaller().map(less -> new Member(name, isLaptop, schema, less)),
                            Stream.of(new Member(name, false, schema, trust)).filter(_ -> isLaptop))
                    .flatMap(members -> members);
        }
    }

    static Blueprint drawn(Dice dice) {
        return dice.has(Feature.CAMPUSES) ? ofCampuses(dice) : ofRandomTables(dice);
    }

    private static Blueprint ofCampuses(Dice dice) {
        List<String> peers = PEERS.subList(0, dice.among(3, 3, 4, 4, 5, 6, 7, 8));
        List<Campus> campuses =
                peers.stream().map(peer -> Campus.drawn(dice, peer)).toList();
        String laptop = laptop(dice, peers);
        List<Member> members = campuses.stream()
                .map(campus -> member(dice, campus.name(), peers, laptop, campus.schema()))
                .toList();
        List<Text> mappings = new ArrayList<>();
        List<List<String>> routes = new ArrayList<>();
        int correctingPercent = dice.among(0, 50, 100);
        for (Partnership partnership : Partnership.drawn(dice, campuses)) {
            mappings.addAll(partnership.mappings(dice.uses(Feature.CYCLES, correctingPercent)));
            routes.add(partnership.names());
        }
        mappings.addAll(Mark.mappings(dice, routes, 85));
        return new Blueprint(members, Text.lines(mappings));
    }

    private static Blueprint ofRandomTables(Dice dice) {
        List<String> peers = PEERS.subList(0, dice.among(2, 3, 3, 4, 4, 5));
        boolean needsPairs =
                Stream.of(Feature.JOINS, Feature.LOOK_UPS, Feature.FOREIGN_KEYS).anyMatch(dice::has);
        String laptop = laptop(dice, peers);
        List<List<Shape>> shapes = new ArrayList<>();
        List<Member> members = new ArrayList<>();
        for (String peer : peers) {
            List<Shape> tables = TABLES.stream()
                    .limit(needsPairs ? dice.among(1, 2, 2, 3) : dice.among(1, 1, 2))
                    .map(table -> Shape.drawn(dice, peer, table))
                    .toList();
            List<Text> schema =
                    tables.stream().map(table -> table.schema(dice, tables)).toList();
            shapes.add(tables);
            members.add(member(dice, peer, peers, laptop, schema));
        }
        List<Text> mappings = mappings(dice, shapes);
        boolean hasCycles = dice.has(Feature.CYCLES);
        List<List<String>> routes = peers.stream()
                .flatMap(from -> peers.stream()
                        .filter(to -> hasCycles ? !from.equals(to) : from.compareTo(to) < 0)
                        .map(to -> List.of(from, to)))
                .toList();
        mappings.addAll(Mark.mappings(dice, routes, hasCycles ? 40 : 60));
        return new Blueprint(members, Text.lines(mappings));
    }

    /** One at most, since two laptops could not reach each other. */
    private static String laptop(Dice dice, List<String> peers) {
        return dice.has(Feature.LAPTOPS) ? dice.oneOf(peers) : "";
    }

    private static Member member(Dice dice, String peer, List<String> peers, String laptop, List<Text> tables) {
        List<Text> schema = new ArrayList<>(tables);
        schema.addAll(dice.has(Feature.MARKS) ? Mark.schema() : List.of());
        return new Member(peer, peer.equals(laptop), Text.lines(schema), trust(dice, peer, peers));
    }

    /** Throws {@link DefinitionException} if it has been shrunk too far. */
    public Network read() {
        Map<String, String> files = new TreeMap<>(Map.of("mappings/all.map", mappings.toString()));
        for (Member member : members) {
            int index = PEERS.indexOf(member.name());
            String link = member.isLaptop() ? "" : "link = \"127.0.0.1:%d\"\n".formatted(8001 + index);
            files.put("peers/" + member.name() + "/schema.sql", member.schema().toString());
            files.put(
                    "peers/" + member.name() + "/peer.toml",
                    "api = \"127.0.0.1:%d\"\n%s[trust]\n%s".formatted(7001 + index, link, member.trust()));
        }
        return NetworkReader.read(files);
    }

    List<String> peers() {
        return members.stream().map(Member::name).toList();
    }

    public Stream<Blueprint> smaller() {
        return Stream.concat(
                mappings.smaller().map(less -> new Blueprint(members, less)),
                Lists.smaller(members, Member::smaller).map(fewer -> new Blueprint(fewer, mappings)));
    }

    @Override
    public String toString() {
        StringBuilder text = new StringBuilder();
        for (Member member : members) {
            text.append(member.isLaptop() ? "laptop " : "peer ")
                    .append(member.name())
                    .append('\n');
            text.append((member.schema().toString() + member.trust()).strip().indent(2));
        }
        return text.append(mappings).toString();
    }

    /** Most mappings go on from a table that another one fills, or back the way it came, so that rows travel far. */
    private static List<Text> mappings(Dice dice, List<List<Shape>> peers) {
        List<Shape> all = peers.stream().flatMap(List::stream).toList();
        List<List<Shape>> routes = new ArrayList<>();
        int wanted = dice.between(peers.size() - 1, 2 * peers.size());
        while (routes.size() < wanted) {
            List<Shape> route = List.of(dice.oneOf(all), dice.oneOf(all));
            if (!routes.isEmpty() && dice.chance(70)) {
                List<Shape> earlier = dice.oneOf(routes);
                route = dice.chance(35) ? earlier.reversed() : List.of(dice.oneOf(earlier), route.getLast());
            }
            if ((dice.has(Feature.CYCLES) || all.indexOf(route.getFirst()) < all.indexOf(route.getLast()))
                    && (dice.has(Feature.SELF_MAPPINGS)
                            || !route.getFirst().peer().equals(route.getLast().peer()))) {
                routes.add(route);
            }
        }
        List<Text> mappings = new ArrayList<>();
        for (List<Shape> route : routes) {
            Shape from = route.getFirst();
            Shape to = route.getLast();
            mappings.add(RandomMapping.drawn(
                    dice,
                    "m" + mappings.size(),
                    from,
                    peers.get(PEERS.indexOf(from.peer())),
                    to,
                    peers.get(PEERS.indexOf(to.peer()))));
        }
        return mappings;
    }

    private static Text trust(Dice dice, String peer, List<String> peers) {
        List<String> others =
                peers.stream().filter(other -> !other.equals(peer)).toList();
        List<Text> lines = new ArrayList<>();
        for (String scope : List.of("", dice.has(Feature.CAMPUSES) ? "tables.exam." : "tables.r.")) {
            int percent = scope.isEmpty() ? 60 : 15;
            for (String other : others) {
                if (dice.uses(Feature.RANKS, percent)) {
                    lines.add(Text.of(scope + "rank." + other + " = " + dice.among(-1, 1, 2)));
                }
            }
            names(dice, Feature.DISTRUST, percent / 3, scope + "distrust", others)
                    .ifPresent(lines::add);
            names(dice, Feature.ACCEPT_DELETES, percent, scope + "accept_deletes", others)
                    .ifPresent(lines::add);
        }
        names(dice, Feature.STRICT_ORDER, 50, "strict_order", others).ifPresent(lines::add);
        return Text.lines(lines);
    }

    private static Optional<Text> names(Dice dice, Feature feature, int percent, String key, List<String> others) {
        List<String> names = others.stream()
                .filter(_ -> dice.uses(feature, percent))
                .map(name -> '"' + name + '"')
                .toList();
        return names.isEmpty() ? Optional.empty() : Optional.of(Text.listing(key + " = [", names, ", ", "]"));
    }
}
