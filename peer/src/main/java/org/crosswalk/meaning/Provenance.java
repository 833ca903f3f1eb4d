package org.crosswalk.meaning;

import java.util.List;
import org.crosswalk.meaning.Cell.Kind;
import org.crosswalk.meaning.Recipe.Input;
import org.crosswalk.meaning.Roles.Spot;

/** Which edit a translated value belongs to, where it has been, and so whether it is an echo. All the rules about echoes are here. */
record Provenance(Reading head, Match match, Support speaker, boolean isPatch) {
    /** The input that was entered last. Of two from one edit it is the one that is an echo. */
    Input latest(Recipe recipe) {
        Input latest = recipe.inputs[0];
        for (int i = 1; i < recipe.inputs.length; i++) {
            latest = weight(recipe, recipe.inputs[i]) > weight(recipe, latest) ? recipe.inputs[i] : latest;
        }
        return latest;
    }

    private long weight(Recipe recipe, Input input) {
        Cell cell = input.choosers().length == 0 ? match.at(input.spot()) : throughParent(recipe, input, match.at(input.spot()), true);
        boolean isCopy = match.at(input.spot()).route().touches(input.spot().place());
        return (cell.kind().compareTo(Kind.DEFAULT) > 0 ? cell.stamp() + 4 : 0) + (isCopy ? 0 : 2) + (cell.route().touches(recipe.place) ? 1 : 0);
    }

    /** Of equal winners a key is read from the speaker's own entry, and a parent's value from the first insert, so another is no news. */
    Cell read(Recipe recipe, Input input) {
        Cell winner = match.at(input.spot());
        Cell read = winner;
        for (Cell other = winner.next(); other != null && other.value().equals(winner.value()); other = other.next()) {
            if (input.spot().atom() == head.roles.anchor ? recipe.isIdentifying && other.of() == speaker.id() && read.of() != speaker.id()
                    : winner.isInsert() && other.isInsert() && other.kind() == winner.kind() && other.stamp() < read.stamp()
                            && head.atlas.areOneClass(other.by(), winner.by())) {
                read = other;
            }
        }
        return read;
    }

    /** A value that was read, with the author and the route that it leaves with. The other inputs go on that route as read beside it. */
    Cell trace(Recipe recipe, Input input, Cell read, boolean isWinner) {
        Cell source = input.choosers().length == 0 ? read : throughParent(recipe, input, read, isWinner);
        Route route = input.choosers().length == 0 ? read.route().then(input.spot().place()) : source.route();
        for (int i = 0; i < recipe.inputs.length && recipe.inputs.length > 1; i++) {
            route = route.beside(recipe.inputs[i].spot().place());
            route = recipe.sort == Recipe.Sort.POINTER || recipe.isIdentifying ? route.beside(match.at(recipe.inputs[i].spot()).route()) : route;
        }
        return new Cell(read.value(), source.kind(), source.by(), route, read.alias(), 0, null);
    }

    /** A parent's name is the reference itself, until it is renamed. Its other values are its own, or those of a later move to it. */
    private Cell throughParent(Recipe recipe, Input input, Cell read, boolean isWinner) {
        Spot chooser = chooser(input);
        Cell choice = choice(chooser);
        Route chosen = choice.route().then(chooser.place());
        if (input.isName()) {
            for (Spot other : input.choosers()) {
                chosen = chosen.beside(other.place());
            }
            boolean isRenamed = !read.isInsert() && read.stamp() > choice.stamp()
                    && (recipe.sort != Recipe.Sort.POINTER || recipe.parent().identity != Reading.Identity.INHERITED);
            if (isRenamed && (!choice.isCorrection() || read.route().touches(recipe.place))) {
                return new Cell(read.value(), read.kind(), read.by(), read.route().then(input.spot().place()).beside(chooser.place()));
            }
            Author by = isRenamed ? choice.by().at(read.stamp()) : choice.by();
            return new Cell(read.value(), choice.kind(), by.sent(by.taint() | read.by().taint(), by.needs()), chosen.beside(input.spot().place()));
        }
        Route route = read.route().then(input.spot().place() | Route.FORK);
        boolean isByItself = head.roles.atom(chooser.atom()).table().key().contains(chooser.column()) || read.isCorrection() && read.stamp() > choice.stamp();
        route = isByItself ? route : route.beside(chosen);
        if (isWinner && isMove(read, choice)) {
            List<Long> needs = read.author() == 0 || read.stamp() == choice.stamp() ? List.of() : List.of(read.stamp());
            return new Cell(read.value(), read.kind(), new Author(choice.stamp(), read.by().origin(), choice.by().verb(), false, read.by().taint(), needs, 0), route);
        }
        return new Cell(read.value(), read.kind(), read.by(), route).atMost(isPatch && read.isInsert() && hasInventedId(input) ? Kind.DEFAULT : Kind.ENTERED);
    }

    /** The last cell that was updated to choose this parent, or else the child's reference. */
    private Spot chooser(Input input) {
        Spot chooser = input.choosers()[0];
        for (Spot other : input.choosers()) {
            chooser = !match.at(other).isInsert() && match.at(other).stamp() > match.at(chooser).stamp() ? other : chooser;
        }
        return chooser;
    }

