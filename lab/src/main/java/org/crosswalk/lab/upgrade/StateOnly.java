package org.crosswalk.lab.upgrade;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.upgrade.OldPage;
import org.crosswalk.upgrade.OldPage.Entry;
import org.crosswalk.upgrade.OldPage.Kind;

/** The rival plan at its best: only the own rows, corrections and deletes that still stand, but with their stamps and spellings. */
final class StateOnly {
    private record Earlier(Stamp stamp, List<Entry> entries) {}

    private StateOnly() {}

    /** Takes the pages of all peers, in their order. */
    static void forgetHistory(List<OldPage> pages) {
        Map<List<Object>, List<Earlier>> rows = new HashMap<>();
        for (OldPage page : pages) {
            for (OldPage.Write write : page.writes()) {
                List<Earlier> all = rows.computeIfAbsent(List.of(page.stamp().origin(), write.table(), write.key()), _ -> new ArrayList<>());
                if (!write.entries().isEmpty() && write.entries().getFirst().kind() == Kind.UNDO) {
                    all.stream().filter(earlier -> earlier.stamp.equals(write.entries().getFirst().reference())).forEach(undone -> undone.entries.clear());
                    write.entries().clear();
                }
                all.add(new Earlier(page.stamp(), write.entries()));
            }
        }
        rows.values().forEach(StateOnly::dropWhatIsReplaced);
    }

    private static void dropWhatIsReplaced(List<Earlier> writes) {
        for (int i = 0; i < writes.size(); i++) {
            for (Entry entry : List.copyOf(writes.get(i).entries)) {
                if (entry.column() < 0 && entry.kind() == Kind.REJECT && entry.reference().origin() == writes.get(i).stamp.origin()
                        && writes.subList(0, i).stream().flatMap(earlier -> earlier.entries.stream()).anyMatch(old -> old.column() < 0 && old.kind() == Kind.VALUE)) {
                    writes.subList(0, i).forEach(earlier -> earlier.entries.removeIf(old -> !old.isPatch() && (old.column() >= 0 || old.kind() == Kind.VALUE)));
                    writes.get(i).entries.remove(entry);
                } else if (entry.column() >= 0 && entry.kind() == Kind.VALUE) {
                    writes.subList(0, i).forEach(earlier -> earlier.entries.removeIf(
                            old -> old.column() == entry.column() && old.kind() == Kind.VALUE && !old.isPatch() && !entry.isPatch()));
                }
            }
        }
    }
}
