package org.crosswalk.meaning;

import java.util.List;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;

/**
 * All that one table is told about one identity: statements, patches and own edits. Its key is only some of its cells, so
 * edits follow a row whose key changes, and never enter another row under the same key. {@link EntryImage} merges it.
 * The fields are set only in the copy that {@link #next} makes.
 */
public final class Entry implements State {
    /** In so many rounds of one transaction it listens. After that it can only lose, so every transaction comes to rest. */
    static final int MOST_FLIPS = Integer.getInteger("crosswalk.mostFlips", 24);
    /** To come back after it has left counts as so many, and to sink deeper, as a closure does that supports itself, as half. */
    private static final int FLICKER = 8;
    /** Up to so many claims, ended counted ones are kept, so that a value which an undo states again keeps its age. */
    private static final int REMEMBERED = 12;
    static final Entry EMPTY = new Entry();

    long id;
    /** Statements, patches, and as ghosts the statements that ended last. */
    Claims claims = Claims.NONE;
    /** This peer's latest value for each cell, with a support if the row was inserted here. */
    Claim own;
    /** The transactions since which it has been stated without a break, and since which it has had its key too. */
    long arrived;
    long settled;
    /** If it is gathered: when its present life began, and the one before. */
    long born;
    long formerlyBorn;
    /** The transaction that deleted it at its origin, or 0. */
    long died;
    boolean tookBack;
    /** Once it has stopped listening: what it would be otherwise. The next transaction goes on from that. */
    Entry heard;
    private long lastTau;
    private int flips;

    private Entry copy() {
        Entry copy = new Entry();
        copy.id = id;
        copy.claims = claims;
        copy.own = own;
        copy.arrived = arrived;
        copy.settled = settled;
        copy.born = born;
        copy.formerlyBorn = formerlyBorn;
        copy.died = died;
        copy.tookBack = tookBack;
        copy.lastTau = lastTau;
        return copy;
    }

    @Override
    public Entry next(Rel rel, long tau, long source, int kind, Claim body) {
        long txn = Tau.txn(tau);
        int flipsNow = Tau.txn(lastTau) != txn ? 1 : flips + weight(tau, kind, body);
        Entry next = (heard != null ? heard : this).copy().take(rel.register, txn, source, kind, body);
        if (flipsNow > MOST_FLIPS) {
            Entry listening = next;
            next = kind == CHANGE ? copy().take(rel.register, txn, source, CHANGE, withdrawal(rel.register, body))
                    : copy().take(rel.register, txn, source, END, body);
            next.heard = listening;
        }
        next.lastTau = tau;
        next.flips = flipsNow;
        return next;
    }

    private int weight(long tau, int kind, Claim body) {
        if (kind == START && body.exists() && tau != lastTau && !isStated()) {
            return FLICKER;
        }
        boolean sinks = kind == START && body.is(Claim.GATHERED) && tau == lastTau && heard().stream().anyMatch(old -> old.since() == Tau.txn(tau))
                && heard().stream().allMatch(old -> !old.exists() || old.since() != 0 && old.since() < Tau.txn(tau) || old.support().depth() < body.support().depth());
        return sinks ? FLICKER / 2 : tau == lastTau ? 0 : 1;
    }

    /** For readers, who count matches themselves: with this counted claim on, or with null off. */
    public Entry forcing(Rel rel, long source, Claim claim) {
        return copy().take(rel.register, Tau.txn(lastTau), source, claim == null ? END : START, claim == null ? Claim.NOTHING : claim);
    }

    private static Claim withdrawal(Register register, Claim change) {
        Cell[] cells = new Cell[change.cells().length];
        for (int c = 0; c < register.width; c++) {
            cells[c] = change.cells()[c] == null || register.isKey(c) ? null : Cell.GONE;
        }
        return change.with(cells);
    }

    private Entry take(Register register, long txn, long source, int kind, Claim body) {
        id = body.id() != 0 ? body.id() : id;
        int at = indexOf(source, body);
        if (source == OWN) {
            edit(register, txn, kind, body);
        } else if (kind == END) {
            end(txn, at, body);
        } else if (body.is(Claim.RESUMES)) {
            born = born == txn && formerlyBorn != 0 ? formerlyBorn : born;
        } else if (body.via() == Plan.REVIVAL) {
            claims = claims.put(at, source, body.flagged(0, txn));
        } else if (kind == CHANGE ? at >= 0 && !claims.get(at).is(Claim.GHOST) : !isOfTheDead(body)) {
            Claim old = at >= 0 ? claims.get(at) : lastOfItsHead(body);
            Claim claim = dated(kind == CHANGE ? old.changedBy(body) : body.replacing(old), txn);
            if (kind == START && claim.exists()) {
                arrive(txn, claim);
            }
            compare(register, txn, old, claim);
            claims = claims.put(at, source, old == null || claim.exists() ? claim : remembering(old, claim));
            acceptErasures(register, txn, body);
        }
        return this;
    }

