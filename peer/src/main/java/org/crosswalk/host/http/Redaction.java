package org.crosswalk.host.http;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.crosswalk.model.api.Explanation;
import org.crosswalk.model.api.Explanation.State;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.rights.ForbiddenException;
import org.crosswalk.model.rights.TableRights;
import org.crosswalk.model.value.Value;

/** Takes out of the engine's reports what a person may not read. The engine's own words may quote any row, so most are replaced. */
final class Redaction {
    /** These refusals quote only the request, and rows as its author sees them. */
    private static final Set<String> HARMLESS = Set.of(
            ForbiddenException.CODE, Outcome.Refused.TOO_LARGE, "stale", "missing_row", "duplicate_key", "id_reused");

    private Redaction() {}

    static Outcome outcome(Outcome outcome) {
        return outcome instanceof Outcome.Refused refused && !HARMLESS.contains(refused.code())
                ? new Outcome.Refused(refused.code(), cause(refused.code()))
                : outcome;
    }

    static Hold hold(Hold of) {
        return new Hold(of.transaction(), of.reason(), cause(of.reason()), of.table(), of.key(), of.cursor());
    }

    private static String cause(String code) {
        return switch (code) {
            case "foreign_key" -> "a row would refer to one that is not there";
            case "unique" -> "two rows would have the same values where they must be UNIQUE";
            case "not_null" -> "a value that must not be NULL is missing";
            case "check" -> "a row would break a CHECK of its table";
            case "type" -> "a value does not fit its column";
            default -> "it cannot be shown as things stand; the holder of the peer's own token can see why";
        };
    }

    /** A hidden row is explained just as one that never was, under the key that was asked for. */
    static Explanation why(Explanation of, List<Value> asked, TableRights rights) {
        Value[] row = of.row() == null ? null : of.row().toArray(Value[]::new);
        List<Explanation.Cell> cells = new ArrayList<>();
        for (Explanation.Cell cell : of.cells()) {
            int column = of.table().position(cell.column());
            boolean isAlwaysHers = rights.readsByKey(of.key(), column);
            if (isAlwaysHers || (row != null && rights.reads(row, column))) {
                cells.add(new Explanation.Cell(cell.column(), sources(cell.sources(), isAlwaysHers)));
            }
        }
        List<Value> shown = rights.shown(of.row());
        boolean isAlwaysHers = rights.seesByKey(of.key());
        return isAlwaysHers || shown != null
                ? new Explanation(rights.narrowed(), of.key(), shown, sources(of.existence(), isAlwaysHers), cells)
                : new Explanation(rights.narrowed(), asked, null, List.of(), List.of());
    }

    /** Where more than its key makes a row hers, a value that does not show may be of a state that was not. */
    private static List<Explanation.Source> sources(List<Explanation.Source> sources, boolean isAlwaysHers) {
        return sources.stream()
                .filter(source -> isAlwaysHers
                        || source.fate().state() == State.SHOWN
                        || source.fate().state() == State.AGREES)
                .map(source -> source.fate().state() == State.HELD
                        ? source.with(
                                new Explanation.Fate(State.HELD, source.fate().by(), "its transaction is held"))
                        : source)
                .toList();
    }
}
