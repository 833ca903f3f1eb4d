package org.crosswalk.lab.sequential;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.crosswalk.core.meaning.Claim;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.State;
import org.crosswalk.model.value.Tau;

/** One peer's items after each transaction, as a function of its inputs. It has no indexes and no store. */
public final class Receiver {
    private final Plan plan;
    /** After each transaction that has told it anything. The last are those of now. */
    private final NavigableMap<Tau, Map<Item, State>> past = new TreeMap<>(Map.of(Tau.NONE, Map.of()));

    /** As they were before the last round that has told it anything. */
    private Map<Item, State> beforeLastRound = Map.of();

    private final List<List<Input>> rounds = new ArrayList<>();
    /** By source, the matches that say each counted claim. */
    private final Map<Long, Multiset<Object>> matches = new HashMap<>();

    Receiver(Plan plan) {
        this.plan = plan;
    }

    /** The same peer, had it been told only these of its inputs. Each can be altered, knowing what the peer has been told so far. */
    public Receiver with(Predicate<Input> isTold, BiFunction<Input, Receiver, Input> asTold) {
        Receiver other = new Receiver(plan);
        rounds.forEach(round -> other.take(round.stream()
                .filter(isTold)
                .map(input -> asTold.apply(input, other))
                .toList()));
        return other;
    }

    public Plan plan() {
        return plan;
    }

    /** Whether it is in the peer's schema, and is none of those that the meaning keeps for itself. */
    public boolean isTable(Rel rel) {
        return plan.network.peer(plan.peers.get(plan.self)).tables().containsKey(rel.table.name());
    }

    /** In their order. */
    public Stream<Input> inputs() {
        return rounds.stream().flatMap(List::stream);
    }

    /** The transactions that have told it anything. */
    public NavigableSet<Tau> transactions() {
        return past.navigableKeySet().tailSet(Tau.NONE, false);
    }

    public Snapshot now() {
        return before(Tau.NEVER);
    }

    /** Of the rounds within a transaction, it knows only the present one and those after the last. */
    public Snapshot before(Tau tau) {
        boolean isLastRound =
                !rounds.isEmpty() && rounds.getLast().getFirst().tau().equals(tau);
        return new Snapshot(
                this,
                isLastRound
                        ? beforeLastRound
                        : requireNonNull(past.lowerEntry(tau)).getValue());
    }

    /** Takes the inputs of one round. */
    void take(List<Input> round) {
        if (round.isEmpty()) {
            return;
        }
        rounds.add(round);
        Tau txn = round.getFirst().tau().txn();
        beforeLastRound = new LinkedHashMap<>(past.lastEntry().getValue());
        Map<Item, State> items = past.computeIfAbsent(
                txn, _ -> new LinkedHashMap<>(past.lastEntry().getValue()));
        Stream.concat(round.stream().filter(input -> !input.isCounted()), count(round).stream())
                .sorted((one, other) -> State.compare(one.kind(), one.body(), other.kind(), other.body()))
                .forEachOrdered(input -> items.put(
                        input.item(),
                        items.getOrDefault(input.item(), State.EMPTY)
                                .next(input.item().rel(), txn, input.source(), input.kind(), input.body())));
    }

    /** What the items hear of the counted claims of one round, member by member. */
    private List<Input> count(List<Input> round) {
        Map<Long, SortedMap<Tau, List<Input>>> bySource = new LinkedHashMap<>();
        round.stream()
                .filter(Input::isCounted)
                .forEach(input -> bySource.computeIfAbsent(input.source(), _ -> new TreeMap<>())
                        .computeIfAbsent(input.body().member(), _ -> new ArrayList<>())
                        .add(input));
        List<Input> heard = new ArrayList<>();
        bySource.values().forEach(byMember -> byMember.values().forEach(same -> count(same, heard)));
        return heard;
    }

    /** The end of a match that this peer was never told of changes nothing. */
    private void count(List<Input> ofOneMember, List<Input> heard) {
        Input any = ofOneMember.getFirst();
        Multiset<Object> saying = matches.computeIfAbsent(any.source(), _ -> HashMultiset.create());
        int before = saying.size();
        for (Input input : ofOneMember) {
            if (input.kind() == State.END) {
                saying.remove(input.match());
            } else {
                saying.add(requireNonNull(input.match()));
            }
        }
        Tau member = any.body().member();
        int kind = State.kindOfCount(
                before,
                saying.size(),
                member,
                requireNonNull(past.lastEntry())
                        .getValue()
                        .getOrDefault(any.item(), State.EMPTY)
                        .firstDelete()
                        .isBefore(any.tau().txn()));
        if (kind >= 0) {
            Claim body = kind == State.START ? any.body() : Claim.NOTHING.withMember(member);
            heard.add(new Input(any.item(), any.tau(), any.source(), kind, body, null, any.isFromAbroad()));
        }
    }
}
