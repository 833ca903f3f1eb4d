package org.crosswalk.core.meaning;

import java.util.List;
import java.util.stream.IntStream;
import org.crosswalk.core.program.Atlas;
import org.crosswalk.core.program.Grants;
import org.crosswalk.core.program.Taint;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Values;

/** What one table thinks of each origin, and so which of two values wins there. */
final class TableTrust {
    private final Grants heeded;
    private final int[] ranks;
    private final Taint distrusted;
    private final Grants accepted;

    TableTrust(Atlas atlas, String self, int id, Table table) {
        heeded = atlas.trusts.heededAt(self);
        ranks = id < 0 ? new int[0] : atlas.trusts.ranks(self, table.name());
        distrusted = id < 0 ? Taint.NONE : atlas.trusts.distrusted(self, table.name());
        accepted = id < 0 ? Grants.NONE : atlas.trusts.accepted(self, table.name());
    }

    /** Equal for two that judge alike. */
    Object settings() {
        return List.of(
                IntStream.range(0, ranks.length)
                        .filter(peer -> ranks[peer] != 0)
                        .mapToObj(peer -> List.of(peer, ranks[peer]))
                        .toList(),
                distrusted,
                accepted);
    }

    int rank(Tau author) {
        return ranks.length == 0
                ? 0
                : author.isNone() ? Integer.MIN_VALUE : author.origin() < ranks.length ? ranks[author.origin()] : 0;
    }

    boolean distrustsAnybody() {
        return !distrusted.equals(Taint.NONE);
    }

    boolean trusts(Cell cell) {
        return !cell.taint().meets(distrusted);
    }

    /** Whether anybody further on may accept the deletes of this transaction's origin. */
    boolean isHeeded(Tau stamp) {
        return heeded.covers(stamp);
    }

    boolean acceptsAnyDeletes() {
        return !accepted.equals(Grants.NONE);
    }

    boolean acceptsDeletesOf(Tau stamp) {
        return accepted.covers(stamp);
    }

    /** A total order, the strongest first. */
    int compareStrength(Cell one, Cell other) {
        int order = other.kind().compareTo(one.kind());
        order = order != 0 ? order : Boolean.compare(Unknown.BLANK.is(one.value()), Unknown.BLANK.is(other.value()));
        order = order != 0 ? order : Integer.compare(rank(other.author()), rank(one.author()));
        order = order != 0 ? order : other.age().compareTo(one.age());
        order = order != 0 ? order : Boolean.compare(one.route().isCopy, other.route().isCopy);
        order = order != 0 ? order : one.route().size() - other.route().size();
        order = order != 0 ? order : one.route().recentSize() - other.route().recentSize();
        order = order != 0 || one.value().equals(other.value())
                ? order
                : Values.text(one.value()).compareTo(Values.text(other.value()));
        // As in Statement.ORDER, the way decides before anything that may follow from the choice.
        order = order != 0
                ? order
                : Integer.compare(one.route().hashCode(), other.route().hashCode());
        return order != 0 ? order : Integer.compare(one.hashCode(), other.hashCode());
    }

    /** No rank keeps a row from following its parent, or from moving where it is edited. */
    boolean beatsInsert(Cell correction, Cell insert) {
        return trusts(correction)
                && correction.age().isAfter(insert.age())
                && (correction.verb() == Cell.Verb.CASCADE
                        || correction.route().size() == 1
                        || compareStrength(correction, insert) < 0);
    }
}
