package org.crosswalk.meaning;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.crosswalk.value.Values;

/** Puts the values of one cell in their order, and makes one row of the entries under one key. */
public final class Merge {
    private static final Comparator<Claim> BY_ARRIVAL =
            Comparator.<Claim>comparingLong(entry -> entry.support().arrived()).thenComparingLong(Claim::id);

    private final Register register;
    private final int place;
    private Cell only;
    private List<Cell> all;

    Merge(Register register, int column) {
        this.register = register;
        place = Route.place(register.number, column);
    }

    void add(Cell cell) {
        if (only == null) {
            only = cell;
        } else if (cell != null) {
            all = all != null ? all : new ArrayList<>(List.of(only));
            all.add(cell);
        }
    }

    boolean hasValue() {
        return all == null ? only != null && isValue(only) : all.stream().anyMatch(Merge::isValue);
    }

    private static boolean isValue(Cell cell) {
        return cell.kind().compareTo(Cell.Kind.DEFAULT) > 0;
    }

    Cell result() {
        if (all == null) {
            return only == null ? null : only.before(null);
        }
        long replaced = -1;
        long cleared = -1;
        for (Cell cell : all) {
            replaced = cell.isOwn() ? Math.max(replaced, cell.by().saw()) : replaced;
            cleared = cell.isOwn() && cell.kind() == Cell.Kind.CLEARED ? Math.max(cleared, cell.by().saw()) : cleared;
        }
        for (int i = all.size() - 1; i >= 0 && replaced >= 0; i--) {
            if (all.get(i).stamp() <= cleared) {
                all.remove(i);
            } else if (all.get(i).stamp() <= replaced) {
                all.set(i, all.get(i).atMost(Cell.Kind.REPLACED));
            }
        }
        for (int i = all.size() - 1; i >= 0; i--) {
            if (all.get(i).route().visits(place) > 0 && isHereAlready(all.get(i))) {
                all.remove(i);
            }
        }
        all.sort(this::compare);
        Cell chain = null;
        for (int i = all.size() - 1; i >= 0; i--) {
            chain = chain != null && all.get(i).before(chain.next()).equals(chain) ? chain : all.get(i).before(chain);
        }
        return chain;
    }

    /** An insert that has come round again by way of a parent must not beat itself. */
    private boolean isHereAlready(Cell copy) {
        return copy.isInsert() && all.stream().anyMatch(first -> first.route().visits(place) == 0 && first.kind() == copy.kind()
                && first.by().origin() == copy.by().origin() && first.value().equals(copy.value()));
    }

    /** The winner first: by kind, by this peer's rank of the author, by stamp, and by the shorter route. */
    private int compare(Cell a, Cell b) {
        int order = b.kind().compareTo(a.kind());
        if (order != 0 || a.kind() == Cell.Kind.PLACEHOLDER) {
            return order != 0 || a.of() != b.of() ? order : a.route().compare(b.route());
        }
        order = Integer.compare(register.rank(b.by().origin()), register.rank(a.by().origin()));
        order = order != 0 ? order : Long.compare(b.stamp(), a.stamp());
        order = order != 0 ? order : a.route().compare(b.route());
        return order != 0 ? order : Values.compare(a.value(), b.value());
    }

    /** Whether a ghost can still give values to another entry's row. */
    public static boolean mayBequeath(Claim ghost) {
        return !ghost.is(Claim.TRACE) && (ghost.is(Claim.DELETED) ? !ghost.is(Claim.DEAD) : ghost.lastCorrection(true) != 0);
    }

    /** The live entries as one row. Without any, those that left last are its ghost. */
    public static Claim row(Register register, List<Claim> entries) {
        if (entries.size() == 1) {
            return entries.getFirst();
        }
        long last = entries.stream().mapToLong(Merge::presence).max().orElseThrow();
        List<Claim> members = entries.stream().filter(entry -> presence(entry) == last).sorted(BY_ARRIVAL).toList();
        List<Claim> ghosts = entries.stream().filter(entry -> last == Long.MAX_VALUE && entry.is(Claim.GHOST) && mayBequeath(entry))
                .filter(ghost -> ghost.is(Claim.DELETED) || members.stream().noneMatch(heir -> heir.root() == ghost.since()))
                .sorted(BY_ARRIVAL).toList();
        if (members.size() == 1 && ghosts.isEmpty()) {
            return members.getFirst();
        }
        List<Support> supports = new ArrayList<>();
        int ofAll = Claim.COUNTED | Claim.GHOST | Claim.DEAD;
        int ofAny = 0;
        long since = Long.MAX_VALUE;
        for (Claim member : members) {
            supports.addAll(member.supports());
            ofAll &= member.flags();
            ofAny |= member.flags() & (Claim.TOOK_BACK | Claim.CLASH | Claim.DELETED | Claim.TRACE | Claim.REVIVED);
            since = Math.min(since, member.since());
        }
        Cell[] cells = new Cell[register.width + 1];
        for (int c = 0; c < cells.length; c++) {
            Merge merge = new Merge(register, c);
            for (Claim member : members) {
                for (Cell cell = member.cells()[c]; cell != null; cell = cell.next()) {
                    merge.add(of(member, cell));
                }
            }
            for (Claim ghost : c == register.width || register.isKey(c) ? List.<Claim>of() : ghosts) {
                for (Cell cell = ghost.cells()[c]; cell != null; cell = cell.next()) {
                    merge.add(isBequeathed(ghost, c, cell, members, since) ? of(ghost, cell) : null);
                }
            }
            cells[c] = merge.result();
            cells[c] = c == register.idColumn ? leading(cells[c], members.getFirst().cells()[c]) : cells[c];
        }
        return new Claim(members.getFirst().id(), ofAll | ofAny, 0, 0, since, supports, cells);
    }

    /**
     * A correction stays while its row does, whoever supports that, unless it replaced a value that no other entry has. And what is said
     * of a deleted row counts if its key is used again.
     */
    private static boolean isBequeathed(Claim ghost, int column, Cell cell, List<Claim> members, long rowSince) {
        if (ghost.is(Claim.DELETED)) {
            return cell.stamp() > ghost.since();
        }
        Cell replaced = cell.next();
        return cell.isOwn() && ghost.since() > rowSince && (replaced == null || !isValue(replaced)
                || members.stream().map(member -> member.cells()[column]).allMatch(said -> said == null || !isValue(said) || said.value().equals(replaced.value())));
    }

    /** An id cell also has the placeholders that were resolved. None of those may come first. */
    private static Cell leading(Cell chain, Cell id) {
        return chain.value().equals(id.value()) ? chain : id.before(chain);
    }

    private static long presence(Claim entry) {
        return entry.is(Claim.GHOST) ? entry.since() : Long.MAX_VALUE;
    }

    private static Cell of(Claim entry, Cell cell) {
        return new Cell(cell.value(), cell.kind(), cell.by(), cell.route(), cell.alias(), entry.id(), null);
    }

    static boolean showAlike(Claim a, Claim b) {
        for (int c = 0; Claim.isLive(a) && Claim.isLive(b) && c < a.cells().length - 1; c++) {
            if (!Cell.valueOf(a.cells()[c]).equals(Cell.valueOf(b.cells()[c]))) {
                return false;
            }
        }
        return Claim.isLive(a) == Claim.isLive(b);
    }
}
