package org.crosswalk.meaning;

import java.util.ArrayList;
import java.util.List;
import org.crosswalk.meaning.Address.Way;
import org.crosswalk.meaning.Cell.Kind;
import org.crosswalk.meaning.Recipe.Input;
import org.crosswalk.meaning.Roles.Role;
import org.crosswalk.meaning.Roles.Spot;
import org.crosswalk.value.Expression.Variable;
import org.crosswalk.value.Value;

/**
 * The cells that one support of one match gives to one head atom. A value belongs to the latest edit among its inputs. An echo is not sent:
 * the best value that is none goes in its place, or else the receiver keeps what it was told.
 */
final class Translation {
    private final Reading head;
    private final Match match;
    private final Support speaker;
    private final Way way;
    private final boolean isPatch;
    private final Provenance provenance;

    Translation(Reading head, Match match, Support speaker, Way way) {
        this.head = head;
        this.match = match;
        this.speaker = speaker;
        this.way = way;
        isPatch = way == Way.HOME;
        provenance = new Provenance(head, match, speaker, isPatch);
    }

    /** The winner that a column's value belongs to, as it would leave here. */
    Cell source(Recipe recipe) {
        Input input = provenance.latest(recipe);
        return provenance.trace(recipe, input, provenance.read(recipe, input), true);
    }

    /** Whether a column's value has come from that column of the target, or from one that refers to it. */
    boolean wasReadThere(Recipe recipe) {
        Input only = recipe.inputs[0];
        if (recipe.reads.length == 1 && provenance.read(recipe, only).route().touches(recipe.place)) {
            return true;
        }
        Route route = source(recipe).route();
        boolean wasThere = route.touches(recipe.place);
        for (int i = 0; i < recipe.referrers.length && !wasThere; i++) {
            wasThere = route.touches(recipe.referrers[i]);
        }
        return wasThere;
    }

    int keyHash() {
        int hash = 0;
        for (Recipe recipe : head.recipes) {
            hash += recipe.isIdentifying && recipe.sort == Recipe.Sort.COMPUTED
                    ? keyHash(recipe.column, recipe.type.fitOrKeep(Match.compute(recipe.term, match.slots()))) : 0;
        }
        return hash;
    }

    static int keyHash(int column, Value value) {
        return (int) Ids.mix(column, value);
    }

    Cell cell(Recipe recipe) {
        if (isPatch && (recipe.isFixed() || hasNothingForHome(recipe))) {
            return null;
        } else if (recipe.sort == Recipe.Sort.UNKNOWN) {
            return unknown(recipe);
        }
        Input input = provenance.latest(recipe);
        Cell winner = provenance.read(recipe, input);
        Cell chain = null;
        boolean isEcho = false;
        // Behind a result that was made from the target's column goes the value that it was made from.
        boolean isCopy = false;
        for (Cell read = winner; read != null && (chain == null || recipe.carriesLosers || isCopy); read = recipe.isSingle ? read.next() : null) {
            Cell source = provenance.trace(recipe, input, read, read == winner);
            if (!maySend(recipe, input, read, source) || (isEcho || recipe.isIdentifying) && read != winner && isAnothers(input, read)
                    || provenance.isEcho(recipe, input, source, read == winner)) {
                isEcho |= read == winner;
            } else if ((isCopy || isOfNewClass(source, chain))
                    && (read == winner || match.test(match.slotsWith(input.slot(), read.value())) == Match.Verdict.PASSES)) {
                Cell result = make(recipe, input, source);
                if (result.kind() == Kind.NULL || input.isGathered() && !recipe.isIdentifying && Ids.isBlank(result.value())) {
                    chain = chain == null && recipe.saysNull && !isPatch && result.kind() == Kind.NULL ? result : chain;
                    isEcho = false;
                    break;
                } else if ((result.by().taint() & head.distrusted) == 0 || recipe.isIdentifying && !recipe.isId && !isPatch) {
                    result = isPatch && read != winner && chain == null && result.isCorrection() ? result.as(Kind.ENTERED) : result;
                    chain = chain == null ? result : chain.append(result);
                    isCopy = !isPatch && !input.isGathered() && result.route().touchesSinceFork(recipe.place);
                }
            }
        }
        chain = recipe.isSingle && !recipe.isIdentifying ? withErasures(recipe, input, winner, chain) : chain;
        return chain == null && isEcho ? inPlaceOfEcho(recipe, input, winner) : chain;
    }

