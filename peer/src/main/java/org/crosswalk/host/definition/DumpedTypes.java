package org.crosswalk.host.definition;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.crosswalk.host.definition.Clause.Name;
import org.crosswalk.model.value.Type;
import org.crosswalk.model.value.Type.Kind;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's types, and the enums and domains of one dump, as the seven types that a peer has. */
final class DumpedTypes {
    /**
     * @param loss how its columns differ from PostgreSQL's, if they do
     * @param isOpaque whether it is kept as a text that compares otherwise than the value would
     * @param labels those of an enum, as a list in SQL
     * @param checks on {@code VALUE}, for each domain that it is made from and last for itself; a later statement may add to them
     */
    record Dumped(
            Type type,
            @Nullable String loss,
            boolean isOpaque,
            boolean isSerial,
            @Nullable String labels,
            boolean notNull,
            @Nullable Clause byDefault,
            List<List<Clause>> checks) {
        private static Dumped plain(Type type, @Nullable String loss, boolean isOpaque, boolean isSerial) {
            return new Dumped(type, loss, isOpaque, isSerial, null, false, null, List.of());
        }
    }

    private static final Set<String> KEPT_AS_TEXT = Set.of("""
            json jsonb jsonpath xml bytea money time timetz interval bit varbit inet cidr macaddr macaddr8 point line lseg box \
            path polygon circle tsvector tsquery int4range int8range numrange tsrange tstzrange daterange int4multirange \
            int8multirange nummultirange tsmultirange tstzmultirange datemultirange oid xid xid8 cid tid pg_lsn pg_snapshot \
            txid_snapshot regclass regtype regproc regprocedure regrole regnamespace regconfig aclitem refcursor name""".split(" "));

    private static final String[] QUALIFIERS = {
        "VARYING",
        "PRECISION",
        "WITH TIME_ZONE",
        "WITHOUT TIME_ZONE",
        "YEAR",
        "MONTH",
        "DAY",
        "HOUR",
        "MINUTE",
        "SECOND",
        "TO"
    };

    private final Map<Name, Dumped> defined = new HashMap<>();

    /** After {@code CREATE TYPE}. A type that is no enum is opaque, as is one that the dump does not define. */
    void createType(Clause clause) {
        Name name = clause.qualifiedName();
        if (clause.take("AS ENUM")) {
            String labels = clause.group().items().stream()
                    .map(label -> label.next().getText())
                    .collect(joining(", "));
            String loss = "the order of " + name + ", which sorts as text";
            defined.put(name, new Dumped(Type.of(Kind.TEXT), loss, false, false, labels, false, null, List.of()));
        }
    }

    /** After {@code CREATE DOMAIN}. */
    void createDomain(Clause clause) {
        Name name = clause.qualifiedName();
        clause.take("AS");
        defined.put(name, restricted(read(clause), clause));
    }

    /** After {@code ALTER DOMAIN}. */
    void alterDomain(Clause clause) {
        Name name = clause.qualifiedName();
        Dumped domain = defined.get(name);
        if (domain == null || domain.checks().isEmpty()) {
            throw new Mistake(clause.line(), "unknown domain " + name);
        }
        clause.expect("ADD");
        if (clause.take("CONSTRAINT")) {
            var _ = clause.name();
        }
        clause.expect("CHECK");
        domain.checks().getLast().add(clause.group());
        clause.take("NOT VALID");
        clause.expectEnd();
    }

    private static Dumped restricted(Dumped base, Clause clause) {
        boolean notNull = base.notNull();
        Clause byDefault = base.byDefault();
        String loss = base.loss();
        List<Clause> own = new ArrayList<>();
        while (!clause.isEmpty()) {
            if (clause.take("CONSTRAINT")) {
                var _ = clause.name();
            } else if (clause.take("COLLATE")) {
                loss = "the collation " + clause.qualifiedName() + ", so that texts are compared by code point";
            } else if (clause.take("DEFAULT")) {
                byDefault = DumpedExpression.afterDefault(clause);
            } else if (clause.take("CHECK")) {
                own.add(clause.group());
            } else if (!clause.takeAny("NULL", "NOT VALID")) {
                clause.expect("NOT NULL");
                notNull = true;
            }
        }
        List<List<Clause>> checks = new ArrayList<>(base.checks());
        checks.add(own);
        return new Dumped(base.type(), loss, base.isOpaque(), false, base.labels(), notNull, byDefault, checks);
    }

    /** Takes a type, and no more. */
    Dumped read(Clause clause) {
        Clause start = clause.rest();
        clause.take("PG_CATALOG .");
        Name name = clause.qualifiedName();
        List<String> sizes = List.of();
        boolean isArray = false;
        boolean isFixed = TypeNames.isFixedText(name.name()) && !clause.starts("VARYING");
        while (true) {
            if (clause.starts("(")) {
                sizes = clause.group().items().stream().map(Clause::toString).toList();
            } else if (clause.take("[ ]")) {
                isArray = true;
            } else if (!clause.takeAny(QUALIFIERS)) {
                break;
            }
        }
        Dumped own = defined.get(name);
        if (isArray || (own == null && (name.isQualified() || KEPT_AS_TEXT.contains(name.name())))) {
            String loss = "the type " + clause.since(start) + ", whose values are kept and compared as unchecked text";
            return Dumped.plain(Type.of(Kind.TEXT), loss, true, false);
        }
        return own != null
                ? own
                : builtIn(name.name(), isFixed && sizes.isEmpty() ? List.of("1") : sizes, start.line());
    }

    private static Dumped builtIn(String name, List<String> sizes, int line) {
        Kind kind = name.equals("bpchar") ? Kind.TEXT : TypeNames.kind(name, line);
        boolean isSerial = TypeNames.isSerial(name);
        Type type = Type.of(kind);
        String loss = null;
        if (!sizes.isEmpty() && (kind == Kind.TEXT || kind == Kind.DECIMAL)) {
            int size = number(sizes.getFirst());
            int scale = sizes.size() > 1 ? number(sizes.get(1)) : 0;
            if (size > 0 && scale >= 0 && scale <= size) {
                type = new Type(kind, size, scale);
            } else {
                loss = "the size of %s(%s)".formatted(name, String.join(",", sizes));
            }
        } else if (kind == Kind.TIMESTAMP && !sizes.isEmpty() && number(sizes.getFirst()) != 6) {
            loss = "the rounding of %s(%s), which keeps microseconds".formatted(name, sizes.getFirst());
        } else if (kind == Kind.INTEGER && !name.matches("big.*|.*8")) {
            loss = "the range of " + name + ", which holds 64 bits";
        } else if (name.equals("uuid")) {
            loss = "the form of uuid, whose values are kept and compared as unchecked text";
        }
        return Dumped.plain(type, loss, false, isSerial);
    }

    /** Negative if it is none. */
    private static int number(String text) {
        return text.matches("[0-9]{1,9}") ? Integer.parseInt(text) : -1;
    }
}
