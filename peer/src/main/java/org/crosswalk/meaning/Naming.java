package org.crosswalk.meaning;

import java.util.*;
import org.crosswalk.network.Mapping.Term;
import org.crosswalk.value.Expression.Variable;
import org.crosswalk.value.Value;

/**
 * Gives the entries of a table with invented ids their ids. Each offers its id to its name. The name chooses one, and writes it
 * into the directory for all that have none of their own. Children, and the entries themselves, look there when they are placed.
 */
public final class Naming {
    /** From the worst offer to the best. */
    private enum Title { GONE, PLACEHOLDER, OLD_FILL, OWN }

    private Naming() {}

    /** Whether an id came with its row, and was not filled in. */
    public static boolean isNative(Cell id) {
        return id.value().isReal() && !id.isCorrection();
    }

    private static Cell idOf(Register register, Claim entry) {
        return entry.cells()[register.idColumn] instanceof Cell id && entry.exists() ? id.before(null) : Cell.EMPTY;
    }

    /** An entry with a real id asks for it, so that no fill can take it from another. */
    static final class Hold extends Rule {
        private final Register register;

        Hold(Register register) {
            super(Stage.NAMING);
            this.register = register;
            reads = List.of(new Read(register.entries, List.of(), false));
        }

        /** The id, with the rest of the key that it is in. */
        static long wanted(Register register, Claim entry) {
            long hash = Ids.mix(0, idOf(register, entry).value());
            for (int column : register.isKey(register.idColumn) ? register.rows.key : new int[0]) {
                hash = Ids.mix(hash, Cell.valueOf(entry.cells()[column]));
            }
            return hash;
        }

        /** Entries with one name may share an id. Without a name, those may that one edit has given it. */
        static int who(Register register, Claim entry) {
            long hash = register.namings.isEmpty() ? idOf(register, entry).stamp() : 0;
            for (int column : register.namings.isEmpty() ? List.<Integer>of() : register.namings.getFirst()) {
                hash = Ids.mix(hash, Cell.valueOf(entry.cells()[column]));
            }
            return Long.hashCode(hash);
        }

        @Override
        public void give(Claim[] images, List<Output> outputs) {
            Claim entry = images[0];
            Cell id = idOf(register, entry);
            if (id.value().isReal() && !entry.is(Claim.GHOST)) {
                long since = Math.max(id.stamp(), entry.support().arrived());
                outputs.add(new Output(register.holders, Ids.key(wanted(register, entry)), entry.id(),
                        new Claim(entry.id(), isNative(id) ? 0 : Claim.ASKS, 0, who(register, entry), since, List.of(), Claim.NO_CELLS)));
            }
        }
    }

    /** An id is the entry's that came with it, or else the one's that has had it longest. */
    static Claim holder(Claim[] claims) {
        return Collections.min(Arrays.asList(claims), Comparator.comparing((Claim claim) -> claim.is(Claim.ASKS))
                .thenComparingLong(Claim::since).thenComparingLong(Claim::id));
    }

    /** An entry offers its id to each of its names, and asks the first for one. Without a name it is alone under its identity. */
    static final class Offer extends Rule {
        private final Register register;
        private final int[] atomOf;

        Offer(Register register) {
            super(Stage.NAMING);
            this.register = register;
            atomOf = new int[register.width];
            int fill = register.entries.computedColumn("fill",
                    entry -> idOf(register, entry).isCorrection() ? new Value.Int(Hold.wanted(register, entry)) : Ids.NONE);
            reads = Placing.withDirectories(register, column -> register.namings.stream().anyMatch(naming -> naming.contains(column)), atomOf,
                    new ArrayList<>(List.of(new Term(fill, new Variable(register.width)))));
            reads.add(Placing.byKey(register.holders, register.width));
        }

        @Override
        public void give(Claim[] images, List<Output> outputs) {
            if (!images[0].exists()) {
                return;
            }
            Claim entry = Placing.resolve(register, images[0], column -> atomOf[column] == 0 ? null : images[atomOf[column]]);
            Claim holder = images[images.length - 1];
            Cell id = idOf(register, entry);
            long arrived = entry.support().arrived();
            int flags = entry.flags() & (Claim.GHOST | Claim.TOOK_BACK) | Claim.ASKS;
            if (holder != null && holder.id() != entry.id() && holder.line() != Hold.who(register, images[0])) {
                // A fill is void if the id is another row's. That is a fault, unless its own row was away when the two met.
                flags |= !entry.is(Claim.GHOST) && arrived < Math.max(id.stamp(), holder.since()) ? Claim.CLASH : 0;
                Author rival = (flags & Claim.CLASH) != 0 ? Author.of(holder.since(), Author.Verb.INSERT, 0, 0) : Author.NOBODY;
                id = new Cell(register.pointerTo(entry.id()), Cell.Kind.PLACEHOLDER, rival, Route.EMPTY, id.value(), 0, null);
            }
            for (long name : names(entry)) {
                outputs.add(new Output(register.names, Ids.key(name), entry.id(), new Claim(entry.id(), flags, 0, 0, arrived, List.of(), new Cell[] {id})));
                flags &= ~Claim.ASKS;
            }
        }

