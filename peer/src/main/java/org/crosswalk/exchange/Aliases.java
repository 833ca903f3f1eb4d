package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Ids;
import org.crosswalk.plan.Names;
import org.crosswalk.plan.Rule;
import org.crosswalk.value.Value;

/** Makes a binding follow its placeholder to the neighbours that were sent it, whose own rows may hold it too. */
final class Aliases {
    private final Catalogue catalogue;
    private final Rows rows;
    private final Policy policy;
    /** A neighbour that knows a placeholder may have lost its mappings since. */
    private final Set<String> fed = new HashSet<>();

    Aliases(Catalogue catalogue, Rows rows, Policy policy) {
        this.catalogue = catalogue;
        this.rows = rows;
        this.policy = policy;
        catalogue.network().mappings().stream()
                .filter(mapping -> Ids.of(mapping.source()) == policy.self())
                .forEach(mapping -> fed.add(mapping.target()));
    }

    /** The entry of an alias that binds it to this value, on the evidence of another entry. */
    static Entry binding(Value value, Entry evidence) {
        return new Entry(
                0,
                Entry.Kind.VALUE,
                value,
                evidence.source(),
                Stamp.FIRST,
                evidence.conversions(),
                0,
                false,
                Rule.Sharing.NONE);
    }

    /** Tells the neighbours that know a placeholder what the round has changed about it. */
    void follow(Row alias, Derivation round, Mail mail) {
        alias.toldTo.forEach(neighbour -> tell(alias, catalogue.peer(neighbour), false, round, mail));
    }

    /** Takes the mail for a neighbour, with the bindings of the placeholders that it names for the first time. */
    List<Delivery> dispatch(String neighbour, Derivation round, Mail mail) {
        List<Delivery> all = new ArrayList<>();
        int id = Ids.of(neighbour);
        for (List<Delivery> more = mail.take(neighbour); !more.isEmpty(); more = mail.take(neighbour)) {
            all.addAll(more);
            for (Value placeholder : placeholders(more)) {
                if (!rows.get(RowId.alias(placeholder)).toldTo.contains(id)) {
                    Row alias = rows.change(RowId.alias(placeholder));
                    alias.toldTo = new ArrayList<>(alias.toldTo);
                    alias.toldTo.add(id);
                    tell(alias, neighbour, true, round, mail);
                }
            }
        }
        return all;
    }

    private static List<Value> placeholders(List<Delivery> deliveries) {
        List<Value> found = new ArrayList<>();
        for (Delivery delivery : deliveries) {
            if (delivery.row().kind() != RowId.Kind.TABLE && !delivery.adverts().isEmpty()) {
                found.addAll(delivery.row().key());
                delivery.adverts().forEach(advert -> found.add(advert.entry.value()));
            }
        }
        found.removeIf(value -> !Names.isBindable(value));
        return found;
    }

    void tell(Row alias, String neighbour, boolean afresh, Derivation round, Mail mail) {
        for (Pass pass : alias.passes) {
            if (pass.has(Pass.CARRIES)
                    && fed.contains(neighbour)
                    && pass.entry().kind() == Entry.Kind.VALUE
                    && !policy.distrusts(neighbour, pass.entry().source())) {
                round.forward(alias, pass, afresh, () -> mail.to(neighbour, alias.id));
            }
        }
    }
}
