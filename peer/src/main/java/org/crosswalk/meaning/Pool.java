package org.crosswalk.meaning;

import java.util.Arrays;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;

/** An item that only keeps what each source says now: a row of a table, a name, a binding. Its sort says how that is merged. */
public record Pool(Claims claims, long dead) implements State {
    static final Pool EMPTY = new Pool(Claims.NONE, 0);

    @Override
    public Pool next(Rel rel, long tau, long source, int kind, Claim body) {
        int at = claims.indexOf(source);
        if (kind == CHANGE) {
            return at < 0 ? this : new Pool(claims.put(at, source, claims.get(at).changedBy(body)), dead);
        }
        Claims next = kind == END ? claims.remove(at) : claims.put(at, source, body.replacing(claims.get(at)));
        if (rel.sort == Rel.Sort.TABLE && (kind == END || body.is(Claim.GHOST))) {
            long left = kind == END ? Tau.txn(tau) : body.since();
            next = kind == END && rel.register.isLookedUp && at >= 0 ? claims.put(at, source, claims.get(at).flagged(Claim.GHOST | Claim.TRACE, left)) : next;
            next = next.removeIf(old -> old.is(Claim.GHOST) && old.since() < left && !Merge.mayBequeath(old));
        }
        return new Pool(next, body.is(Claim.DEAD) ? body.id() : kind == START && body.id() == dead ? 0 : dead);
    }

    public Claim[] members() {
        return claims.all();
    }

    public boolean has(Claim entry) {
        for (Claim member : members()) {
            if (member.id() == entry.id() && (!member.is(Claim.GHOST) || entry.is(Claim.GHOST) && Merge.mayBequeath(member))) {
                return true;
            }
        }
        return false;
    }

    @Override
    public Claim image(Rel rel) {
        return members().length == 0 ? null : switch (rel.sort) {
            case TABLE -> Merge.row(rel.register, Arrays.asList(members()));
            case NAMES -> Naming.bindings(rel.register, members());
            case HOLDERS -> Naming.holder(members());
            default -> members()[0];
        };
    }

    @Override
    public void write(Encoder out) {
        claims.write(out).signed(dead);
    }

    static Pool read(Decoder in) {
        return new Pool(Claims.read(in), in.signed());
    }
}
