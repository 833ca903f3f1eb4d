package org.crosswalk.core.meaning;

import java.util.Comparator;
import java.util.List;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;

/**
 * A claim as a row keeps it.
 *
 * @param said as it came
 * @param claim the same, but a counted one is dated by one of its members
 * @param members of a counted claim: those that came while there were few
 */
public record Statement(long source, Claim said, Claim claim, Stamps members) {
    /** Nothing may depend on the order of sources, which differs from run to run. */
    static final Comparator<Statement> ORDER = (one, other) -> {
        int order = one.claim.support().taint().size()
                - other.claim.support().taint().size();
        order = order != 0 ? order : one.claim.depth() - other.claim.depth();
        order = order != 0
                ? order
                : one.claim.support().age().compareTo(other.claim.support().age());
        order = order != 0 ? order : one.claim.birth().compareTo(other.claim.birth());
        // The rest of a claim can follow from this very choice, round a cycle, which would then never come to rest.
        order = order != 0 ? order : Long.compare(one.lot(), other.lot());
        return order != 0 ? order : Integer.compare(one.claim.hashCode(), other.claim.hashCode());
    };

    /**
     * Decides between equal routes. It differs from row to row, so that each route speaks for some of a course's exams. What a new exam says of its
     * course while only the losing route has come is then no news to the others.
     */
    private long lot() {
        return Derivation.mix(Derivation.mix(claim.birth().hash(), claim.route().hashOfTables()), 0);
    }

    static Statement of(long source, Claim claim) {
        return claim.member().isNone()
                ? new Statement(source, claim, claim, Stamps.NONE)
                : new Statement(source, claim, claim.datedBy(claim.member()), Stamps.of(claim.member()));
    }

    Statement with(Stamps others, Tau date) {
        return new Statement(source, said, date.equals(claim.member()) ? claim : said.datedBy(date), others);
    }

    /** The rows that it speaks of. */
    Stamps births() {
        return claim.birth().isSome() ? Stamps.of(claim.birth()) : members;
    }

    boolean isOf(Stamps births) {
        return claim.birth().isSome() ? births.has(claim.birth()) : members.any(births::has);
    }

    /** Whether it is an insert of this very row or a copy of one, and not gathered from other rows. */
    public boolean isEntry() {
        return claim.latest().isSome()
                && claim.birth().isSome()
                && claim.exists()
                && !(claim.support().content() instanceof Value.Null)
                && !claim.is(Claim.MENTION);
    }

    /** Whether it is only the name by which children refer to the other, in a table with ids. */
    boolean onlyNames(Rel rel, Statement other) {
        return !isEntry()
                && other.isEntry()
                && rel.naming != null
                && claim.cell(rel.naming[0]) instanceof Cell name
                && name.saw().equals(other.claim.birth());
    }

    /**
     * Whether it is gathered from exams that were entered for an earlier owner of the row's number, and so says nothing of this one. Another
     * campus's entry that has always had the number is the same student.
     */
    boolean isOfAFormerOwner(Rel rel, List<Image.Witness> row) {
        Stamps meant = said.support().seen();
        return meant.size() > 0
                && members.size() > 0
                && row.stream().noneMatch(other -> meant.any(other.part().life().births::has))
                && row.stream()
                        .anyMatch(other -> other.statement().isEntry()
                                && (meant.any(birth -> birth.origin()
                                                == other.claim().birth().origin())
                                        || other.part().life().isMoved()
                                        || (rel.naming != null
                                                && other.part().life().marks.stream()
                                                        .anyMatch(mark -> rel.isName(mark.column())))));
    }

    public boolean isOwn() {
        return claim.exists() && claim.depth() == 0;
    }

    /** Its row is edited where it is stored. */
    boolean isOwnUnderACorrectedKey() {
        return isOwn() && !claim.homes().isEmpty();
    }

    /** Whether the other gives another value, short of correcting it, in a column that this one gives. */
    boolean disagreesWith(Claim other, Tau since) {
        for (int c = 0; c < claim.cells().length; c++) {
            Cell theirs = other.cell(c);
            if (claim.cell(c) instanceof Cell mine
                    && theirs != null
                    && !theirs.isCorrection()
                    && theirs.age().isAtLeast(since)
                    && !theirs.value().equals(mine.value())) {
                return true;
            }
        }
        return false;
    }

    void write(Encoder out, Tau txn) {
        said.withMember(claim.member())
                .write(out.fixed64(source), txn)
                .taus(members.stream().toArray(Tau[]::new));
    }

    static Statement read(Decoder in, Tau txn) {
        Statement first = of(in.fixed64(), Claim.read(in, txn));
        return first.with(new Stamps(in.taus()), first.claim.member());
    }
}