        private List<Long> names(Claim entry) {
            List<Long> names = new ArrayList<>(1);
            for (List<Integer> naming : register.namings) {
                long hash = 0;
                boolean isWhole = true;
                for (int column : naming) {
                    Cell cell = entry.cells()[column];
                    isWhole &= cell != null && (cell.value().isReal() || cell.kind().compareTo(Cell.Kind.PLACEHOLDER) > 0);
                    hash = Ids.mix(hash + column, Cell.valueOf(cell));
                }
                if (isWhole) {
                    names.add(hash);
                }
            }
            return names.isEmpty() ? List.of(entry.id()) : names;
        }
    }

    private static long rank(Register register, Cell id) {
        return !id.value().isReal() ? 0 : 2L * register.rank(id.by().origin()) + (id.isOwn() ? 1 : 0);
    }

    private static Title title(Claim offer) {
        Cell id = offer.cells()[0];
        if (!id.value().isReal()) {
            return Title.PLACEHOLDER;
        }
        return isNative(id) ? offer.is(Claim.GHOST) ? Title.GONE : Title.OWN : offer.is(Claim.GHOST) || id.stamp() < offer.since() ? Title.OLD_FILL : Title.OWN;
    }

    /**
     * The image of a name: a support and a cell for each entry that asks. The best offer is a real id, by rank and then own and older ones first; then a
     * fill from an earlier stay; then the oldest placeholder. While no entry lives, ghosts keep what they had, for the children that linger.
     */
    static Claim bindings(Register register, Claim[] all) {
        List<Claim> offers = new ArrayList<>(Arrays.asList(all));
        offers.sort(Comparator.comparing(Naming::title).reversed().thenComparing(offer -> -rank(register, offer.cells()[0]))
                .thenComparingLong(offer -> offer.is(Claim.CLASH) ? 0 : offer.cells()[0].stamp())
                .thenComparingLong(Claim::since).thenComparingLong(Claim::id));
        Cell best = offers.getFirst().cells()[0];
        boolean isLive = offers.stream().anyMatch(offer -> !offer.is(Claim.GHOST) || offer.is(Claim.TOOK_BACK));
        List<Cell> cells = new ArrayList<>();
        List<Support> askers = new ArrayList<>();
        for (Claim offer : offers) {
            Cell own = offer.cells()[0];
            Cell id = switch (title(offer)) {
                case OWN -> own;
                case OLD_FILL -> title(offers.getFirst()) == Title.OWN && (offer.is(Claim.GHOST) || best.stamp() <= offer.since()) ? best : own;
                case PLACEHOLDER -> isLive || best.value().isReal() ? best : Cell.keep(Tau.txn(Long.MAX_VALUE));
                case GONE -> isLive && best.value().isReal() ? best : own;
            };
            // A pointer that stands for itself, and is its entry's id as it is, needs no item in the directory.
            if (offer.is(Claim.ASKS) && (register.pointee(id.value()) != offer.id() || own.alias() != null || !own.value().equals(id.value()))) {
                Author by = offer.is(Claim.CLASH) ? own.by() : id.kind() == Cell.Kind.PLACEHOLDER ? Author.NOBODY : id.by().sent(id.by().taint(), List.of());
                cells.add(new Cell(id.value(), id.kind(), by, id.route(), offer.is(Claim.CLASH) ? own.alias() : null, offer.id(), null));
                askers.add(new Support(offer.id(), 0, 0, offer.since(), Route.EMPTY, List.of(), 0, 0));
            }
        }
        return new Claim(0, 0, askers, cells.toArray(Cell[]::new));
    }

    /** The binding of a fill that clashes has the rival as its author, and the fill as its alias. This is what it would be without the rival. */
    public static Claim unvoided(Claim binding) {
        return new Claim(binding.id(), 0, List.of(), new Cell[] {new Cell(binding.cells()[0].alias(), Cell.Kind.ENTERED, Author.NOBODY, Route.EMPTY)});
    }

    /** Writes what a name has chosen into the directory. */
    static final class Bind extends Rule {
        private final Register register;

        Bind(Register register) {
            super(Stage.NAMING);
            this.register = register;
            reads = List.of(new Read(register.names, List.of(), false));
        }

        @Override
        public void give(Claim[] images, List<Output> outputs) {
            for (int i = 0; i < images[0].cells().length; i++) {
                Cell id = images[0].cells()[i];
                long arrived = images[0].supports().get(i).arrived();
                int flags = id.alias() != null ? Claim.CLASH : id.stamp() < arrived ? Claim.INNATE : 0;
                Cell[] cells = {new Cell(id.value(), id.kind(), id.by(), id.route(), id.alias(), 0, null)};
                // Its line makes each binding a start of its own, which readers can see without the one before.
                outputs.add(new Output(register.directory, Ids.key(id.of()), 1,
                        new Claim(id.of(), flags, 0, id.value().hashCode(), Math.max(id.author(), arrived), List.of(), cells)));
            }
        }
    }
}