    /** The usual case, seen quickly: only inserts, and those of a key or from that very column. */
    private boolean hasNothingForHome(Recipe recipe) {
        for (Spot spot : recipe.reads) {
            for (Cell cell = match.at(spot); cell != null; cell = cell.next()) {
                if (!cell.isInsert() || !recipe.isIdentifying && (recipe.reads.length > 1 || !cell.route().touches(recipe.place))) {
                    return false;
                }
            }
        }
        return true;
    }

    /** A row at home is told no placeholder, no value of another row there, and of its key or of a row that has left only the corrections. */
    private boolean maySend(Recipe recipe, Input input, Cell read, Cell source) {
        boolean isFromAnchor = input.spot().atom() == head.roles.anchor;
        if (head.identity == Reading.Identity.GATHERED && !recipe.isIdentifying && isFromAnchor
                && (isPatch || read != match.at(input.spot())) && read.stamp() < provenance.lastMove()) {
            return false;
        } else if ((isPatch || way == Way.BESIDE) && isAnothers(input, read) && !isSilent(read.of())) {
            return false;
        }
        boolean isOwnCorrection = source.isCorrection() && (input.choosers().length == 0 || source.stamp() != read.stamp() || read.isInsert());
        return !isPatch || source.kind() != Kind.PLACEHOLDER && !(source.kind() == Kind.REPLACED && recipe.isIdentifying)
                && (isOwnCorrection || !match.hasLeft() && !recipe.isId && !recipe.isIdentifying);
    }

    /** Whether an entry of the anchor's row lives and gives no claim of its own. */
    private boolean isSilent(long id) {
        Claim row = match.rows()[head.roles.anchor];
        return row.supports().stream().anyMatch(support -> support.id() == id && head.homeOf(support) == null)
                && head.speakers(row).stream().noneMatch(support -> support.id() == id);
    }

    /** Whether a value is from another entry of the anchor's row than the speaker's. Such a one never stands in for an echo. */
    private boolean isAnothers(Input input, Cell read) {
        return input.spot().atom() == head.roles.anchor && read.of() != 0 && read.of() != speaker.id();
    }

    private boolean isOfNewClass(Cell source, Cell chain) {
        for (Cell sent = chain; sent != null; sent = sent.next()) {
            if (head.atlas.areOneClass(sent.by(), source.by()) || source.kind().compareTo(Kind.DEFAULT) <= 0) {
                return false;
            }
        }
        return true;
    }

    /** A NULL that some peer may accept travels behind the values. */
    private Cell withErasures(Recipe recipe, Input input, Cell winner, Cell values) {
        Cell chain = values;
        for (Cell read = winner; read != null; read = read.next()) {
            if (read.kind() == Kind.CLEARED && head.atlas.isAccepted(read.by().origin()) && !read.route().touches(recipe.place)) {
                Cell erasure = new Cell(Value.NULL, Kind.CLEARED, read.by(), read.route().then(input.spot().place()));
                return chain == null ? erasure : chain.append(erasure);
            }
        }
        return chain;
    }

    /**
     * A child that has only its parent's value states none. Any other statement takes the echo along as a spare, if its row may lack the
     * value. And a child at home that has none gets its parent's as a default.
     */
    private Cell inPlaceOfEcho(Recipe recipe, Input input, Cell winner) {
        Cell source = provenance.trace(recipe, input, winner, true);
        boolean isOrigins = !source.isCorrection() && source.kind().compareTo(Kind.DEFAULT) > 0
                && (winner.of() == 0 || winner.of() == speaker.id() || recipe.sort == Recipe.Sort.POINTER);
        if (head.identity == Reading.Identity.COMBINED && recipe.isIdentifying) {
            return make(recipe, input, source);
        } else if (!isPatch && input.isGathered() && !recipe.isIdentifying && head.identity != Reading.Identity.COMBINED) {
            if (recipe.sort == Recipe.Sort.POINTER && recipe.reads.length == 1 && winner.next() != null) {
                return new Translation(head, match.with(input, winner.next()), speaker, way).cell(recipe);
            }
            return recipe.isRequired ? null : new Cell(Value.NULL, Kind.NULL, Author.NOBODY.undated(), Route.EMPTY.then(input.spot().place()));
        } else if (!isPatch && (recipe.isIdentifying || isOrigins && source.route().visits(recipe.place) < 2 && (source.by().taint() & head.distrusted) == 0)) {
            return make(recipe, input, source).atMost(Kind.REPLACED);
        } else if (isPatch && !match.hasLeft() && provenance.isLackedByAChild(recipe, input)) {
            return make(recipe, input, source).atMost(Kind.DEFAULT);
        }
        boolean isFrozen = match.hasLeft() && !match.rows()[input.spot().atom()].is(Claim.TOOK_BACK) && !match.rows()[head.roles.anchor].is(Claim.TOOK_BACK);
        long news = isFrozen ? Tau.txn(Long.MAX_VALUE) : provenance.lastNews(recipe);
        return news == 0 ? null : Cell.keep(news);
    }

