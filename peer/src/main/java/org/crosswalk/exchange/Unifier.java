package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.crosswalk.plan.Identifier;
import org.crosswalk.plan.Ids;
import org.crosswalk.plan.Names;
import org.crosswalk.plan.Relation;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;
import org.crosswalk.value.Value;
import org.crosswalk.value.ValueException;
import org.crosswalk.value.Values;
import org.jspecify.annotations.Nullable;

/**
 * Moves the entries of one staged row into its table, with each placeholder replaced by what it stands for, and binds the
 * placeholders that the row gives evidence about. These are derivations like any other, so when a binding ends, the
 * placeholder comes back.
 */
final class Unifier {
    /** What all staged rows are resolved with. */
    record Context(String self, Batch batch, Rows rows, Names names, List<Identifier> identifiers) {}

    private record Reading(RowId row, int role) {}

    private record Identity(Identifier identifier, List<Value> values) {}

    /** In place of a role: the row names the placeholder of an alias, and may never have read it. */
    static final int NAMES = 0;

    private final Context context;
    private final Relation relation;
    private final Row staged;
    private final Derivation derivation;
    private final Mail mail;
    private final Set<Reading> readings = new HashSet<>();
    private final Map<Identity, Value> identities = new HashMap<>(0);

    Unifier(Context context, Relation relation, Row staged, Derivation derivation, Mail mail) {
        this.context = context;
        this.relation = relation;
        this.staged = staged;
        this.derivation = derivation;
        this.mail = mail;
    }

    /** The staged rows that have read a pass of this row in a role in which the round has stirred it. */
    static void findReaders(Row row, Batch batch, Set<RowId> readers) {
        for (int role : new int[] {Pass.CARRIES, Pass.JOINS}) {
            if (row.passes.stream().anyMatch(pass -> pass.isStirred && pass.has(role))) {
                addReaders(row.id, role, batch, readers);
            }
        }
    }

    /** The rows that have read this one in any role, or name it. */
    static Set<RowId> readers(RowId row, Batch batch) {
        Set<RowId> readers = new LinkedHashSet<>();
        List.of(NAMES, Pass.CARRIES, Pass.JOINS).forEach(role -> addReaders(row, role, batch, readers));
        return readers;
    }

    static void noteReader(RowId row, int role, RowId reader, Batch batch) {
        batch.put(reader.write(row.write(Space.READER.key()).octet(role)), Batch.NOTHING);
    }

    private static void addReaders(RowId row, int role, Batch batch, Set<RowId> readers) {
        Encoder prefix = row.write(Space.READER.key()).octet(role);
        batch.forEach(prefix, (key, _) -> readers.add(RowId.read(new Decoder(key, prefix.size()))));
    }

    void resolve() {
        forEachPass(
                staged,
                Pass.CARRIES,
                _ -> true,
                pass -> resolveAll(staged.id.key(), new ArrayList<>(), key -> move(pass, tableRow(key))));
        for (Identifier identifier : context.identifiers()) {
            if (identifier.relation() == relation && Names.isBindable(idOf(identifier))) {
                forEachPass(
                        staged,
                        Pass.CARRIES,
                        pass -> pass.advert.isExistence(),
                        _ -> identify(identifier, new ArrayList<>()));
            }
        }
        for (Advert advert : staged.adverts) {
            Introductions.names(staged, advert).stream()
                    .map(RowId::alias)
                    .filter(alias -> !readings.contains(new Reading(alias, Pass.JOINS))
                            && !readings.contains(new Reading(alias, Pass.CARRIES)))
                    .forEach(alias -> readings.add(new Reading(alias, NAMES)));
        }
        readings.forEach(read -> noteReader(read.row(), read.role(), staged.id, context.batch()));
    }

    private void move(Pass pass, RowId row) {
        Entry entry = pass.entry();
        boolean isLinked = !entry.isMarker()
                && entry.value() instanceof Value.Placeholder p
                && Names.Sort.of(p) == Names.Sort.LINKED;
        follow(entry.value(), isLinked ? Pass.CARRIES : Pass.JOINS, new ArrayList<>(), null, (resolved, binding) -> {
            Value value = staysUnbound(entry, resolved) ? entry.value() : resolved;
            boolean isSame = value.equals(entry.value());
            Pass from = isLinked && !isSame && binding != null ? binding : pass;
            int conversions = from.entry().conversions() + (isSame ? 0 : 1);
            Value fitted = isSame ? value : relation.type(entry.column()).fitOrKeep(value);
            Entry moved = new Entry(
                    entry.column(),
                    entry.kind(),
                    fitted,
                    from.entry().source(),
                    entry.target(),
                    conversions,
                    entry.depth(),
                    entry.patch(),
                    entry.sharing());
            if (conversions <= Entry.MAX_CONVERSIONS) {
                boolean isLogged =
                        pass.advert.way == Advert.Way.LOGGED && moved.source().equals(entry.source());
                send(moved, pass.advert.route, row, isLogged ? Advert.Way.LOGGED : Advert.Way.DERIVED);
            }
        });
        // A binding would move a row that has the placeholder in its key, and so take away its own evidence.
        if (isLinked && !staged.id.key().contains(entry.value())) {
            if (!context.rows().get(row).isRead) {
                context.rows().change(row).isRead = true;
            }
            bindBy(
                    entry.value(),
                    row,
                    rival -> rival.column() == entry.column()
                            && (rival.value().isReal() || Names.isBindable(rival.value())));
        }
    }

