package org.crosswalk.core.program;

import com.google.common.hash.Hashing;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Right;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.network.Trust;
import org.crosswalk.model.value.Call;
import org.crosswalk.model.value.Case;
import org.crosswalk.model.value.Cast;
import org.crosswalk.model.value.Expression;
import org.crosswalk.model.value.Junction;

/** Hashes what bears on rows in a definition. Disks and neighbours compare the result, so it is part of the formats. */
public final class Fingerprint {
    private final Encoder out = new Encoder();

    Fingerprint() {}

    public static long of(Expression term) {
        Fingerprint fingerprint = new Fingerprint();
        fingerprint.addTerm(term);
        return fingerprint.hash();
    }

    long hash() {
        return Hashing.sha256().hashBytes(out.toBytes()).asLong();
    }

    void add(String name) {
        out.text(name);
    }

    void add(Peer peer) {
        out.text(peer.name());
        new TreeMap<>(peer.tables()).values().forEach(this::addTable);
        addTrust("", peer.trust().general());
        new TreeMap<>(peer.trust().tables()).forEach(this::addTrust);
        addNames(peer.trust().strictOrder());
        if (peer.trust().may() instanceof Map<String, List<Right>> may) {
            new TreeMap<>(may).forEach((table, rights) -> out.text(table).list(rights, this::addRight));
        }
    }

    private void addRight(Right right) {
        out.flag(right.writes()).list(new TreeSet<>(right.columns()), this::addColumn);
        addTerm(right.condition());
    }

    void add(Mapping mapping) {
        out.text(mapping.name()).text(mapping.source()).text(mapping.target());
        out.list(mapping.body(), this::addAtom)
                .list(mapping.conditions(), this::addTerm)
                .list(mapping.head(), this::addAtom);
    }

    private void addTable(Table table) {
        out.text(table.name()).list(table.key(), this::addColumn);
        out.list(
                table.columns(),
                column -> out.text(column.name())
                        .text(column.type().toString())
                        .flag(column.notNull())
                        .value(column.defaultValue()));
        out.list(table.uniques(), unique -> out.list(unique, this::addColumn));
        out.list(
                table.foreignKeys(),
                key -> out.list(key.columns(), this::addColumn)
                        .text(key.parent())
                        .list(key.parentColumns(), this::addColumn));
        out.list(table.checks(), check -> addTerm(check.condition()));
    }

    private void addColumn(int position) {
        out.number(position);
    }

    private void addTrust(String table, Trust.Rules rules) {
        out.text(table).number(rules.rank().size());
        new TreeMap<>(rules.rank()).forEach((origin, rank) -> out.text(origin).signed(rank));
        addNames(rules.distrust());
        addNames(rules.acceptDeletes());
    }

    private void addNames(Collection<String> names) {
        out.list(List.copyOf(new TreeSet<>(names)), out::text);
    }

    private void addAtom(Mapping.Atom atom) {
        out.text(atom.table().name()).list(atom.terms(), term -> {
            out.number(term.column());
            addTerm(term.value());
        });
    }

    private void addTerm(Expression term) {
        switch (term) {
            case Expression.Literal literal -> out.text("literal").value(literal.value());
            case Expression.Variable variable -> out.text("variable").number(variable.slot());
            case Call call -> out.text(call.operator().name());
            case Case _ -> out.text("case");
            case Cast cast -> out.text("cast").text(cast.type().toString());
            case Junction junction -> out.text(junction.decisive() ? "or" : "and");
        }
        out.list(term.operands(), this::addTerm);
    }
}
