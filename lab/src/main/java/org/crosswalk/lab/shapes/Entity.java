package org.crosswalk.lab.shapes;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A kind of thing that all sites keep, each in its own way. Its rows are named by their naming parents and, if it has one, a code.
 *
 * @param columns the values that are mapped
 */
record Entity(String name, boolean hasCode, List<Reference> references, List<String> columns) {
    static final String STUDENT = "student";
    static final String EXAM = "exam";
    /** Its code is the site that is visited. It is never mapped. */
    static final String VISIT = "visit";

    static final List<String> SITTINGS = List.of("sitting", "resit");

    static final String CODE = "code";
    static final String VALUE = "val";
    static final String REMARK = "remark";
    static final String STATUS = "status";
    /** No mapping carries these two. */
    static final String ID = "id";

    static final String NOTE = "note";

    enum Kind {
        /** Part of the child's name. */
        NAMING,
        REQUIRED,
        /** It may be NULL, and has a mapping of its own. */
        OPTIONAL
    }

    record Reference(String role, String parent, Kind kind) {}

    /** Parents come before their children. */
    static List<Entity> of(Set<Feature> features) {
        List<Entity> all = new ArrayList<>();
        boolean hasDepartments = features.contains(Feature.DEPARTMENTS);
        if (hasDepartments) {
            all.add(entity("dept", true));
        }
        all.add(entity(STUDENT, true, hasDepartments ? new Reference("dept", "dept", Kind.REQUIRED) : null));
        all.add(entity("course", true, hasDepartments ? naming("dept") : null));
        if (features.contains(Feature.VISITS)) {
            all.add(new Entity(VISIT, true, List.of(naming(STUDENT)), List.of()));
        }
        if (features.contains(Feature.PREREQUISITES)) {
            all.add(entity("needs", false, naming("course"), new Reference("prior", "course", Kind.NAMING)));
        }
        if (features.contains(Feature.EXAMINERS) || features.contains(Feature.BOSSES)) {
            all.add(entity("staff", true, features.contains(Feature.BOSSES) ? toStaff("boss") : null));
        }
        List<Reference> ofExam = new ArrayList<>(List.of(naming(STUDENT), naming("course")));
        if (features.contains(Feature.SECTIONS)) {
            all.add(entity("term", true));
            all.add(entity("section", false, ofExam.set(1, naming("section")), naming("term")));
        }
        if (features.contains(Feature.REGISTRATIONS)) {
            all.add(entity("reg", false, ofExam.removeFirst(), ofExam.set(0, naming("reg"))));
        }
        if (features.contains(Feature.EXAMINERS)) {
            ofExam.addAll(List.of(toStaff("reader"), toStaff("second")));
        }
        all.add(new Entity(
                EXAM,
                features.contains(Feature.REGISTRATIONS),
                ofExam,
                features.contains(Feature.STATUSES) ? List.of(VALUE, REMARK, STATUS) : List.of(VALUE, REMARK)));
        if (features.contains(Feature.SITTINGS)) {
            SITTINGS.forEach(sitting -> all.add(entity(sitting, false, naming(EXAM))));
        }
        return all;
    }

    boolean is(String other) {
        return name.equals(other);
    }

    boolean isSitting() {
        return SITTINGS.contains(name);
    }

    /** The references that each row has. */
    List<Reference> parents() {
        return references.stream().filter(each -> each.kind() != Kind.OPTIONAL).toList();
    }

    List<Reference> references(Kind kind) {
        return references.stream().filter(each -> each.kind() == kind).toList();
    }

    boolean allowsNull(String column) {
        return !column.equals(STATUS) && !column.equals(ID) && !(isSitting() && column.equals(VALUE));
    }

    private static Entity entity(String name, boolean hasCode, @Nullable Reference... references) {
        List<Reference> present = new ArrayList<>();
        Stream.of(references).forEach(reference -> {
            if (reference != null) {
                present.add(reference);
            }
        });
        return new Entity(name, hasCode, present, List.of(VALUE));
    }

    private static Reference naming(String parent) {
        return new Reference(parent, parent, Kind.NAMING);
    }

    private static Reference toStaff(String role) {
        return new Reference(role, "staff", Kind.OPTIONAL);
    }
}
