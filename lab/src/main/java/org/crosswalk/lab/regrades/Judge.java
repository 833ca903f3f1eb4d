package org.crosswalk.lab.regrades;

import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.crosswalk.lab.regrades.Deed.Kind;
import org.crosswalk.lab.regrades.Story.Trust;
import org.crosswalk.model.value.Value;

/** Says which promise the end of a story breaks. Where the promises leave several endings open, it takes any. */
final class Judge {
    private final Play play;
    private final Story story;
    /** The deeds that have not been undone. */
    private final List<Deed> standing;

    private Judge(Play play) {
        this.play = play;
        story = play.story;
        standing = play.done.stream()
                .filter(deed -> !play.done.contains(deed.undo()))
                .toList();
    }

    static Optional<String> fault(Story story, long seed) {
        Judge judge = new Judge(new Play(story, seed));
        return judge.refusal()
                .or(() -> story.peers().stream()
                        .flatMap(peer -> judge.faultAt(peer).stream())
                        .findFirst())
                .or(() -> judge.trace(seed));
    }

    /** An accepted NULL cannot be undone, and so neither can what its author did before. */
    private Optional<String> refusal() {
        return play.refused.stream()
                .filter(deed -> deed.kind() != Kind.UNDO
                        || story.trust() != Trust.ACCEPTING
                        || standing(Kind.CLEAR).noneMatch(clear -> clear.peer().equals(deed.peer())))
                .findFirst()
                .map(_ -> "an edit is refused");
    }

    private Optional<String> faultAt(String peer) {
        List<List<Value>> rows = play.rows(peer);
        Value key = standing(Kind.RENUMBER).map(Judge::valueOf).reduce(Play.FIRST, (_, later) -> later);
        if (play.listsAnything(peer)
                && leadsHome(peer)
                && play.done.stream().noneMatch(deed -> deed.kind() == Kind.DELETE && isHomes(deed))) {
            return Optional.of("an edit is held or orphaned");
        } else if (rows.isEmpty()
                ? getsTheExam(peer, standing(Kind.DELETE))
                : rows.size() > 1 || !rows.getFirst().getFirst().equals(key) || !getsTheExam(peer, lastingDeletes())) {
            return Optional.of("the exam is missing or misplaced");
        }
        return rows.stream().findFirst().flatMap(row -> faultOfGrade(row.getLast()));
    }

    private Optional<String> faultOfGrade(Value grade) {
        List<Deed> writes = new ArrayList<>(List.of(new Deed(Story.HOME, Kind.REGRADE, 1)));
        standing.stream().filter(Deed::writesTheGrade).forEach(writes::add);
        Optional<Deed> source = writes.reversed().stream()
                .filter(deed -> valueOf(deed).equals(grade))
                .findFirst();
        if (!grade.isReal() && hasUndoneAnAcceptedNull()) {
            return Optional.empty();
        } else if (source.isEmpty()) {
            return Optional.of("an undone value shows");
        }
        Deed shown = source.get();
        List<Deed> later = writes.subList(writes.indexOf(shown) + 1, writes.size());
        if (grade.isReal() && later.stream().anyMatch(deed -> deed.peer().equals(shown.peer()))) {
            return Optional.of("a grade shows that its author has replaced");
        }
        Deed last = writes.getLast();
        boolean isOutranked =
                story.trust() == Trust.RANKED && grade.isReal() && shown.peer().equals(Story.EXAMINER);
        return !last.equals(shown) && last.kind() == Kind.REGRADE && !isOutranked && leadsHome(last.peer())
                ? Optional.of("the last grade is lost")
                : Optional.empty();
    }

    /** Compares with the story that lacks the undone edits, of those that nobody's edit of the grade can have seen. */
    private Optional<String> trace(long seed) {
        List<Deed> rest = new ArrayList<>(play.done);
        for (Deed deed : play.done) {
            int undone = play.done.indexOf(deed.undo());
            if (deed.kind() != Kind.UNDO
                    && undone >= 0
                    && play.done.subList(play.done.indexOf(deed), allOnlineFrom(undone)).stream()
                            .noneMatch(other -> other.writesTheGrade() && standing.contains(other))) {
                rest.removeAll(List.of(deed, deed.undo()));
            }
        }
        if (rest.equals(play.done) || hasUndoneAnAcceptedNull()) {
            return Optional.empty();
        }
        Play twin = new Play(story.with(rest), seed);
        return !twin.done.equals(rest) || twin.ending().equals(play.ending())
                ? Optional.empty()
                : Optional.of("an undone edit leaves a trace");
    }

    /** That brings back what showed before the NULL, but not the beaten values that it has erased elsewhere. */
    private boolean hasUndoneAnAcceptedNull() {
        return story.trust() == Trust.ACCEPTING
                && play.done.stream().anyMatch(deed -> deed.kind() == Kind.CLEAR && !standing.contains(deed));
    }

    private int allOnlineFrom(int place) {
        long away = play.done.subList(0, place).stream()
                .mapToInt(deed -> deed.kind() == Kind.LEAVE ? 1 : deed.kind() == Kind.RETURN ? -1 : 0)
                .sum();
        return away == 0 ? place : allOnlineFrom(place + 1);
    }

    private boolean leadsHome(String peer) {
        return Graphs.reachableNodes(story.graph(), peer).contains(Story.HOME);
    }

    private boolean getsTheExam(String peer, Stream<Deed> deletes) {
        MutableGraph<String> open = Graphs.copyOf(story.graph());
        story.hosts().stream()
                .filter(host -> !play.visited.contains(host))
                .forEach(host -> open.removeEdge(Story.HOME, host));
        deletes.forEach(delete -> open.removeNode(delete.peer()));
        return open.nodes().contains(Story.HOME)
                && Graphs.reachableNodes(open, Story.HOME).contains(peer);
    }

    /** A new visit may bring a deleted copy back. So may a new key, unless it only renames a parent. */
    private Stream<Deed> lastingDeletes() {
        return play.done.stream()
                        .noneMatch(deed ->
                                deed.kind() == Kind.VISIT || (deed.kind() == Kind.RENUMBER && !story.isParent()))
                ? standing(Kind.DELETE)
                : standing(Kind.DELETE).filter(Judge::isHomes);
    }

    private Stream<Deed> standing(Kind kind) {
        return standing.stream().filter(deed -> deed.kind() == kind);
    }

    private static boolean isHomes(Deed deed) {
        return deed.peer().equals(Story.HOME);
    }

    private static Value valueOf(Deed deed) {
        return deed.kind() == Kind.CLEAR ? Value.NULL : new Value.Int(deed.number());
    }
}