    /** A patch keeps its author's last correction behind the new one, for an undo that cannot compute it again. */
    private static Claim remembering(Claim old, Claim patch) {
        Cell[] cells = patch.cells().clone();
        for (int c = 0; c < cells.length; c++) {
            if (cells[c] instanceof Cell now && old.cells()[c] instanceof Cell last && now.next() == null && now.kind() == last.kind()
                    && last.isCorrection() && last.by().origin() == now.by().origin() && last.stamp() < now.stamp()) {
                cells[c] = now.before(last.before(null));
            }
        }
        return patch.with(cells);
    }

    private int indexOf(long source, Claim body) {
        for (int at = 0; body.line() != 0 && at < claims.all().length; at++) {
            if (claims.get(at).line() == body.line() && claims.get(at).via() == body.via()) {
                return at;
            }
        }
        return claims.indexOf(source);
    }

    /** Another match of the same head takes over from one that has ended. */
    private Claim lastOfItsHead(Claim body) {
        for (Claim old : claims.all()) {
            if (old.is(Claim.GHOST) && body.exists() && old.via() == body.via()) {
                return old;
            }
        }
        return null;
    }

    private boolean isStated() {
        for (Claim claim : claims.all()) {
            if (claim.exists() && !claim.is(Claim.GHOST)) {
                return true;
            }
        }
        return isInserted();
    }

    private boolean isOfTheDead(Claim statement) {
        return statement.root() != 0 && statement.root() < died && !statement.is(Claim.COUNTED);
    }

    private void arrive(long txn, Claim statement) {
        died = statement.root() >= died ? 0 : died;
        for (Claim claim : claims.all()) {
            if (claim.exists() && (!claim.is(Claim.GHOST) || claim.since() == txn)) {
                return;
            }
        }
        arrived = settled = txn;
        if (statement.is(Claim.GATHERED)) {
            formerlyBorn = born;
            born = txn;
        }
    }

    /** A delete at the origin ends every copy, also one whose sender is away. A patch loses only what was inserted. */
    private void end(long txn, int at, Claim body) {
        Claim old = claims.get(at);
        if (old != null && !old.exists()) {
            claims = old.line() == 0 ? claims.remove(at) : claims.put(at, claims.sources()[at], withoutInserts(old));
            return;
        }
        died = body.is(Claim.DEAD) ? txn : died;
        Claims before = claims;
        for (int i = 0; i < claims.all().length; i++) {
            if (!claims.get(i).is(Claim.GHOST) && (i == at || isOfTheDead(claims.get(i)))) {
                claims = claims.put(i, claims.sources()[i], claims.get(i).flagged(Claim.GHOST, txn));
            }
        }
        boolean isCrowded = claims.all().length > REMEMBERED;
        claims = claims == before ? claims : claims.removeIf(claim -> claim.is(Claim.GHOST) && claim.since() < txn && (isCrowded || !claim.is(Claim.COUNTED)));
    }

    private static Claim withoutInserts(Claim patch) {
        Cell[] cells = patch.cells().clone();
        for (int c = 0; c < cells.length; c++) {
            while (cells[c] != null && cells[c].isInsert()) {
                cells[c] = cells[c].next();
            }
        }
        return patch.with(cells);
    }

    /** A start is an insert, and an end its undo. A change sets values or the delete, or puts earlier ones back. */
    private void edit(Register register, long txn, int kind, Claim body) {
        Claim old = own;
        if (kind == CHANGE) {
            own = (old != null ? old : body.with(new Cell[body.cells().length])).changedBy(body);
            compare(register, txn, old, own);
        } else {
            own = kind == START ? body : null;
            died = kind == END ? txn : 0;
        }
        if (isInserted() && own.deletes() == null && (old == null || old.deletes() != null)) {
            arrived = settled = txn;
            own = new Claim(id, 0, List.of(new Support(id, txn, 0, txn, Route.EMPTY, List.of(), 0, own.support().taint())), own.cells());
        }
    }

