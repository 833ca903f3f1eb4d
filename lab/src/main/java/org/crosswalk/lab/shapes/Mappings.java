package org.crosswalk.lab.shapes;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.crosswalk.lab.shapes.Consortium.Road;
import org.crosswalk.lab.shapes.Entity.Kind;
import org.crosswalk.lab.shapes.Entity.Reference;
import org.jspecify.annotations.Nullable;

/** The mappings of one road. Body and head say the same of an entity and its ancestors, each in its site's shape. No id is carried. */
record Mappings(Consortium consortium, Road road) {
    /**
     * What one mapping says of its entity, besides its name.
     *
     * @param states whether it has the required references, and the values of gathered ancestors
     * @param home the site whose students it is for, if there are visits
     * @param status the only one that it is for, or 0
     */
    private record Topic(
            Entity entity,
            List<String> columns,
            boolean states,
            @Nullable Reference link,
            String home,
            int status) {}

    List<String> sentences() {
        List<String> lines = new ArrayList<>();
        for (Entity entity : consortium.entities) {
            for (Topic topic : topics(entity)) {
                lines.add("mapping %s_%s_%s_%d: %s"
                        .formatted(road.from(), road.to(), entity.name(), lines.size() / 2, new Side(topic, true)));
                lines.add("  -> " + new Side(topic, false) + ".");
            }
        }
        return lines;
    }

    private List<Topic> topics(Entity entity) {
        if (!road.isWhole()) {
            return entity.is(Entity.EXAM)
                    ? List.of(new Topic(entity, List.of(Entity.VALUE), false, null, "", 0))
                    : List.of();
        } else if (entity.is(Entity.VISIT) || consortium.isGathered(road, entity)) {
            return List.of();
        }
        List<String> homes = !consortium.goesByVisits(entity)
                ? List.of("")
                : List.of(road.from(), road.to()).stream()
                        .filter(site -> consortium.form(site, consortium.entity(Entity.VISIT)) != Form.NONE)
                        .toList();
        List<Topic> topics = new ArrayList<>();
        for (String home : homes) {
            for (int status : entity.columns().contains(Entity.STATUS) ? List.of(1, 2) : List.of(0)) {
                topics.add(new Topic(entity, entity.columns(), true, null, home, status));
            }
            entity.references(Kind.OPTIONAL)
                    .forEach(link -> topics.add(new Topic(entity, List.of(), false, link, home, 0)));
        }
        return topics;
    }

    /** A body or a head. A variable is named by the references that lead to it. */
    private final class Side {
        private final Topic topic;
        private final boolean isBody;
        private final Schema schema;
        private final List<String> atoms = new ArrayList<>();

        Side(Topic topic, boolean isBody) {
            this.topic = topic;
            this.isBody = isBody;
            schema = new Schema(consortium, isBody ? road.from() : road.to());
            Entity entity = topic.entity();
            if (schema.form(entity) == Form.COLUMN) {
                Reference toCard = entity.parents().getFirst();
                Map<String, String> terms = terms(schema.parent(toCard), toCard.role() + "_", false);
                terms.put(entity.name(), Entity.VALUE);
                add(schema.parent(toCard), terms);
                if (isBody) {
                    atoms.add(Entity.VALUE + " IS NOT NULL");
                }
            } else {
                Map<String, String> terms = terms(entity, "", topic.states());
                topic.columns().forEach(column -> terms.put(column, value(entity, column)));
                if (topic.link() instanceof Reference link) {
                    refer(link, "", terms, true);
                }
                add(entity, terms);
            }
        }

        @Override
        public String toString() {
            return String.join(", ", atoms);
        }

        /** Its name and, if it is stated, its required references. Adds the atoms of its ancestors. */
        private Map<String, String> terms(Entity entity, String path, boolean isStated) {
            Map<String, String> terms = new LinkedHashMap<>();
            if (schema.form(entity) == Form.ID) {
                terms.put(Entity.ID, path + (isBody ? "i" : "j"));
            }
            for (Reference reference : entity.parents()) {
                if (isStated || reference.kind() == Kind.NAMING) {
                    refer(reference, path, terms, isStated);
                }
            }
            if (entity.hasCode()) {
                terms.put(Entity.CODE, path + Entity.CODE);
            }
            if (consortium.sharesATable(schema.site(), entity)) {
                terms.put(Schema.TRY, String.valueOf(Entity.SITTINGS.indexOf(entity.name()) + 1));
            }
            if (schema.hasHome(entity) && (isBody || isStated)) {
                terms.put(Schema.HOME, "'" + topic.home() + "'");
                if (isBody && topic.home().equals(road.from())) {
                    addVisit(entity, terms);
                }
            }
            return terms;
        }

        private void refer(Reference reference, String path, Map<String, String> ofChild, boolean isChildStated) {
            Entity parent = schema.parent(reference);
            String ofParent = path + reference.role() + "_";
            boolean isStated = isChildStated && topic.states() && consortium.isGathered(road, parent);
            Map<String, String> terms = terms(parent, ofParent, isStated);
            if (isStated) {
                parent.columns().forEach(column -> terms.put(column, ofParent + column));
            }
            List<String> key = schema.key(parent);
            boolean isFlat = schema.form(parent) == Form.FLAT;
            (isFlat ? terms.keySet() : key)
                    .forEach(column -> ofChild.put(Schema.within(reference, column), terms.get(column)));
            boolean isNeeded = terms.size() > key.size() || reference.kind() == Kind.OPTIONAL;
            if (!isFlat && (isNeeded || consortium.namesAllParents())) {
                add(parent, terms);
            }
        }

        private void addVisit(Entity student, Map<String, String> ofStudent) {
            Entity visit = consortium.entity(Entity.VISIT);
            Map<String, String> terms = new LinkedHashMap<>();
            for (String column : schema.key(student)) {
                terms.put(Schema.within(visit.parents().getFirst(), column), requireNonNull(ofStudent.get(column)));
            }
            terms.put(Entity.CODE, "'" + road.to() + "'");
            add(visit, terms);
        }

        private String value(Entity entity, String column) {
            int from = consortium.scale(road.from(), entity, column);
            int to = consortium.scale(road.to(), entity, column);
            if (column.equals(Entity.STATUS)) {
                return String.valueOf(topic.status());
            }
            return isBody || from == to ? column : from < to ? column + " * " + to : column + " / " + from;
        }

        private void add(Entity entity, Map<String, String> terms) {
            String table = consortium.peer(schema.site()) + "." + consortium.table(schema.site(), entity);
            atoms.add(terms.entrySet().stream()
                    .map(term -> term.getKey() + ": " + term.getValue())
                    .collect(joining(", ", table + "(", ")")));
        }
    }
}