    private Cell make(Recipe recipe, Input input, Cell source) {
        Value value = recipe.sort == Recipe.Sort.POINTER ? pointer(recipe) : compute(recipe, input, source);
        boolean isUnknown = value instanceof Value.Placeholder && recipe.sort != Recipe.Sort.POINTER
                && (source.kind() == Kind.PLACEHOLDER || !recipe.isSingle || !(recipe.term instanceof Variable));
        Kind kind = value instanceof Value.Null ? Kind.NULL : isUnknown ? Kind.PLACEHOLDER : source.kind().compareTo(Kind.DEFAULT) < 0 ? Kind.DEFAULT : source.kind();
        long taint = source.by().taint();
        List<Long> needs = source.by().needs();
        for (Spot spot : recipe.reads) {
            Cell other = spot.equals(input.spot()) ? source : match.at(spot);
            taint |= other.by().taint();
            if (!other.isInsert() && other.stamp() != source.stamp() && !needs.contains(other.stamp()) && recipe.sort != Recipe.Sort.POINTER) {
                needs = new ArrayList<>(needs);
                needs.add(other.stamp());
            }
        }
        Author by = source.by().sent(taint, needs);
        if (recipe.isIdentifying && head.identity == Reading.Identity.COMBINED) {
            // All the ways to a combination make one claim, or a closure would have one for each path.
            return new Cell(value, value.isReal() ? Kind.ENTERED : kind, Author.NOBODY.sent(taint, List.of()).undated(), Route.EMPTY.beside(input.spot().place()));
        }
        // A parent's value is the same in all its children as it is. On a cycle it must not get younger with each lap.
        boolean mayRepeat = input.isGathered() && source.isInsert() && !(head.isRecursive && source.route().hasFork())
                && (recipe.isIdentifying || source.stamp() >= provenance.lastMove());
        return new Cell(value, kind, mayRepeat ? by.undated() : by, source.route());
    }

    /** What has come back of a result is no input to it. */
    private Value compute(Recipe recipe, Input input, Cell source) {
        if (recipe.isSingle && recipe.term instanceof Variable) {
            return recipe.type.fitOrKeep(recipe.keepsSpelling ? source.spelled() : source.value());
        }
        Value[] slots = recipe.isSingle ? match.slotsWith(input.slot(), source.value()) : match.slots();
        for (Input other : recipe.inputs) {
            Cell cell = match.at(other.spot());
            if (other != input && other.slot() >= 0 && cell.next() != null && cell.route().touches(other.spot().place()) && cell.route().touches(recipe.place)) {
                slots = slots.clone();
                slots[other.slot()] = cell.next().value();
            }
        }
        Value value = Match.compute(recipe.term, slots);
        return value instanceof Value.Placeholder && !(recipe.term instanceof Variable) ? Ids.blank(Ids.mix(recipe.place, value)) : recipe.type.fitOrKeep(value);
    }

    /** Of a parent that has several identities, the one that this mapping states, or else the one at home. */
    private Value pointer(Recipe recipe) {
        Reading parent = recipe.parent();
        Claim row = match.rows()[parent.roles.anchor];
        List<Support> speakers = parent.roles.anchor == head.roles.anchor ? List.of(speaker) : parent.speakers(row);
        Support chosen = speakers.isEmpty() ? row.support() : speakers.getFirst();
        return Ids.pointer(Address.of(parent, match, chosen).id(), recipe.family);
    }

    /** It is the same in all head atoms of one match. */
    private Cell unknown(Recipe recipe) {
        long id = Ids.mix(head.descent.id - head.descent.position, ((Variable) recipe.term).slot());
        if (recipe.family < 0) {
            id = Ids.mix(id, Address.of(head, match, speaker).id());
        }
        for (int a = 0; a < match.rows().length && recipe.family >= 0; a++) {
            id = Ids.mix(id, match.rows()[a].id());
        }
        return new Cell(Ids.pointer(id, recipe.family), Kind.PLACEHOLDER, Author.NOBODY, Route.EMPTY);
    }
}