    private void compare(Register register, long txn, Claim old, Claim now) {
        for (int c = 0; c < register.width; c++) {
            Cell before = old == null ? null : old.cells()[c];
            Cell after = now.cells()[c];
            tookBack |= after != null && after.kind() == Cell.Kind.CLEARED
                    || before != null && !before.isInsert() && (after == null || after.stamp() < before.stamp());
            settled = before != after && register.isKey(c) && c != register.idColumn && !Cell.valueOf(before).equals(Cell.valueOf(after))
                    && (old != null || !now.exists()) ? txn : settled;
        }
    }

    /** A gathered value is as old as its first arrival, so repeating it is no news. */
    private Claim dated(Claim claim, long txn) {
        Cell[] cells = claim.cells();
        for (int c = 0; c < cells.length; c++) {
            Cell cell = dated(cells[c], c, txn);
            if (cell != cells[c]) {
                cells = cells == claim.cells() ? cells.clone() : cells;
                cells[c] = cell;
            }
        }
        return claim.with(cells);
    }

    private Cell dated(Cell cell, int column, long txn) {
        if (cell == null || !cell.by().isGathered() || cell.stamp() != 0) {
            return cell == null ? null : cell.before(dated(cell.next(), column, txn));
        }
        long first = txn;
        for (Claim other : claims.all()) {
            Cell known = other.cells()[column];
            if (known != null && known.isInsert() && known.by().origin() == cell.by().origin() && known.value().equals(cell.value())) {
                first = Math.min(first, known.stamp());
            }
        }
        return new Cell(cell.value(), cell.kind(), cell.by().at(first), cell.route()).before(dated(cell.next(), column, txn));
    }

    /** A delete or a NULL whose author is accepted ends what was entered here, if it comes within its own transaction. */
    private void acceptErasures(Register register, long txn, Claim body) {
        for (int c = 0; own != null && c < body.cells().length; c++) {
            for (Cell cell = body.cells()[c]; cell != null; cell = cell.next()) {
                if (cell.kind() == Cell.Kind.CLEARED && cell.stamp() == txn && register.acceptsDeletes(cell.by().origin())) {
                    Cell[] cells = own.cells().clone();
                    if (c == register.width) {
                        cells[c] = isInserted() && cells[c] == null ? cell.before(null) : cells[c];
                    } else if (cells[c] == null || cells[c].stamp() <= cell.by().saw()) {
                        cells[c] = new Cell(cell.value(), cell.kind(), cell.by(), Route.EMPTY);
                        tookBack = true;
                    }
                    own = own.with(cells);
                }
            }
        }
    }

    public boolean isInserted() {
        return own != null && own.exists();
    }

    public Claim own() {
        return own;
    }

    public List<Claim> heard() {
        return List.of(claims.all());
    }

    public Claim claimOf(long source) {
        return claims.get(claims.indexOf(source));
    }

    @Override
    public Claim image(Rel rel) {
        Claim image = new EntryImage(this, rel.register).make();
        boolean isStopped = heard != null && !Merge.showAlike(image, heard.image(rel));
        return !isStopped ? image : image == null ? Claim.about(id, Claim.GHOST | Claim.STOPPED).with(new Cell[rel.width + 1])
                : image.flagged(Claim.STOPPED, image.since());
    }

    @Override
    public long dead() {
        return died != 0 || isInserted() && own.deletes() != null ? id : 0;
    }

    @Override
    public void write(Encoder out) {
        claims.write(out.fixed64(id)).number(arrived).number(settled).number(born).number(formerlyBorn).number(died);
        out.flag(tookBack).number(lastTau).number(flips).flag(own != null);
        if (own != null) {
            own.write(out, arrived);
        }
        out.flag(heard != null);
        if (heard != null) {
            heard.write(out);
        }
    }

    static Entry read(Decoder in) {
        Entry entry = new Entry();
        entry.id = in.fixed64();
        entry.claims = Claims.read(in);
        entry.arrived = in.number();
        entry.settled = in.number();
        entry.born = in.number();
        entry.formerlyBorn = in.number();
        entry.died = in.number();
        entry.tookBack = in.flag();
        entry.lastTau = in.number();
        entry.flips = in.integer();
        entry.own = in.flag() ? Claim.read(in, entry.arrived) : null;
        entry.heard = in.flag() ? read(in) : null;
        return entry;
    }
}