    /** An edit may put a placeholder in a column of another type. Its binding must not then undo what was acknowledged. */
    private boolean staysUnbound(Entry entry, Value resolved) {
        if (entry.conversions() > 0
                || resolved.equals(entry.value())
                || entry.source().origin() != Ids.of(context.self())) {
            return false;
        }
        try {
            relation.type(entry.column()).fit(resolved);
            return false;
        } catch (ValueException _) {
            return true;
        }
    }

    /** Looks for another row with the same values in the identifier's columns, having resolved the first of them. */
    private void identify(Identifier identifier, List<Value> values) {
        if (values.size() == identifier.columns().size()) {
            Value id = idOf(identifier);
            Value name = identities.computeIfAbsent(
                    new Identity(identifier, List.copyOf(values)),
                    _ -> context.names().name(Names.Sort.NAMED, identifier.role(), values));
            if (!name.equals(id)) {
                bindBy(id, RowId.alias(name), _ -> true);
            }
            return;
        }
        int column = identifier.columns().get(values.size());
        Consumer<Value> withValue = value -> follow(value, Pass.JOINS, new ArrayList<>(), null, (resolved, _) -> {
            values.add(relation.type(column).fitOrKeep(resolved));
            identify(identifier, values);
            values.removeLast();
        });
        if (relation.keyPosition(column) >= 0) {
            withValue.accept(staged.id.key().get(relation.keyPosition(column)));
            return;
        }
        forEachPass(
                staged,
                Pass.CARRIES,
                pass -> states(pass.entry(), column),
                pass -> withValue.accept(pass.entry().value()));
    }

    private static boolean states(Entry entry, int column) {
        return entry.column() == column
                && !entry.isMarker()
                && entry.kind() != Entry.Kind.FAILED
                && !(entry.value() instanceof Value.Null);
    }

    private void resolveAll(List<Value> values, List<Value> resolved, Consumer<List<Value>> action) {
        if (resolved.size() == values.size()) {
            action.accept(resolved);
            return;
        }
        follow(values.get(resolved.size()), Pass.JOINS, new ArrayList<>(), null, (value, _) -> {
            resolved.add(value);
            resolveAll(values, resolved, action);
            resolved.removeLast();
        });
    }

    /** Gives the action each end of the chain of aliases from this value, and the last binding on the way there. */
    private void follow(
            Value value,
            int role,
            List<Value> chain,
            @Nullable Pass binding,
            BiConsumer<Value, @Nullable Pass> action) {
        if (!Names.isBindable(value)) {
            action.accept(value, binding);
        } else if (chain.contains(value)) {
            action.accept(
                    chain.subList(chain.indexOf(value), chain.size()).stream()
                            .min(Values::compare)
                            .orElseThrow(),
                    binding);
        } else {
            chain.add(value);
            read(
                    RowId.alias(value),
                    role,
                    _ -> true,
                    pass -> follow(
                            pass.entry().value(),
                            role,
                            chain,
                            pass.entry().kind() == Entry.Kind.VALUE ? pass : binding,
                            action));
            chain.removeLast();
        }
    }

    /** Binds a placeholder to each lower value of a row that passes the test. Only what the round has stirred can be news. */
    private void bindBy(Value placeholder, RowId evidence, Predicate<Entry> counts) {
        boolean isStirred = derivation.isStirred();
        read(
                evidence,
                Pass.CARRIES,
                pass -> (isStirred || pass.isStirred)
                        && pass.entry().kind() == Entry.Kind.VALUE
                        && counts.test(pass.entry())
                        && Values.compare(pass.entry().value(), placeholder) < 0,
                pass -> send(
                        Aliases.binding(pass.entry().value(), pass.entry()),
                        pass.advert.route,
                        RowId.alias(placeholder),
                        Advert.Way.DERIVED));
    }

    private void send(Entry entry, List<Integer> route, RowId row, Advert.Way way) {
        Derivation.Effect effect = derivation.effect(false);
        if (effect != null) {
            Delivery delivery = mail.to(context.self(), row);
            derivation.deliver(effect, entry, route, delivery);
            if (effect.born() != null) {
                delivery.adverts().getLast().by(way);
            }
        }
    }

    private void read(RowId row, int role, Predicate<Pass> isWanted, Consumer<Pass> action) {
        readings.add(new Reading(row, role));
        Row read = context.rows().get(row);
        context.rows().thaw(read, derivation.since(), Stamp.LAST);
        forEachPass(read, role, isWanted, action);
    }

    private void forEachPass(Row row, int role, Predicate<Pass> isWanted, Consumer<Pass> action) {
        for (Pass pass : derivation.passes(row, Derivation.ANY_COLUMN, role)) {
            if (pass.has(role) && isWanted.test(pass) && derivation.push(row, pass, role)) {
                action.accept(pass);
                derivation.pop();
            }
        }
    }

    private RowId tableRow(List<Value> key) {
        List<Value> fitted = new ArrayList<>(key.size());
        for (int i = 0; i < key.size(); i++) {
            fitted.add(relation.type(relation.table().key().get(i)).fitOrKeep(key.get(i)));
        }
        return RowId.of(relation, fitted);
    }

    private Value idOf(Identifier identifier) {
        return staged.id.key().get(relation.keyPosition(identifier.id()));
    }
}