    private Cell choice(Spot chooser) {
        Cell winner = match.at(chooser);
        for (Cell cell = winner; cell != null && cell.value().equals(winner.value()); cell = cell.next()) {
            if (cell.of() == speaker.id()) {
                return cell;
            }
        }
        return winner;
    }

    /** A move that home has made brings home nothing. */
    private boolean isMove(Cell read, Cell choice) {
        return !choice.isInsert() && choice.stamp() >= read.stamp() && !(isPatch && choice.route().has(head.descent.table));
    }

    private boolean hasInventedId(Input input) {
        return head.atlas.invented.idColumn(head.roles.tables[input.spot().atom()]) >= 0;
    }

    /**
     * A value is an echo in a column that it has been in, or was made with. But a parent's value starts afresh in each child, since one
     * cut in a loop is enough. It goes home to children that have stated it only if they disagree.
     */
    boolean isEcho(Recipe recipe, Input input, Cell source, boolean isWinner) {
        Route route = source.route();
        if (isPatch && recipe.inputs.length > 1 && !recipe.isIdentifying && onlyRescales(recipe, input, source)
                || isPatch && isResultOfHome(recipe, input, source)) {
            return true;
        } else if (!route.touches(recipe.place) || route.visits(recipe.place) > 1) {
            return route.touches(recipe.place);
        } else if (input.isGathered()) {
            // The name of a parent that the receiver has only moved a child to must be stated. One that it has corrected must not.
            return isPatch || !recipe.isIdentifying || route.visits(recipe.place) > 0;
        } else if (input.choosers().length > 0 && !input.isName()) {
            Cell winner = match.at(input.spot());
            Cell choice = choice(chooser(input));
            return choice.route().touches(recipe.place)
                    || isPatch && (!isWinner || !isMove(winner, choice) && (hasInventedId(input) || dissent(recipe, winner, false) == null));
        }
        return isPatch ? source.isInsert() || route.touchesSinceFork(recipe.place)
                : route.touchesSinceFork(recipe.place) && !isFromOtherColumns(recipe, route);
    }

    /** A total of the origin's that has come by two ways is an echo if it is by either. */
    private boolean isResultOfHome(Recipe recipe, Input input, Cell source) {
        boolean mayBe = !source.isCorrection() && input.choosers().length == 0 && source.route().firstTable() == speaker.route().firstTable();
        for (Cell cell = mayBe ? match.at(input.spot()) : null; cell != null; cell = cell.next()) {
            if (cell.stamp() == source.stamp() && cell.route().touches(recipe.place) && cell.route().visits(recipe.place) == 0) {
                return true;
            }
        }
        return false;
    }

    /** A new maximum never changes the points: another input came from this column, and the latest is home's or goes there by itself. */
    private boolean onlyRescales(Recipe recipe, Input input, Cell source) {
        boolean isHomes = source.route().has(head.descent.table);
        for (Input other : recipe.inputs) {
            Cell winner = match.at(other.spot());
            for (Cell cell = winner; cell != null && other != input; cell = cell.next()) {
                if (cell.route().touches(recipe.place) && (isHomes || input.travelsAlone() && cell.stamp() >= winner.stamp())) {
                    return recipe.sort == Recipe.Sort.COMPUTED;
                }
            }
        }
        return false;
    }

    /** A result that the target has made from this column and from one that the head does not give. */
    private boolean isFromOtherColumns(Recipe recipe, Route route) {
        for (Recipe other : head.recipes) {
            if (route.visits(other.place) > 0) {
                return false;
            }
        }
        return recipe.sort == Recipe.Sort.COMPUTED && !recipe.isIdentifying;
    }

    /** A value that a child at the target has stated for its parent, and that is not the winner's. */
    private static Cell dissent(Recipe recipe, Cell winner, boolean isOnlyNull) {
        Cell cell = winner.next();
        while (cell != null && (cell.value().equals(winner.value()) || !cell.route().touches(recipe.place) || isOnlyNull && cell.kind() != Kind.NULL)) {
            cell = cell.next();
        }
        return cell;
    }

    boolean isLackedByAChild(Recipe recipe, Input input) {
        Cell winner = match.at(input.spot());
        return input.choosers().length > 0 && !input.isName() && winner.value().isReal() && winner.route().visits(recipe.place) < 2
                && dissent(recipe, winner, true) != null;
    }

    /** The latest edit in the cells of a column that has not come from the target. What the claim said stands while that is no older. */
    long lastNews(Recipe recipe) {
        long last = 0;
        for (Spot spot : recipe.reads) {
            for (Cell cell = match.at(spot); cell != null; cell = cell.next()) {
                boolean isNews = isPatch ? !cell.isInsert() && cell.kind() != Kind.CLEARED && !cell.route().has(head.descent.table)
                        : !cell.route().touches(recipe.place);
                last = isNews ? Math.max(last, cell.stamp()) : last;
            }
        }
        return last;
    }

    /** For a gathered row: when its anchor was last moved to it from another, or 0. */
    long lastMove() {
        long last = 0;
        for (Recipe recipe : head.identity == Reading.Identity.GATHERED ? head.recipes : new Recipe[0]) {
            for (int i = 0; recipe.isIdentifying && i < recipe.reads.length; i++) {
                Cell cell = match.at(recipe.reads[i]);
                last = cell.isInsert() || cell.route().visits(recipe.place) > 0 ? last : Math.max(last, cell.stamp());
            }
        }
        return last;
    }
}
